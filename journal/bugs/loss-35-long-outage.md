# LOSS-35: shown frames were discarded after an outage of over 5.5 minutes

**Found by** the fixer of [LOSS-35](loss-35-shown-frames-not-recorded.md), a model.

**Cause.** Readers look for a backlog record within 6 minutes of its frames. The replicas offered their chunks only after the new origin had written entries at the current time.

**Fix.** An origin whose log has no entry from the last 5 minutes fetches the old chunks of a majority before it writes anything, and saves them in entries that continue the old capture times. In a new generation these end the show, as they do without a host. A replica that alone was down for long also has old chunks, so the origin first checks that no generation has a recent entry.

| Option | Why not |
|---|---|
| Readers do not count time without entries | Each range at the end of a show would read the next show too, and fail if that is unavailable. The catalog would need a rule as well |
| Hold the host off until the replicas' offers have arrived | The host then claims another origin after 750 ms |
| In a new generation, carry the frames in a hold of the host's session | The catalog would join the old show and a new host's |

**Wrong guess.** The first test on real processes stepped the clocks of the other nodes while the replicas were down, and passed without the fix: only a majority of the regional nodes moves cluster time.

**The first version was incomplete,** as its tester, a model, found with a partition of 335 s. The replicas' ordinary offers reached the new origin before its own fetch had ended, and a log that continues discarded them as too old. 3 of 4 channels lost 1 to 6 frames. An offer now waits for the fetch (`TestOriginSettlesNoOfferedFrameBeforeItsOutageRestore`).

**Cost.** A show on a channel that was idle for 5 minutes starts one round trip between two replicas later. After such an outage with a restart, a watched show ends, and its host starts the next. If the second replica does not answer within the timeout of a call, the origin continues without its chunks.

**Tests.** `TestShownFramesAreRecordedWhenAHostFollowsALongOutage` fails with the fetch switched off. `TestRestoredFrameIsSavedWhenAHostContinuesAfterALongOutage` was the expected failure. It gave the frame to a cutter that had already continued, which the origin no longer does, so it now calls `RestoreAfterOutage`, and also checks the entry's time. The chunk logs of `release-5237dcef.zip` take the same path.
