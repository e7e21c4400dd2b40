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

## A replica that missed the fetch

The origin discarded the frames that such a replica offered later, since no range would find their record.

**Fix.** The origin saves them at any age, in its next entry, if the replica has found that they are not saved and that no origin ran from 5 s to 5 minutes after them. The catalog leaves such frames out of the current show's replay, and archives their record with its entry. If no show is open, they form a short one.

| Option, rejected by reasoning | Why not |
|---|---|
| Save every old chunk that the log lacks | The chunk log of a crashed origin has frames that nobody saw. Each site that returns after 6 minutes would add shows of a few frames |
| Carry the frames in an entry with their old capture time | Scans stop before it, and the recording would take the shows in between for time off air |
| State the outage as a backlog delay | Every start of a show beside a silent replica would write an entry that ends a show, and it covers only an hour |
| Point to the record from the channel's record in the registry | Every reader and the catalog would need a second way to find entries |

**Wrong guess.** The first version lost the frames on real processes. The returning node's clock was 10 minutes behind, and it offered them as recent ones before it knew cluster time. It now waits up to 2 s for that.

**Cost.** A node that returns after 5 minutes reads at least one page of entries for each stream with old chunks, now also without an archive. An export that has both the frames' time and their record keeps the entries in between in memory.

**Left.** A range that ends over 6 minutes before the record lists a gap there, as does the replay. Frames are still discarded if an origin did run after them, and their only holder was away for 5.5 minutes. With `release: saved`, that also takes the loss of the second holder's chunk log.

**Tests.** `TestShownFramesAreRecordedWhenTheirOnlyReplicaReturnsAfterALongOutage` on real processes, and `TestFramesFromBeforeALongOutageChangeNoReplay`. `TestRestoredFrameIsSavedAfterTheLogHasContinuedPastALongOutage` could not pass, because its last step required every saved frame to be from the simulated host. It now ends the show itself, and also requires the frame to be settled.
