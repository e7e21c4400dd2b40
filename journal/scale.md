# Running the full load on separate machines

## Problem

One machine holds about 3,000 full-payload viewers with the whole cluster and the emulator. The target is 1.5 million. At most 2,048 cores were available, for about 15 minutes, so the generator, the edges and the tunnels between the machines had to share them. docs/scale.md has the current result; this page has the way there. The first release is 4edeb2b.

## Fitting the viewers

Each run below had 2,000 channels, 150,000 viewers (10% on LL-HLS) and 42 machines of 8 cores, with 6,250 viewers on each edge machine. Each is one run.

| Setup | Edge cores | Generator cores | Regional cores | Result |
|---|--:|--:|--:|---|
| Two push responses a viewer, two edge processes a machine, hosts send every frame at once | 62 | 72 | 34 | Clean up to about 80,000 viewers. Then the edge machines saturated, and 60% of viewers ended on hold. |
| One push response, one edge process a machine, hosts send every 50 ms | 45 | 61 | 29 | Passed, with p99 840 ms. Machines were about 68% busy. |

The three changes were made together, so their separate gains are unknown. Two processes on a machine each subscribe to most channels, which is why the large runs have 259 node processes and not 1,000.

The regional machines were 78% busy while livedge used 35% of them. The rest was the tunnels' cost for each packet. That led to writing busy links on a common 4 ms grid.

## What the faults found in the first release

- **A regional and an edge site frozen, 150,000 viewers.** No frame was lost and P1 held, but there were 807 silences over 2 s (the longest 4.2 s) and 639 playlists that listed media at 5.05 to 5.12 s. A failover could pick a second dead node, so two detections ran in series; a new origin hashed 30 s of video for each channel under a lock; and the edge unlisted too close to the limit. All three were changed. The run was not repeated by itself afterwards.
- **A region's links capped to twice the audio, 150,000 viewers.** Channels hosted there took the slow link for a lost quorum and started new generations, and 52,855 unacknowledged frames were lost. A new generation now needs 20 s of silence. This was not measured again at that size.
- **1.5 million viewers.** The p99 held until about 1.3 million. From about 1.15 million, machines began to saturate, most of them in one region; at full load five were over 95% busy, and 2% of viewers were on hold. The site loss then collapsed the cluster.
- **The site loss at 1 million**, to separate overload from design. The machines were about 65% busy before it, and it still collapsed, with the number on hold growing for 20 s. Against the clean run:

  | Counter | Without the loss | With it |
  |---|--:|--:|
  | Fetches of overdue parts by edges | 6,460 | 14.4 million |
  | Route changes by edges, for a failed peer | 0 | 311,411 |
  | Peers taken for silent | 0 | 3,209 |
  | Audio messages that expired in link queues | 0 | 3.4 million |

  The likely mechanism is a feedback loop: the loss makes parts overdue at every edge at once, the fetches and moved viewers saturate some machines, their peers take them for silent and move more load. We did not confirm it.

## Wrong guesses

- We expected the site loss to behave at 1 million as at 150,000, where it cleared within 5 s. It has a threshold between the two.
- A reading of 100% CPU during the cap was a header line of `vmstat` that our script took for a sample.

Without faults, the first release passed with 993,961 viewers and a flash crowd, at a p99 of 975 ms and 398 edge cores (video 50, 24 and 16 kbit/s, audio 16).

## The cause of the collapse

The counters above pointed at fetches, but the series showed every edge machine in every region going from 63% to between 80 and 90% CPU within 5 s of the loss. A sixth of all viewers watched a channel whose origin was failing over, and with the lost region's viewers that made about 330,000. Each asked another site after 800 ms without audio. That site had the same hole, many requests won by a few milliseconds, and those viewers stayed on a distant machine. The busy machines then stalled, which links took for congestion and for silence.

| Change | Where |
|---|---|
| A viewer stays while its edge is heard and not isolated, and moves only to an edge that stays ahead | [viewer-failover.md](viewer-failover.md) |
| A pause of either end is neither congestion nor silence | [link-rate-control.md](link-rate-control.md) |
| A lost region's edges share its two nearest neighbours, and its origins both followers | `spreadDetours`, [replication.md](replication.md) |
| Fewer wake-ups and packets on busy nodes | [transport.md](transport.md) |

They were measured together, one run each, so their separate gains are unknown. The regional site of one region was frozen in each run.

| Commit | Load and machines | Result |
|---|---|---|
| fcddaa3 | 22,000 viewers, 500 channels, 18 machines of 3 or 4 cores | 3,618 violations, nearly all at one site, where a machine that also ran hosts was 95% busy before the loss |
| 0c971f0 | 20,000 viewers on the same machines, with the hosts moved off the edges | Passed: p99 975 ms, longest audio gap 532 ms |
| 7348aa3 | 2,000 channels, one site of five 8-core machines with 37,500 viewers at 66% CPU, and a flash crowd | 3 violations: audio at 2.002 to 2.016 s of age. No frame lost. Invalid, since its thresholds named regions without viewers |
| bf216e4 | 1.5 million viewers | The first effect of the loss cleared in 3 s. 3.7 million fetches and 23,000 route changes for a failed peer in the whole run, against 14.4 million and 311,000 |

The three late samples probably came from a host machine whose clock was over 100 ms behind. We had trusted the clocks to tens of milliseconds, and now align them before a run. Players also keep audio under 1.8 s.

## The capped region

With 400 channels and 14,000 viewers, capping the links between one region and each other gave 7,088 violations and 816 unacknowledged frames. Three things were mixed in that run: the 32 kbit/s audio left little room for headers, redirected viewers crossed the same capped links, and hosts moved their shows across the cap, where a new origin dropped resent frames. With 64 kbit/s audio and a cap on the regional site alone, 114 violations were left, from hosts that moved and relays that chose a narrower link. Both were changed, and the phase was next run at full size, where it failed.

## The full run of the second release

- Two `P3.skip` reports came from the Go viewer's trace, which hid a part that a slower stream supplied. That was reproduced in a unit test and fixed; the run kept no history to confirm it.
- All 18 channels that we sampled from the violations after 126 s were saved between the second regional nodes of Washington and Dallas. Those machines were 47 to 66% busy, with up to 13% of their time stolen. The nodes' logs were not kept, so packet loss in the tunnel and a wrong rate limit are both possible.
- Starting the machines and copying files took half of the time that could be afforded, so there was no second run.

### Its figures

This is one run of [scenarios/sobel-reduced.yaml](../scenarios/sobel-reduced.yaml), reduced-payload, with 239 nodes on 234 machines. As a whole it **fails, and is invalid**: the generator of the lost region's hosts had not written its result when the machines were released, 47 s after the end. Every viewer's result is included.

| From | Phase | Result |
|--:|---|---|
| 0 s | 1.5 million viewers arrive, and then make 25,000 joins a second | No violation. The p99 of each second is 1,385 ms at first, and at most 975 ms after 10 s |
| 58 s | One channel goes from 0 to 500,000 viewers in 10 s, at up to 74,000 joins a second | No violation, with the same p99. Up to 85 s, 0.007% of viewing is out of budget, and 0.02% in the worst region |
| 85 s | One region's links are capped to twice the audio for 18 s | Violations of P2 to P5, most of them in that region, whose busiest edge machines saturate. The overall p99 is infinite for 2 s after the cap ends |
| 117 s | A regional and an edge site freeze, during 52,000 joins a second | 166,000 viewers are on hold in the first second and 3,000 in the fourth. The p99 is at most 1,390 ms from 120 to 126 s |
| 127 s | The same, until the end at 139 s | The channels of one pair of regional nodes lose video, and audio for up to 4 s: 4 to 12% of viewers are out of budget |

| Over the whole run | |
|---|---|
| Violations in 4.3 billion checks | P1: none. P2: 17,957. P3: 349,295. P4: 163,984. P5: 5,057 |
| p99 of healthy viewing | 1,460 ms overall. By region, the top 1% of channels miss the budget in five regions, and the bottom half in three |
| First frame, p99 | 645 ms |
| Frames that hosts had not had acknowledged at the end | 270 of 33.8 million, without the missing generator |
| Placement | 10 moves, at most 0.4% of a region's channels in a second, and no reversal. No resource was declared scarce |
| Edge tier | 387 cores at steady load and 415 at the peak; 209 GB with transparent huge pages |
| Regional tier; controllers and registry | 26 cores and 18 GB; 0.9 cores |
| Most connections of one node to others | 1,323 |
| Longest controller round | 147 ms |

The same phases without the cap, with 2,000 channels and one site of 37,500 viewers, had three violations: audio that played 2 to 16 ms too late, measured between clocks that were 0.1 s apart.

## Doubling the edges

The first series, on edge machines of 3 cores, ended its ramp at 3,800 viewers a machine. That did not saturate 3 edges (over 11,093 viewers), so it gives no ratio to them; 6 edges held 21,039 and 12 held 33,695, which is 80% of linear. The series below uses 2 cores so that every run saturates. Its runs are invalid by the bench's rule once the generators lag, which is the point that they measure. An edge counts itself as full only from its own CPU use, so it admits joins when its neighbour on the machine takes the rest.

## Rejected

- **A longer wait for video before a write.** We guessed that audio and video arrive too far apart in a cluster to share a write. With 50 ms in place of 20 on half of the edges of one run, the packets to and from 1,670 viewers fell only from 27,400 to 25,800 a second. (The wait is now 40 ms, for the reasons in [edge-http-server.md](edge-http-server.md).)
- **Sending each tail channel's viewers to one node of a site** would cut a node's channels from about 1,400 to about 500. It was not built then, because generators that share a machine with their edge could not follow it. They now draw such sessions at the owner.

## Capacity with more edges, at c83c650

Capacity grows **less than the target of 90% of linear** on small machines. Each row is one full-payload run of `steady.yaml` with 30 channels, in which viewers arrive for 60 s until the machines saturate. Capacity is the audience before 1% of it is out of budget for 3 s. Each edge shares 2 cores with its viewers and its tunnel, and gets about a third of them.

| Edges | Capacity | Share of linear | Sum of each region's own capacity | Share of linear |
|---|--:|--:|--:|--:|
| 3 sites of one node | 8,647 | | 8,868 | |
| 6 sites of one node | 11,366 | 66% | 15,959 | 90% |
| 6 sites of two nodes | 14,732 | 43% | 23,991 | 68% |

The slowest machine sets the first figure, because every edge gets the same number of joins and none redirected any. In the last row, nodes also forward channels to each other through the tunnel. The regional tier stays at 1.3 to 1.5 cores.

## 999 nodes on one machine

```sh
TMPDIR=/dev/shm livedge bench scenarios/thousand-nodes.yaml --result result.json   # also --scale-nodes 0.1 and 0.3
scenarios/tools/summarize_roles.py result.json
```

This runs 6 regions, 40 sites and 2,000 channels at reduced payload: 2% of the bitrate, 15 fps, real part rates, and hosts that send every 200 ms. It has only 120 viewers. Above 125 nodes the [emulator is coarser](../docs/reference/emulator.md#large-clusters), which adds delay.

On an otherwise idle 32-core AMD EPYC virtual machine, **two of three runs with 999 nodes pass**. The third lost no frame but broke P3 to P5, while the hypervisor withheld about 2 cores on average. The run needs the whole machine: beside other jobs it has failed every time. The table has the two passing runs, and one run of each smaller size with the same load.

| | 109 nodes | 327 nodes | 999 nodes |
|---|--:|--:|--:|
| Edges and regional nodes | 80 and 12 | 280 and 30 | 880 and 102 |
| Until every node is ready | 3.0 s | 4.9 s | 5.8–6.1 s |
| p99 delay | 810 ms | 1,300 ms | 1,380 ms |
| Cores, with the emulator and generators | 11.8 | 11.1 | 17.5–17.6 |
| Edge: cores and memory | 0.013, 23 MB | 0.007, 24 MB | 0.005, 29 MB |
| Edge: most peers and connections | 12, 22 | 26, 52 | 54, 97 |
| Edge: control kB/s in and out | 9.3, 4.7 | 5.0, 3.8 | 2.2, 2.0 |
| Regional: cores and memory | 0.46, 393 MB | 0.16, 189 MB | 0.08, 95 MB |
| Regional: most peers and connections | 96, 207 | 254, 525 | 421, 848 |
| Regional: control kB/s in and out | 1,314, 1,347 | 527, 542 | 156, 163 |
| Controller: cores and control kB/s in | 0.007, 3.0 | 0.009, 10 | 0.019, 41 |
| Controller: longest sampled round | 3 ms | 1 ms | 13 ms |
| Registry: cores, memory and most peers | 0.010, 30 MB, 39 | 0.008, 34 MB, 60 | 0.010, 46 MB, 136 |
| Registry: control kB/s in and out | 14, 1.1 | 15, 1.2 | 15, 1.7 |

Figures are means for a node unless they say "most". Control traffic is the control lane, which also carries audio and index entries. Memory is the resident size, with the pages of the shared binary.

With 9 times the nodes, a node's most connections grow about 4 times, and a controller's traffic grows with the nodes of its region. The nodes of one site keep idle links to all of each other, so those connections grow with the square of a site's size. Sites of more than 22 nodes were not run.

## With datagram links

### A site loss under 2,000 channels

`site-loss-repair.yaml`, on 21 machines with about 50,000 viewers. One run each; the early ones were shorter than 150 s.

| Build | Out of budget | Finding |
|---|--:|---|
| c83c650 | 1.17% | Audio gap of 2,569 ms, 350 violations |
| 1d9206b and the next | collapsed | Regional nodes ran on 2 or 3 threads, so a collection stalled them, which links took for congestion. Viewers redialled for each rendition until the generators had no ports ([wake-ups.md](wake-ups.md)) |
| With those fixed | 0.22% | Gap of 997 ms, 300 unexplained gaps |
| cce89c1 | 0.85% | One machine lost 47% of its time to its host |
| cc141a9 | 0.92% | 16.6% in the second in which replacement began |
| aa8a11f | 0.26% | 21 playlists listed a part at just over 5 s. At 64 s, saves took 60% longer for one second and 9% of viewers stalled; the cause was not found. Invalid, since generators started 7 s late |
| ad1632d, three at once on other machines | 2.3%, 4.6%, 8.6% | Hosts had 4 vCPUs in place of 8. Machines were over 80% busy before the loss, with 27 to 54% of a second withheld. We did not separate that from the changes since aa8a11f |

### The first full run collapsed

At 6287e6c, with twice the present payload, a tenth of the edge machines saturated from 45 s, and the cluster never recovered: 57% of viewing was out of budget, and 2.3 million frames were unsaved at the end. P1 held. The tunnel of a saturated machine is a bottleneck that counts packets and queues for 3 to 6 s, which the simulation did not have. Three reactions then added load:

| Reaction | Change |
|---|---|
| Links adopted the queue as their base delay, took the loss for a smaller MTU, and went from 100,000 to 750,000 datagrams a second | [datagram-link.md](datagram-link.md) |
| Edges whose own ingress was full tried detours all over the world | [distribution-trials.md](distribution-trials.md) |
| Edges with stale media went on admitting, and moved viewers onto their neighbours | [edge-admission.md](edge-admission.md) |

We tried to reproduce it on 24 machines, with 90,000 viewers and a surge of 40,000 for 25 s. It saturated them, but they recovered 12 s after the surge before those changes and 15 s after it with them. So that test neither shows the permanent state nor the fix, and recovery from saturated machines takes longer than the 5 s that we aim for.

The second full run, in docs/scale.md, has the changes, half the payload, and rare channels at their owner. We cannot say which of the three kept it stable. Its read-back for the lost region needs more than the 60 s that we gave it, probably because every part near a fault is read from another region, 96 at a time.

## Notes on the runs at 1569bfe

[scale-with-streaming.md](scale-with-streaming.md) has the later runs, and corrects the first point below.

### What seemed to limit the last full run

- **A lost site's viewers go to the nearest site until it is full.** The viewers of ten nodes went to a site of five. Four of its machines then averaged 77 to 86% CPU and reached 99%, against a median of 54% elsewhere. About two thirds of such a machine's load is its generator and its tunnel, which [admission](../docs/reference/admission.md) sees only once the edge's own loops are late.
- **Repair was slow in these runs**, which copied single parts. [Bulk repair](../docs/reference/replication.md#bulk-repair) has not been measured at this scale.

### Method

- Virtual machines with 8 vCPUs of AMD EPYC and 32 GB: 205 with one edge node and its viewers, 23 with one regional node, and 6 with the hosts. Controllers and the registry ran on regional machines. Their hosts withheld up to half of some machines' time. Clocks were aligned first.
- Traffic between machines went through tunnels with an MTU of 60,000 bytes, with the round trips of [sobel-reduced.yaml](../scenarios/topologies/sobel-reduced.yaml) between regions and 20 ms inside one.
- Video was 40, 36 and 33 kbit/s, against 2,500, 1,200 and 500, and **audio was half** of its 64 kbit/s. Frame rates and part rates were real. Hosts sent every 50 ms. With twice that payload, a tenth of the edge machines saturated in an earlier run.
- Every viewer had real connections and was checked: 90% on the push stream with one response (`push-single`), and 10% on LL-HLS. Their last mile was loopback, until they failed over. Viewers of a rare channel used its owner in the site.
- The cap applied to the links' datagrams, with a queue of 200 ms on each machine of the region: 90% of it for the regional machines and 10% for the edges. Sites were frozen with SIGSTOP.

`livedge init --expose-admin` wrote the nodes, and each machine ran its shard as [scenarios.md](../docs/reference/scenarios.md#several-machines) describes. `scenarios/tools/plot_report.py` draws the figure from the report; it leaves out viewing for which the schedule allows no video.

### Faults under 2,000 channels

These runs have one machine of 4 or 8 vCPUs for each node, real delay and loss, and reduced payload. Each run had a machine whose host withheld 27 to 64% of its time in some second, which the schedule does not excuse. P1 held in every run.

| Scenario | Passes | Longest audio gap | The failures |
|---|--:|--:|---|
| `regional-degradation` | 1 of 3 | 483 to 577 ms | Late video parts without a fault on their path: 625 in one run, starting before the first fault, and 26 in the other, starting with the cap. There, unaffected viewers' p99 rose by 195 ms, against a limit of 142 |
| `flapping-link` | 1 of 3 | 515 ms, 655 ms, 16 s | 64 late video parts in one run. In the other, an edge was overloaded from before the first fault |
| `regional-degradation-without-replica` | 0 of 3 | 544 ms, 1.4 s, 6.6 s | In all, video returns later than P4 allows, for 7 to 247 viewers. Two runs also have late video without a fault |
| `site-loss-repair` | 0 of 3 | 1.3 s, 1.8 s, 19 s | All have violations before the loss, and machines that are over 80% busy. The worst second from 5 s after it has 14 to 36% of viewers out of budget. In one run, with a slow regional node and no spare replica, 134,172 frames were still unacknowledged at the end |

## What to try next

1. Spread a lost site's viewers over all sites of its region by their spare capacity, instead of filling the nearest.
2. Let admission see the machine's CPU pressure, and not only the edge's loops.
3. Let repair use idle capacity. It ran at 0.7 MB/s a node.
4. Find why video is late in the first seconds of 2,000 shows that start together.
5. Give the simulation a registry, replica replacement and a bottleneck that counts packets.
