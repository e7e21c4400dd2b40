# The cost of idle nodes and of links

## Problem

`thousand-nodes` passed at 5468474 and failed at every size at 5237dcef, and issue 48 asked for half the transport's cost on a busy regional node.

Local figures are from `perf` on 5 virtual cores of a busy AMD EPYC machine, with 130 to 250 nodes, one run each. They vary by 10% or more, so counts of datagrams were the better guide. A temporary counter of each datagram's cause found the largest item, which no profile showed.

## Changes for idle nodes

| Cause | Change | Own gain |
|---|---|---|
| [Pings never ended](bugs/slow-endless-pings.md) on round trips above 80 ms | They end with the overdue datagram's outcome | An edge's acknowledgements fell from 116 to 3 a second, and a regional node's pings from 44 to under 1. The two runs had different topologies |
| Every 2 s each regional node ranked all regional nodes for every member, to find whom it must dial | Once for each membership | 8% of the regional tier with 131 nodes. It grew with the cube of the cluster |
| A node with one channel watched every node that ranks before it in its site. The checker's probes put a channel on all of them | It watches three, and all once one is unfit | Sites of 13: edges sent 4,300 datagrams a second in place of 6,200, and took 0.76 cores in place of 1.07 |
| The lag's Go timer woke each node and its monitor thread 20 times a second | The kernel timer that the other periodic tasks share | Scheduler and monitor thread of 100 edges: 364 to 277 millicores |
| Each edge read `/proc/stat` five times a second | Every 2 s without viewers | It was 6% of the edge tier |
| A hub without channels evaluated its relay every 50 ms | Every 200 ms | Not measured alone. All evaluations were 6% of the edge tier |
| [An idle link took old heartbeats for loss](bugs/live-idle-link-sheds-its-first-channel.md) | Only recent and proven loss counts | The gaps that remained with idle cores |

## `thousand-nodes`

On an otherwise idle virtual machine of 32 cores. Each commit also has other work on ingest, replicas and edges. The wait is that of the virtual cores for the hypervisor, in a run of about 2 minutes.

| Commit | Nodes | Wait | Regional, edge cores | Result |
|---|--:|--:|--:|---|
| ee31b8a6 | 999 | 25 s | 11.9, 10.1 | Collapsed: 71% out of budget |
| 62159e70: pings, followers, `/proc/stat` | 109 | 2 s | 7.2, 1.6 | Passed |
| | 327 | 17 s | 7.1, 3.4 | Passed |
| | 999 | 2 s | 10.3, 7.5 | 1 gap |
| 6ded682c: the timer, the idle hub | 999 | 12 s | 10.5, 8.0 | Nodes took the machine for starved: 135 origin starts, and three regions' p99 |
| | 999 | 7 s | 9.6, 8.3 | Passed |
| | 999 | 4 s | 9.6, 7.9 | 3 gaps |
| 6958e71b: three owners | 999 | 142 s | 10.5, 8.7 | Collapsed: 54% out of budget |
| | 999 | 23 s | 9.1, 6.6 | 1 gap |
| | 999 | 2 s | 9.2, 6.7 | 1 gap |
| fa2fb367: old loss | 109 | 360 s | 6.5, 2.1 | Passed |
| | 327 | 302 s | 6.0, 3.5 | Passed |
| | 999 | 791 s, 629 s | | Two runs had not ended after 170 s, and were stopped without a result |

So the last fix has not run with 999 nodes on a quiet machine. In both runs at 6958e71b with one gap, the slowest first frames took 2.3 to 2.6 s, against 0.7 s before. The link that shed may explain that, and a local run did not show it.

With 999 nodes the machine was 60 to 68% busy at 6ded682c. No run passed in which the virtual cores waited for over 100 s.

## A busy regional node

The transport's cost was **not halved**. In `site-load` at ee31b8a6 it was 22% of a regional node, without the handlers that run on its goroutines. The 4% of the loopback peer was such a handler.

| Part | Share | Why it stays |
|---|--:|---|
| `sendmsg` and `recvmsg` | 8.2% | One call already carries up to 44 datagrams. On loopback the sender also pays for the delivery and the wake-up |
| AES-GCM | 5.0% | Go's assembly, at 2.1 GB/s |
| One copy into the datagram, and one out of it | about 2.5% | GCM needs contiguous plaintext, and receivers keep payloads for seconds |
| The protocol, allocation and `Offer` | about 6% | |

So 16 of the 22 points are the kernel, the cipher and the two copies. With `regional-channels` the transport is about 10% of the node.

A sender now allocates its records in blocks and skips the search for its next wake-up when one is imminent, and a receiver copies a whole message without an assembly. `BenchmarkSmallMessages` has 33 allocations in place of 64. Its time, 12 to 17 µs against 13 to 14, shows no gain on that machine.

In `regional-channels`, two thirds of the emulator is the relay of hosts' TCP connections, with one read and one write for each frame, nearly all in the kernel. It falls only with the number of hosts' writes. The lookup of a flow for each datagram, 2% of the emulator in `site-load`, is now one for each batch.

## Rejected on paper

| Option | Why |
|---|---|
| Batches of 8 ms on busy links | They save about 1% of a regional node, and cost 2 ms on each of three hops |
| Acknowledgements that wait for the next heartbeat | Earlier releases would ping, and every timeout of the rate control depends on them |
| Skipping the emulator's read that returns `EAGAIN`, with `TCP_INQ` | About 5% of the emulator, and it might miss a reset that arrives with data |

## Audio that barely fits a shared cap

This was later [reproduced and fixed](bugs/live-30-probes-displace-audio.md). In a simulation of 16 senders, links that shed all video probe together, and fill up to 35% of the cap with padding until its queue of 200 ms is full. With audio at 80 or 87% of the cap, the worst audio delay after the onset was 0.4 to 0.9 s in four seeds each. At 93% it was 0.9 to 2.9 s, because lost audio is repaired from a headroom of 0 to 7%. `TestAudioThatBarelyFitsASharedCapStaysTimely` has the worst seed. A real cluster of 160 channels had no silence at 1.5 times its audio, and stayed in overload at 1.35 times. Neither reproduced the run on separate machines, which recovered from the onset and failed 8 s later.
