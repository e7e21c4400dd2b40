# A link that had been idle shed the video of its first channel

**Found by** `thousand-nodes`, which had one to three unexplained gaps in most runs on a machine with idle cores. A build that printed a link's last samples when it began to shed showed the cause.

**How it showed.** A relay's link to an edge fell to 32 kbit/s at a cold join, with no queue on the path. The viewer lost a part or two and stepped down. The link had counted 45 of 120 datagrams as lost, up to a minute earlier.

**Cause.** Heartbeats need no acknowledgement, so the last ones of a watch get none. After 6 s they counted as lost. And loss was measured over the last eight samples however old, which on an idle link span minutes. Two such watches were heavy loss, and the drain took the idle link's throughput for its share. Real clusters have the same links.

**Fix.** A datagram that needs no acknowledgement counts as lost only if a later one was acknowledged, and a sample's loss counts for 5 s.

**Cost.** None measured.

**Test.** `TestPastOfAnIdleLinkDoesNotLimitItsFirstChannel`, which fails without the fix. The runs of 999 nodes after the fix were [spoiled by the hypervisor](../idle-cost.md#thousand-nodes).

**Wrong guess.** We first blamed the emulator's deliveries every 50 ms. In 3,200 simulated cold joins with those, and with stalls of up to 200 ms, no link shed.
