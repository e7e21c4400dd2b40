# The target bitrate

**Problem.** An uplink that fell below a host's bitrate removed its video for as long as it lasted. The protocol had a message for a target, and no origin sent it.

**Decision.** The origin measures the time from each video frame's header to its data. Headers travel at once on the control lane, so that time is the host's queue, and needs no baseline. One-way delay from the capture time was rejected without a trial: it also rises with a slower encoder, a longer route or a step of the clock.

The target has no relation to the host's current rate while there is no queue. A limit of 1.5 times that rate, as in WebRTC, would lower the encoder's setting during a still picture.

## Method

Chromium publishes up to 2 Mbit/s through an uplink of 2.5 Mbit/s with an 80 ms round trip and 2% loss each way, and another Chromium watches. The uplink falls to 0.6 Mbit/s for 8 s, or 20 s where marked. "Model" is the emulator's model of TCP, and "kernel" is packet mode. The queue is 200 ms unless stated. Each row is one run on four shared cores. Times are in ms.

| Version | TCP | Longest silence | Longest freeze | Bitrate back after |
|---|---|--:|--:|--:|
| 1. The encoder follows the target, and pictures are skipped while unsent video is 200 ms old | Model | 0 | 4,250 | 11,195 |
| 2. Also half the picture's sides below 0.74 Mbit/s, and skipping while the output is ahead of the target | Model, 20 s | 73 | 1,033 | 7,567 |
| 3. Also 600 ms of queue instead of 400 before a decrease, to at least 70% of the recent rate instead of 50% | Model | 0 | 2,800 | 3,125 |
| 3 | Kernel | 731 | 1,783 | 7,061 |
| 3 | Kernel, 2 s queue | 308 | 3,283 | 3,040 |
| 4. Also video in the network counts as waiting, by a ping every 80 ms | Kernel | 514 | 4,617 | 6,090 |
| 4 | Kernel, 2 s queue | 1,048 | 3,033 | 9,108 |
| 5, shipped. The wait runs until the origin counts as missing, pictures are skipped from 150 ms, and each 400 ms of it halves the bitrate | Model, 20 s | 0 | 2,717 | 8,694 |
| 5 | Model | 0 | 2,967 | 5,076 |
| 5 | Kernel, 20 s | 177 | 483 | 6,670 |
| 5 | Kernel, 20 s | 415 | 2,200 | 5,143 |
| 6. Also no further video while the oldest in flight is overdue | Kernel, 20 s | 0 | 2,967 | 5,117 |
| WHIP, with Chromium's own congestion control | None, 20 s | 35 | 2,917 | 18,169 |

The bitrate is back when 2 s of output reach 80% of what it was before. Version 1's row has the time until the encoder's setting was back instead, and the model's rows of versions 2 and 3 that until both held. Four further runs of versions 5 and 6 fell into a load of 60 on 32 cores, with silences of 447 to 2,911 ms, and rank nothing. Version 6 was dropped because one usable run cannot justify a rule. Single runs do not separate versions 2 to 5 in the model either. Version 5 was not run with the 2 s queue, or with CUBIC, which phones use.

## What went wrong

- **The encoder did not follow.** In version 1 it produced 450 to 500 kbit/s whatever its setting, from 130 to 1,800. The origin saw no queue and raised the target to 2.6 Mbit/s on a 0.6 Mbit/s link.
- **The window's own pause looked like a slow link.** After a lost packet the host drains its window for 300 to 500 ms. With 400 ms periods that cut the target to 784 kbit/s on the 2.5 Mbit/s link, and to 227 on the 0.6.
- **The model of TCP hid the silences.** In it, senders take turns at a full queue. The kernel's TCP overfills the queue, and audio's packets are dropped with the video's.
- **Version 4 gained nothing by itself.** It counted the wait only up to the origin's last answer, so that an outage would skip no picture. In a collapse the answers stall too.

## Left open

The page uses about half of a 0.6 Mbit/s uplink, against WHIP's 60%, and its probes can cost viewers the picture again. A queue in the network delays headers and data alike, so the origin sees it only once the host's window has closed. At the start of an outage, up to 0.6 s of pictures are skipped, because it looks like a queue until the origin counts as missing.
