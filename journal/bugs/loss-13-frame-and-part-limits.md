# LOSS-13: input within the limits was lost

**Found by** the hosts and leads testers, both models. A 285 s backlog at 120 fps was refused, and stuck timestamps made a 69 MB part that no link carried.

**Cause.** A track could have only 32,768 headers that waited for data. A part was limited in frames, and not in bytes.

**Fix.** A session may have as many waiting frames as five minutes of one track's slots can hold, 384,000. A part takes at most 24 MiB, and further frames go into the next.

**Cost.** The frame headers that one host can make an origin hold rise from 163,840 to 384,000.

**Tests.** `TestHeadersOfAFullBacklogAtAHighFrameRateAreAccepted`, `TestStuckVideoTimestampsGivePartsThatFitALinkMessage`.
