# LIVE-24: a slow uplink made bids and the close answer 503

**Found by** the core tester, a model. ffmpeg sent 1.06 Mbit/s by RTMP over an uplink of 0.6. After 20 s a close got 503 twice, and 201 after 17 s, in 3 of 3 runs. With no uplink at all it took 0.7 s.

**Cause.** `attachEvents` keeps an event until an entry covers its capture time, and the entries follow the late media. Each frame counts as progress, so no hold entry is written.

**Fix.** Once an event has waited for 1 s and the timeline is 5 s old, the cutter treats the host as silent: it writes hold entries up to the present, and the late frames go into backlog records. That is the state after any stall of 2 s, so no reader changes.

| Option, rejected by reasoning | Why not |
|---|---|
| An earlier entry carries the event with its true time | The check of IDs, the catalog and replays all look for an event near its entry's time |
| Clamp the time to the entry | It would misdate a bid by the host's lag |

The first version would have discarded the frames of an uplink that falls over 5.5 minutes behind, which the timeline had taken at any lag. Such frames now raise the backlog delay, for up to an hour (`TestSlowUplinkLosesNoFrameAfterAnEventAtAnyLag`).

**Result.** With ffmpeg at 1.06 Mbit/s over an uplink of 0.6, six bids from second 20 on got 201 after 0.8 to 1.1 s, and are in the recording at their times. Release 5237dcef took 16.9 s for the first, and answered 503 to the next four. One run each.

**Cost.** The show reads `reconnecting`, and its recording has `host_outage` for the frames that have not arrived yet. Viewers hold until the host has caught up. No edge lists media of that age anyway. The first bid can still wait for up to 5 s, and a host whose capture times are constantly over 8 s old still gets 503.

**Test.** `TestEventDoesNotWaitForTheMediaOfASlowUplink`, with three speeds, three start times, and with and without video. It also requires each event's time, and every frame.
