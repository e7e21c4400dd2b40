# LOSS-30: a fifth rendition cost a keyframe interval of another

**Found by** the fixer of [late renditions](loss-late-rendition-between-keyframes.md), a model, as the limit of that fix.

**Cause.** While five sources send, every track must carry a different one. A source can enter a track only at its own keyframe, so a lossless change is a cycle of sources whose keyframes coincide. The router exchanged tracks without one, and the displaced source had no track until its keyframe.

**Wrong guess.** The earlier entry called this impossible. Its argument covers only the time in which all five send. Before the fifth starts, one track is empty, and a host can still fill it, because late frames are recorded at their own times.

**Fix.** The router keeps each source's current keyframe interval. A fifth source takes its track at its first keyframe. The displaced source is recorded on the empty track from its earlier keyframe on. The four older sources then form the cycle, and their keyframes usually coincide. No source is ever displaced without a track. The other sources also wait for a new one from its first packet on: its first picture is complete only with its second, and by then they had passed it.

| Option | Why not |
|---|---|
| Keep the tracks, and rank them in playlists and the ladder | Not built. A track's number is its rank in links, shedding, credit, placement, the push protocol and both players, and nodes and players of earlier releases would shed and step in the wrong order |
| Always record the fifth source only | No viewer gets it, even if it is the best one. This is now the fallback |
| Replay the displaced interval on its new track, 100 µs apart | Recordings would repeat pictures at wrong times |
| A sixth track for recordings | Track sets are one byte in entries and subscriptions |

**Measured** with the router's seeded tests, in virtual time. With one to four renditions that start together between the others' keyframes, 3,000 of 3,000 shows have every picture at its time, and the ranks are right within two intervals. With four that start within 5 s, each with its own phase and a lag of up to 400 ms, none of 300 loses a picture. Only 61 end with five ranked renditions, 165 with their live ones in order, and 21 have delayed pictures.

**Cost.**

- Where no cycle exists, order now yields to completeness (LIVE-13). A fifth source that lags is only recorded, and one that starts during another's handover can stay at a wrong rank. Five that change their sizes keep their tracks until keyframes coincide.
- A fifth source that lags and finds every track used at its time gets its first pictures late, by at most its lag (WRONG-38). They were lost before.
- A track can have two pictures 100 µs apart at the change of its source.
- The gateway holds one keyframe interval of each rendition, up to 16 MiB or 30 s: 0.6 MB for 2 s of 2.5 Mbit/s.

**Tests.** `TestFifthRenditionBetweenKeyframesLosesNoPicture` was the expected failure. `TestLateRenditionsTakeTheirRanksAndLoseNoPicture` allowed five renditions to lose 100 pictures each, and now none. It no longer requires their order unless keyframes coincide. `TestFifthRenditionThatStartsBetweenKeyframesIsRecordedWhole` has ffmpeg over SRT. `TestFifthRenditionThatLagsBetweenKeyframesBecomesLive` and `TestFifthRenditionThatStartsDuringAHandoverKeepsItsTimes` are expected failures.
