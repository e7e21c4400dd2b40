# SRT and WHIP

**Problem.** A seller with only a phone or a browser could not publish, and RTMP has no recovery of its own on a lossy uplink.

**Decision.** Each protocol implements `source.Connection`, and the gateway repairs and times all of them with the code that RTMP uses.

## SRT

| Question | Options | Result |
|---|---|---|
| Latency | 120 ms, the default; 300 ms | ffmpeg at 2.5 Mbit/s for 8 s with 5% loss each way, three streams for each round trip of 20, 40 and 80 ms. At 120 ms all 9 recordings lacked frames, even at 20 ms. At 300 ms none did. A caller can only raise the value, so hosts on a clean link pay 180 ms |
| The last frames | As the library is; a fork; a socket filter | From its source: gosrt empties its receive buffer on a Shutdown packet, and the sender exits once its datagrams are acknowledged, which is one latency before their delivery. A fork needs a `replace` directive. A four-instruction socket filter drops Shutdown, and the connection ends by its idle timeout 5 s later |
| Demultiplexer | go-astits whole; its tables only | From its source: it has no size limit on a PES, drops one silently after a loss, and loses a PES without a length if a PES of one packet follows, which is a keyframe of a static picture. PES assembly is 130 lines here |
| End of a video PES | The next PES; stuffing in the last packet | Stuffing would save one frame of delay, but the standard allows it in any packet. Not used. 500 ms without input also ends it |

Wrong guess: only video tracks need declaring before the first frame. ffmpeg's first audio packet arrives 340 ms after the video, and the added track was a discontinuity in 2 of 2 cases. The queue now waits for every track's configuration, for at most 1 s.

The loss of the very last datagram is undetectable: a receiver reports only gaps, and libsrt does not retransmit blindly to a peer that sends periodic reports. The test's loss therefore ends 1 s before its clip.

## WHIP

| Question | Choice | Reason |
|---|---|---|
| Alignment | Arrival first, then sender reports, with video moving by at most 10% of its progress | Chromium's first audio report takes 2.5 s, so waiting misses the 2 s to go on air. Audio keeps its timestamps because its samples must be contiguous |
| Opus to AAC | One ffmpeg process, fed Ogg without gaps, writing ADTS | Each AAC frame's time then follows from a count of samples, so no container's rounding enters. With the encoder's priming (1,024 samples) and the look-ahead of libopus (312) subtracted, five beeps are within 1 ms through a loss and a pause |
| Jitter buffer | 50 lines here | It releases a picture at its marker, and tells a loss from padding |
| Keyframes | A request after 2.1 s without one | Browsers send none by themselves. A request forces one on every simulcast layer |

Chromium with a canvas and an oscillator, one run each of 12 s:

| | On air | Picture after sound, median |
|---|--:|--:|
| One layer | 535 ms | 5 ms |
| Two layers | 537 ms | 7 ms |
| One layer, 5% loss each way, no delay | 1,202 ms | 16 ms; the last two flashes were 39 and 63 ms late |
| Two layers, the same loss | 723 ms | 2 ms |

One run of 10 minutes with one layer ended at 7 ms.

Waiting for the audio track's configuration raised the time to go on air from 370 ms. In a network namespace with only loopback, Chromium did not connect until the page had the microphone's permission.

The two libraries, with smaller changes beside them, raised the binary from 36 to 45 MB, and the resident memory of `livedge --version` from 18.7 to 21.2 MB.

The media tester, a model, detached the microphone for 5 s, and the picture then ran up to 1.6 s ahead. Wrong guess: that RTP timestamps always advance with time. Chromium's audio timestamps stop. The gateway moved the audio forward by the pause, and the next sender report moved the video back by it too. The pause now moves the audio before the gateway sees it.

## Not done

Layers that stop or change size, and ICE over TCP. A capped uplink is measured [with the target bitrate](target-bitrate.md).
