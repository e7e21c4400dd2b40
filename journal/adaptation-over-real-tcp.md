# Adaptation over real TCP

## Problem

[Edge adaptation](edge-adaptation.md) was tuned in the emulator's proxy mode. In packet mode, a scaled `mobile-viewers.yaml` had 62 to 69% of the feasible bitrate, 2.0 to 3.5% out of budget, and silences of 3.0 and 3.6 s, which break P4.

**Proxy mode is not fair.** It has no slow start, no pacing and no overflow, and its queue is one round trip. The same sessions had about 86% of the bitrate there and 73.5% over the kernel's TCP. That cannot be repaired without root, so the documents now give both, and say which to trust.

## Method

A test plays the scenario's push sessions against one edge over the kernel's TCP, with `TCP_INFO` traced at each write. The machine's host paused it for 5 s in 80, which moved the bitrate by ten points between runs. So I wrote a packet-level model of Linux's TCP and BBR for virtual time. It agrees with the kernel to about two points of bitrate and 60 ms of the first frame, and replaced the tests' ideal acknowledgements.

The rows are from the model, at 10% of the viewers unless they say otherwise. One point of bitrate and 0.15 points out of budget are noise. "Weak" is that cohort alone, at 40%.

## Changes, in order

| Finding | Change | Gain |
|---|---|---|
| BBR's PROBE_RTT stops every stream for 400 ms in each 10 s, audio included. After a slow period its pacing also fails every probe | Restart BBR every 5 s and for each probe, by selecting Reno and then BBR | Bitrate 65.0 to 74.4%, sessions over the switch limit 19 to 11%, at 15% of the viewers |
| A probe jumped to 2.5 times the bitrate, and overloaded a slow link for 400 ms before that showed | An exponential ramp whose result is the delivered rate, and a window whose round trip rises only 5 ms a second | Out of budget 1.64 to 0.84% |
| Slow start made a join measure 1.5 Mbit/s on a link of 7 | The player times the session response, padded to TCP's initial window | Sessions over the switch limit 11.3 to 2.2%, bitrate 77.6 to 81.0%. In proxy mode the first frame went from about 640 to 538 ms |
| BBR never leaves its startup on such a stream, so each part is a burst that overflows the link | `SO_MAX_PACING_RATE` from the capacity | Weak: 7.4 to 4.4% out of budget. All: 1.02 to 0.65% |
| The same queue stood near 200 ms | 60 ms in place of 100 | Weak: 4.4 to 4.0% |
| The player's takeover opened unpaced connections, which starved its own audio for up to 19 s | The session states the edge's round trip. If that matches the viewer's, a collapse only replaces the response. New responses are paced | Weak: the longest silence of six runs went from 4.8 to 1.6 s |
| Slow start then caused false steps down in joins, which the pacing made permanent | The first four round trips are only a lower bound, and pacing needs a queue in the round trip | Bitrate 80.6 to 82.9% |
| After a collapse, lost packets hide the trickle that the player waited for | It judges a slow transfer again on its timer, from 200 ms of lag and not 350 | From 20 Mbit/s to 150 kbit/s at 40 ms: median silence 672 to 341 ms |
| Padding filled the window, so video waited during each probe | The window follows the probe | 0.60 to 0.50% out of budget, which is within the noise. It fixed a step up that was undone at once |
| About one weak session in 2,000 still had a silence of 3 to 5 s. Each traced one was in the player's own ladder, after an outage or a lost packet of the session | One overload does not end the delegation, and later responses correct the viewer's round trip | The longest silence in 14 runs of 460 weak sessions was 1.4 s |

Over the kernel's TCP, before and after: bitrate 73.5 and 80.4%, out of budget 1.42 and 0.43%, sessions over the switch limit 12.6 and 2.3%, longest silence 2.2 and 0.4 s. Those are single runs, at 8 and 6% of the viewers.

## Rejected

| Option | Result |
|---|---|
| No video while the oldest bytes are 100 ms overdue | With a later step down, 2.78% out of budget against 1.89% |
| A collapse at a fifth of the bitrate, not a tenth | A fall to half counted as one, and cost 3 to 5 s of video |
| 12 s of credit a switch | About 2 points of bitrate, but an oscillating link would exceed four switches a minute |
| A probe every 2 s | About 1 point, for more padding. It is every 3 s |

## What remains

- **The first frame is 540 to 570 ms, not 480.** Three round trips take 225 ms, the session's burst 40 ms, and the first part about 175 ms at the headroom that 80% of the bitrate allows. A third of the joins need more than one part, because their keyframe is too old to play. Starting on the lowest rendition reaches 490 ms, and misses the bitrate.
- **A collapse still silences 340 ms or more.** Detection, the link's queue and two round trips exceed the buffer. A connection for audio alone had none in proxy mode, but with 1,380 ms of delay, and a real queue drops its packets too.

## Wrong guesses

- I expected random loss to be the trouble. Most losses on slow links were overflows that the edge caused itself.
- The first pacing limit applied whenever the capacity was known. An estimate that the limit itself has caused then rises by only 15% in 500 ms.
