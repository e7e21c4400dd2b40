# LOSS-37: a host's audio backlog waited for video

**Found by** the core tester, a model. With every disk at 90%, the 273 audio frames of a stall of 6 s were never acknowledged, and the host discarded them after 5 minutes.

**Cause.** Audio and video shared one credit, which a full disk or 2 MiB of unsaved video denied. Reading found the same order in four more places: the origin's overdue slots, the queue of background reads, the link's bulk lane, and the publishers, which sent backlog audio only when no live video waited.

**Fix.** The origin grants 280 KiB/s from a Start or a skipped audio frame until backlog video arrives, whatever video waits. That credit precedes video in the node's transfer rate. Audio records go first in each queue, and interrupt a started message on the link. Both publishers send one backlog audio frame after each fragment. The frames were then saved 2 s after the host's return.

A constant trickle of credit was rejected. A frame costs 1 KiB beside its size, so four times real time for audio is 2 Mbit/s, which hosts would spend on video for as long as the disks are full. A field in the request would not help released hosts.

**Cost.** After each Start or skip, up to about 0.6 MB and one frame of video can arrive on the audio's credit. While an audio backlog drains, live video has up to a third less of a slow uplink.

**Tests.** `TestAudioBacklogIsSavedWhileEveryDiskRefusesVideo`, `TestAudioBacklogDoesNotWaitForVideo`, `TestAudioGetsTheTransferRateOfABusyNodeBeforeVideo`, `TestUrgentBulkOvertakesAStartedMessage`, `TestAudioBacklogIsAwaitedUntilTheHostSendsVideoInstead`, `TestAudioBacklogIsSentWhileLiveVideoFillsTheUplink`.
