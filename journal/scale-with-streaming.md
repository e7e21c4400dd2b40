# Runs on separate machines with streamed frames

## Questions

One machine of 32 cores holds about 4,000 streaming viewers with their cluster, so each of these needs more.

1. **Is `sobel-reduced.yaml` valid and without violations at a tenth of its viewers?** `sobel-tenth.yaml` keeps all 2,000 channels, the events and the 7,500 viewers of each edge machine, because the failures of the last full run came from busy machines and not from their number. It takes 45 machines.
2. **Does the regional tier carry 2,000 channels at full payload on real disks**, through the loss of a site and the end of its repair? That is 3.2 GB/s of writes.
3. **Does one site serve 37,500 viewers at full payload**, which is 96 Gbit/s, and does its capacity grow at least 90% of linear from 2 to 8 nodes?

[docs/scale.md](../docs/scale.md) has the answers. Most runs got other machines than the one before, and steal varied more than any change of ours, so **no gain below is isolated** unless a test shows it.

## The rehearsals

All have 2,000 channels on 45 machines of 8 vCPUs. A and B, C to E, F and G, H and J, and L and M each shared their machines.

| Run | Change before it | Viewers | Out of budget | Violations | Note |
|---|---|---|--:|--:|---|
| A | Chunks lengthen from 72% of the machine | 150,000 streaming | 21.6% | 2.5 million | Edge machines had 2 to 33% steal on average |
| B | | 150,000 whole parts | 20.0% | 2.3 million | The same five machines collapsed |
| C | Sessions follow `/edges`, which avoids busy machines. Edges wait for late video. The slowest sixth of the machines is left out | 150,000 streaming | 6.3% | 629,000 | Invalid: handovers timed out |
| D | | 150,000 whole parts | 5.6% | 581,000 | Invalid likewise. None in the first 50 s |
| E | | 75,000, a fifth streaming | 0.56% | 12,558 | 10,517 at one site, with a machine at 63% steal |
| F | Loops' load counts spare threads. Rare channels stay at their owner | 150,000 streaming | 1.63% | 160,000 | Less steal than C |
| G | | 150,000 whole parts | 0.98% | 76,000 | 9,100 in the first 140 s. Invalid: handovers, and we released the machines before one read-back had ended |
| H | Links ignore a short wait in the socket | 150,000 whole parts, 300 s | 12.4% | 2.6 million | An older processor, on which the generator took 30% more. Invalid: handovers |
| J | | 75,000, a fifth streaming | 0.82% | 39,355 | All but 45 at the site of a machine with 53% steal. The cap failed to apply |
| L | A handover that times out runs at home | 150,000 whole parts | 1.29% | 159,000 | None in the first 50 s |
| M | | 75,000, a fifth streaming | 0.32% | 3,668 | |

## Questions for the next rehearsals

Runs A to M had the rule that lengthened chunks on a busy machine, and machines near saturation. On one machine, a streaming viewer costs its generator 0.6 ms a second and its edge 0.3 ms, so 150,000 need more cores than one machine has.

1. **With twice the edge machines, so that none is near saturation, is `sobel-tenth.yaml` without violations, apart from measured pauses of machines?**
2. **Is it so with whole parts and 6,600 viewers on a machine?** That is the lowest density at which 1.5 million fit the 2,048 vCPUs that we can get. If so, the full run follows.
3. **Where does the time go at full size, and does any check of content fail there?** The rehearsals were not clean, so violations from saturated machines are expected. Only the full run has 40 sites on each relay and 500,000 viewers on one channel.
4. **Question 1 again, with 2,000 viewers on a machine**, since twice the machines still saturated. Only a run with streaming can show whether the misaligned video of that run is fixed.

## Runs N to S

Each lasted 200 s, with 2,000 channels. The binaries kept more examples of violations than the committed checker does, and were otherwise unchanged. N and P shared their machines: N left out the slowest 8 of 74, and P kept the 47 with the least steal. The others took the machines as they came.

| Run | Commit | Viewers | Edge machines | Their mean use and steal | Out of budget | Violations | Valid |
|---|---|---|--:|---|--:|--:|---|
| N | `7243b6c7` | 150,000 streaming | 42 | 78%, 16% | 11.1% | 1.3 million | No: out of ports |
| P | With odd ports | 150,000 whole parts | 23 | 78%, 12% | 9.9% | 1.3 million | No: a handover found its port closed |
| Q | With one write a part | 150,000 whole parts | 23 | 72%, 16% | 4.3% | 562,000 | No: the generators lagged |
| R | `e7c86ec9` | 1.5 million whole parts | 221 | 53%, 9% | 1.71% | 2.0 million | No: sessions started late |
| S | `0c59f176` | 150,000 streaming | 75 | 46%, 6% | 0.76% | 71,504 | Yes |

No rehearsal before R was clean. We ran it all the same, for [the table of where the time goes](where-the-time-goes.md).

| Found | Evidence | Change |
|---|---|---|
| `connect` scanned 8,192 even ports once they were taken (N) | 6% of all samples of a machine. Alone, 328 µs a connection | The generator uses odd ports too: 21 µs. The machines keep fewer sockets in `TIME_WAIT` |
| Each whole part took two writes, 10 ms apart (P) | 25 packets a second for each viewer on loopback. At 85 kbit/s the edge's window was 956 bytes, less than an entry with its audio | A steady path's window is at least 4 KiB, which gives 5 writes a second in place of 10. It changes nothing above 364 kbit/s. From P to Q, with the limit of two threads for a generator, edges fell from 44 to 39 cores and generators from 59 to 52, on other machines and with fewer refused viewers |
| Video was 3.6 to 4.6 s out of sync with audio on six channels (N) | Each time, a show returned to its region and its host arrived 3.7 s late | A hold now lasts past the earlier origin's chunks. Only a unit test shows the fix: no host was late in S |
| A starved machine with hosts causes gaps at every site (Q) | The bursts at a healthy site were on the channels of the region whose hosts' machine had over 60% steal | Two such machines for each region |

**S** had 55 violations in the first 48 s, on the channels of a regional machine with 51% steal. From then on, one regional machine in Dallas lost 61% of its time. Of the 5,618 later gaps that the checker kept, 64% are on channels with their origin there, and 22% on those of one node in Washington, which we take for its partner. The first 7 s after the loss of the sites have one violation. These are the product's, as far as we can tell:

- 1,330 violations during the cap, mostly silences of 2.0 to 2.5 s in its first 7 s. One edge machine of the region had 50% steal then, but viewers on other machines had them too.
- Three LL-HLS viewers had no video for 16 to 53 s with a path, after the cap.
- Two viewers each got one video frame twice, in the first part of an origin that had returned to its region. Other viewers of those channels did not.
- Two reads at a node inside the capped region answered 503 after 9.5 s.

## What A to M found

**Redirects made a slow machine slower (A, B).** Its edge sent joins elsewhere, but the generator stayed, and those viewers now crossed the tunnel. Whole parts changed nothing, which ruled out streaming as the cause. Each session now runs on the machine of the node that `/edges` names, and `/edges` passes over a busy machine from 55%. That replaced the generators' own table of owners. In E, a machine with 63% steal then ran about a third of a neighbour's generator load.

**Passing over a busy owner was a mistake (C, D).** It took a node from about 550 channels to 1,300, and forwarding a channel costs its owner more than its few viewers do. The first join of each window now always goes to the owner, which gave 700 to 900 in F. Redirects still scatter channels in an overload (H, L).

**Edges were full at 2 of 8 cores (D).** Eight event loops shared four threads, so each loop's busy time was that of the threads, which the thread controller holds near 55% by design. With some contention that reached the limit of 85%. The thread count now follows the loops' busy time too, and admission scales it by the share of threads in use. On comparable machines the load was 0.9 in D and 0.3 to 0.5 in F.

**A lost site's viewers never preferred the nearest site.** Alternates and `/edges` draw sites at random. It was the generator that gave every new session the next site in the file.

### The gaps that no fault explains

| Cause | Evidence | Change |
|---|---|---|
| The edge gave up on video 700 ms after its entry, although video cannot resume before a keyframe | In B, every site had gaps on the channels of one region, whose hosts' machine had 55% steal | It waits until a later keyframe has arrived, or 2 s |
| A busy edge read its socket late, and its relays took that for a cap | In F, two relays shed about 800 renditions each while the edge's media was only 0.6 to 0.7 s old. Edges later counted 50 to 1,600 reads a second that had waited over 50 ms | Acknowledgements leave out up to 150 ms of that wait |
| A machine is starved for seconds | E, J and M | None. Links shed, as designed, and the viewers of that machine and of its channels lose video |

In the link simulation, a receiver that reads up to 150 ms late for 1.5 s had 30 to 39 stops of a rendition, and now has none. Hiding the wait always gave a lastingly slow receiver 25 to 27 stops where it had none, so it is not hidden from a sender that already sheds. That receiver's worst audio delay at the onset rose from 375–965 to 559–1,078 ms in three seeds.

## Wrong guesses

- **The tunnel saturates at 0.9 cores.** It batches: one machine served 7,000 remote viewers at that figure with no violation.
- **The tunnel waits for the processor behind our programs.** It already has a higher priority.
- **Twice the machines leave room for streaming.** Earlier runs had fitted 7,500 viewers on a machine only because their edges lengthened chunks. With 3,570 and single frames, an edge took 2.2 cores, its generator 2.5 and the tunnel 0.9.
- **Edges already wrote a part's audio and video together.** They did at full payload.
- **A probe finds the slow machines.** It finds the worst, but machines with 1% steal in the probe had 38% under load.
- **Lengthening chunks from 72% of the machine leaves enough room.** It held every machine at 70%, and on a developer's machine it turned streaming off in small runs. It was removed after these runs.

## Open

- `thousand-nodes.yaml` passed two of three runs at `c83c650`, and at `d0de72a0` fails at every size ([figures](../docs/scale.md#many-nodes-on-one-machine)). With 999 nodes the whole run took 27 cores, against 17.5 for that release's measured phase, so the machine is near its limit there. That does not explain 18 gaps with 109 nodes on a quiet machine, and we kept no examples. Its hosts send every 200 ms, unlike those of the other runs.
- One viewer in M, one in G and three in S had no video for 16 to 70 s after the cap began, while they had a path. We kept no history.
- In A to D, 2 to 13 viewers a run skipped video around a move, with a signal that another stream's part had ended. F had 54 skips of 2 to 5 audio frames at a change of origin, probably silence in chunks that the checker did not accept. Neither appeared in G to M.
- A read-back inside the capped region waited 10.25 s for the cap's end (F). The check was left as it is.
- The generator costs about 0.3 ms for each viewer-second with whole parts, and its profile is flat. LL-HLS viewers, a tenth, take a quarter.
- The links between all nodes of a site remain. Every node owns channels that the others need, so fewer links would need another hop.
