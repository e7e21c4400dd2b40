# LOSS-54: an old backlog behind full disks never reached the archive

**Found by** the core tester, a model. A host was offline for 280 s, and both followers were then full for 120 s. The archive lacked about 50 s of acknowledged video.

**Cause.** The backlog's delay covered the age of an unsaved slot beyond 4 minutes, and not that of its frames. A record of frames that were 280 s old passed the archive's 6 minutes after a wait of 80 s, with no delay stated.

**Fix.** Once an appended slot is unsaved for 15 s, the delay rises to the age of its oldest frame, by up to 15 s every 5 s. A host's delay has that bound too, so the origin never allows less than a host counts. The same rule fixes [WRONG-56](wrong-56-saved-video-reported-as-discarded.md).

| Option | Why not |
|---|---|
| The frames' age beyond 4 minutes | Leaves WRONG-56 |
| Add each wait to the delay, as hosts do | The first 15 s of every wait would be missing, and such errors add up |

**Cost.** A slot that is unsaved for 15 s, where it took 240 s, now makes ranges final later: by the age of its frames, and by up to twice that after a show. No format or message changes.

**Test.** `TestEntriesStateADelayThatCoversAnOldBacklogOnFullDisks`.
