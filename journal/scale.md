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

## The full run

- Two `P3.skip` reports came from the Go viewer's trace, which hid a part that a slower stream supplied. That was reproduced in a unit test and fixed; the run kept no history to confirm it.
- All 18 channels that we sampled from the violations after 126 s were saved between the second regional nodes of Washington and Dallas. Those machines were 47 to 66% busy, with up to 13% of their time stolen. The nodes' logs were not kept, so packet loss in the tunnel and a wrong rate limit are both possible.
- Starting the machines and copying files took half of the time that could be afforded, so there was no second run.

## Doubling the edges

The first series, on edge machines of 3 cores, ended its ramp at 3,800 viewers a machine. That did not saturate 3 edges (over 11,093 viewers), so it gives no ratio to them; 6 edges held 21,039 and 12 held 33,695, which is 80% of linear. The series in docs/scale.md uses 2 cores so that every run saturates. Its runs are invalid by the bench's rule once the generators lag, which is the point that they measure. An edge counts itself as full only from its own CPU use, so it admits joins when its neighbour on the machine takes the rest.

## Rejected

- **A longer wait for video before a write.** We guessed that audio and video arrive too far apart in a cluster to share a write. With 50 ms in place of 20 on half of the edges of one run, the packets to and from 1,670 viewers fell only from 27,400 to 25,800 a second. (The wait is now 40 ms, for the reasons in [edge-http-server.md](edge-http-server.md).)
- **Sending each tail channel's viewers to one node of a site** would cut a node's channels from about 1,400 to about 500. It was not built, because generators that share a machine with their edge cannot follow it.

## What to try next

1. Keep the regional nodes' logs and `/debug/links`, and repeat the site loss with seven sites fed from the two neighbours.
2. Replace a lost replica first for the channels whose saves are late.
3. Profile an edge in the capped region. Its extra CPU may be gap messages, viewers' probes or fetches.
