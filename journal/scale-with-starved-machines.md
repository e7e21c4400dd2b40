# Runs on separate machines after the work on CPU time and starved machines

## Questions

One machine cannot give each node its own hypervisor steal, and holds about 4,000 streaming viewers.

1. **What does `sobel-tenth.yaml` show with the overload and failover fixes of 0.6.0, before the speed work?** It runs as [run S](scale-with-streaming.md#runs-n-to-s) did: 75 edge machines, 200 s, streaming. Its content violations now keep the viewer's history, and its profiles and steal are the input for the work on starved machines.
2. **Does a starved regional machine still cause gaps at every site after that work?** The same scenario again.
3. **Is `sobel-reduced.yaml` valid, and without violations apart from those of viewers on a starved machine?** It takes 256 machines, and whole parts as before.

## The runs

Each lasted 200 s and got other machines, so **no gain is isolated**. All were valid, lost no frame and had no violation about content. For U, four machines with hosts that had over 5% steal in a probe of 5 s changed places with a better machine of their region.

| Run | Commit | Viewers | Steal on edge and regional machines | Out of budget | Violations | Regional cores |
|---|---|---|--:|--:|--:|--:|
| [S](scale-with-streaming.md#runs-n-to-s) | `0c59f176` | 150,000 streaming | 6%, not recorded | 0.76% | 71,504 | 38 |
| T | `d3450a97` | The same | 13 to 17%, 13 to 18% | 1.23% | 125,943 | 35 |
| U | `fc5e21cd` | The same | 11 to 17%, 15 to 22% | 0.53% | 28,371 | 29 |
| V | `ba6ce61d` | 1.5 million whole parts | 4%, 5% | 0.86% | 1,032,548 | 28 |

[Where the time goes](where-the-time-goes.md) has run V.

| Found | Evidence | Change |
|---|---|---|
| An edge whose network path starves looks healthy (T) | One machine with 59% steal had 83,817 violations. Its lag was 7 ms and its load 0.2, while its links' mean delay reached 1.1 s. It admitted 10 to 70 joins a second | [The verdict](starved-machines.md) uses steal time and the round trip within the site |
| A starved origin keeps its channels, and then sheds and moves at once (T) | At 55% steal it kept 192 for 45 s. Moving 110 in a second came with 5,800 gaps on 72 machines | It announces the handover and paces it |
| Two seconds without steal release a machine (U) | A regional node took back 317 streams and was starved again: 4,900 gaps. It later took over 60 origins from another starved node: 4,100 gaps on 75 machines | The score falls over 5 s, and a relapse holds for 10 to 60 s. **Not run on separate machines with a starved regional node** |
| Audio that barely fits a shared cap does not recover (T, U) | In T a relay got the 4,800 entries a second that it needed until 8 s into the cap, and 2,500 to 3,000 from then on, with the cap full. In U, Rio's content was up to 20 s old. V, with three relays, had no silence over 0.8 s there | None: LIVE-30. [A simulation](idle-cost.md#audio-that-barely-fits-a-shared-cap) shows a milder case |
| A flash crowd saturates a machine's tunnel (U) | One machine had 11,055 violations while its viewers were on other machines | None |

## Wrong guesses

- **In U, about 50 channels had no origin for 2 s.** They had moved to a node that only looked healthy, and from there to a third.
- **Audio expires after 5 s in a capped link's queue.** Distribution's limit is 2 s.
- **A probe keeps the hosts off starved machines.** In V no machine with hosts had over 5% steal in the probe, and one lost 55 to 70% of its time for 30 s.
