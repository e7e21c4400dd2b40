# Distributing chunks

## Problem

A frame waited up to 200 ms for its part, and then for the part's save notice. The prefix path sent 16 KiB pieces of open video parts
early, but stopped before the edge's viewers, so the cuts differed by 2 ms. Frames had to reach the edge as they are captured, without
sending media twice and without weakening shedding, route changes or fencing.

## Decisions

**A part travels as a reference to its chunks.** Three designs were considered.

| Design | Why not, or why |
|---|---|
| Each hub rebuilds from the entry | A video part would wait for its entry, which travels in another class, and may be a deposed origin's |
| A byte delta: literals, and references to frames | Independent of the entry, and covers half-streamed parts. It costs about 13 bytes a frame, and must match frames by time or content, because a part retimes its first frame. Designed, not built |
| The item names the frames and their hash (chosen) | Self-contained like the delta, about 30 bytes a part, and uses the origin's own builder. Only the replica's hub needs the entry first |

**Each chunk records its recipients** in 64 bits. A position for each subscriber was the first idea. It is wrong when a loss lets part
N+1 complete before N, and would then send N twice.

**No negotiation.** Release 65ef63e truncates the viewer count to 32 bits, so the request for chunks is in the upper bits. An old node still
sends prefixes unasked, so 50 lines that receive them remain. Fetching such a part in place of assembling it does not work: the old node ignores a fetch for a part that it has sent.

**A saved chunk waits for its notice, except from the origin to a remote relay.** Sending early doubles the messages. It gains only where another
replica's notice can overtake the sender's: 59 ms in the test with a follower near the relay.

**A link that sheds live video carries whole parts.** A chunk's headers add about 18 kbit/s to each track, which a link at twice the audio rate
does not have. In `livedge simulate scenarios/capped-region.yaml`, four seeds had 2.9 to 5.1% of samples out of budget with chunks, and 3.9 to 7.2% without.

**Chunk length rises by 25 ms a second.** Players hold about 100 ms. Announcing the step in entries was rejected, because a listed entry must be
the same at every site. With the ramp, `chunk-moves.yaml` at 6 channels and 120 viewers had 1.2 s of hold in 6,511 s, over 172 moves.

**The links keep their 4 ms wait.** Chunks and their notices bypass the hub's own 2 ms batch. The path from the origin to a site's owner then adds
1.7 ms at p50 to its links' 40 ms with one channel, and 4.1 ms with 16. The rest is the wait that lets messages share a system call. A shorter one was not tried.

## Wrong guesses

| Guess | What showed it | Fix |
|---|---|---|
| A reference whose chunks are missing after the fetch timeout has lost them, so the sender must answer | Under 700 ms of jitter, video crossed the link 1.27 times | Only a hash mismatch forces an answer |
| If a subscriber has any chunk of a part, send it the rest | An audio chunk spans two parts, so each part brought the start of the next, and streaming never stopped | A shared chunk does not count |
| A dropped chunk can be sent again with the next one | The link may report the drop after the part's reference has left. Entries then paused for 670 ms | The drop itself triggers one resend |
| A part ends its chunks when the hub holds it | Found by reading: a relay holds an index record long before it is saved, and would have withheld saved audio | It ends them when it is forwarded |

## Cost

`BenchmarkChunkCost`, in µs of hub time for each second of a channel with 50 chunks, on a shared machine:

| | Relay | Edge |
|---|--:|--:|
| Whole parts | 37 to 47 | 62 to 76 |
| Chunks, first version (one run of each policy) | 156 to 187 | 167 to 202 |
| With shared chunks removed at their second part, and the log searched from its end | 119 to 166 | 117 to 160 |

Rebuilding, with its allocation, is the largest share. A relay could skip it until a join needs the part; that was not tried.

## The controller

A feed's form is its cut and its chunk length. The solver had twenty candidates for each cap, and keeps five: chunks are packaged at the edge, so cuts 3 and 4 save
nothing with them, and cut 1 never beat cut 2. The model of a transit time for each cut went with the prefixes.

In the planner's simulation, with 100 channels, every third with a budget that only single frames meet, and a limit that leaves 0.76 of the 1.2 cores that streaming all needs:

| Strategy | Viewers over budget, of about 1,560 |
|---|--:|
| Solver | 0 |
| Stream the most popular channels until the edge is full | 281 |

At first the fixed strategy also scored 0. Its penalty for a wrong form, 1 s, was below that for lateness, so it behaved as the solver does. It is now 8 s.
The simulation's costs are close to the model's by construction.

The controller first planned for 90% of a site's CPU. An edge node groups the frames of all channels from about 80%, so the controller would never have acted. It now plans for 66%,
where a node stops grouping. That gives up a fifth of the capacity for streaming. Reporting the load that a node would have without grouping could regain it.

`scarce-cpu.yaml` runs the choice on a cluster: 8 channels and 420 viewers at reduced payload, and an edge with 0.28 cores. One run each, on two cores of a shared machine:

| Strategy | p99 of the bidders, whose budget is 450 ms | p99 of the others | Edge cores |
|---|--:|--:|--:|
| Solver | 415 ms | 410 ms | 0.183 |
| Most popular first | 535 ms | 525 ms | 0.172 |
| All at the edge, where the node's own grouping settled at 37 ms | 380 ms | 380 ms | 0.189 |

The solver keeps the budget and beats the popularity rule, but it does not win. The node's grouping is finer than steps of 100 ms and may use 80% of the CPU, and at this mild scarcity it
keeps every budget too. The solver should win where uniform grouping has to exceed the tightest budgets. That case was not run.

The scenario was resized twice. With 550 viewers the run was invalid, under heavy steal time. With 220 and a budget of 500 ms it failed at 830 ms on the same busy machine, and once that was calm it passed at 320 ms with no scarcity and no move.
