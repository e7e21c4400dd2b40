# LIVE-20: a host of a high bitrate on a slow uplink was refused

**Found by** the core tester, a model. With 140 Mbit/s over an uplink of 16, the origin refused the host for good after about 2 minutes, audio included.

**Cause.** The host skips to a keyframe inside a part. The origin kept each incomplete part for 5 minutes, and refused the session at 96 MiB.

**Fix.** Above 32 MiB, the origin gives up the oldest incomplete parts, and saves their frames in backlog records. Discarding them, as first proposed, would lose frames that have crossed the uplink and that viewers may have seen.

**Cost.** The slot of such a part stays empty, also if the host sends the rest later. The recording has the frames.

**Test.** `TestHostThatCompletesNoPartIsNotRefusedAndLosesNoFrame`.
