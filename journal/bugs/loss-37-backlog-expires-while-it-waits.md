# LOSS-37: a backlog expired while the origin held it back

**Found by** the fixer of [the transfers](loss-37-backlog-on-a-slow-link.md), a model. At 80% load, a minute of every host's video takes about 12 minutes to save, and hosts dropped it after 5.

**Cause.** Readers look for a backlog record only within 6 minutes of its frames, so origins refused older frames, and hosts did not keep them. No share of the CPU meets that limit from 85% load on.

**Fix.** Time in which a host waits for credit does not count, for up to an hour. The host and the origin each measure it, so the protocol is unchanged. Entries state the origin's sum. A range export extends its scan by that of the last entry that it has read, a range is final that much later, and the catalog keeps shows open and segments changeable for as long.

The origin's sum may exceed that of its latest entry by only 15 s. A reader that has stopped therefore misses no later record, because the limit of 5.5 minutes leaves 30 s.

| Option | Why not |
|---|---|
| A longer fixed limit | Every range would scan that much further, and be final that much later |
| Scan on while frames are missing | A permanent loss would make each export read the whole log |
| The host tells its oldest frame | A slow uplink would extend the limit too, for as long as the show lasts |
| Empty entries that keep the sum growing after a show | Each would publish the show again, with its webhook |

**A second loss.** Shed video has its headers in parts that expire after 5 minutes. A part that had some of its frames by then dropped them, and the host never sends a frame twice. Such a part now moves its frames to the backlog.

**What real processes showed.** With a backlog of 20 s and every disk full for 7 minutes, the recording had no gap, but two more limits of 5 and 6 minutes remained. The origin had forgotten the parts of the first 2 minutes, so their host got no acknowledgement and waited. And the archive no longer looked for the first minute's parts. Both now add the delay, and a second run had every frame acknowledged, recorded and archived.

**Cost.** An entry has one more field, which earlier releases skip: their range exports lack frames that were over 6 minutes late. A host or gateway can hold its memory, and `Finish` can wait, for 65 minutes instead of 5, also on full disks. An origin of 5237dcef discards such frames after they are sent.

**Limits.** After a show's end, a pause of over 15 s between two records counted only in part, until [LOSS-47](loss-47-live-video-on-full-disks.md). A new generation forgets the sum. An outage of the host itself still counts in full.

**Tests.** `TestBacklogThatWaitsForCreditIsSavedAndFoundAtAnyAge` runs the real publisher, cutter and export, with "a backlog does not age while it waits for credit" for the browser and `TestShowStaysOpenForTheBacklogDelay`. `TestMinuteOfEveryHostsBacklogIsSavedInTimeAt80PercentLoad` was the expected failure. Its limit was the hosts' 5 minutes, and is now their hour. `TestPartsThatAreSavedWithinTheBacklogDelayAreArchived` covers the archive.
