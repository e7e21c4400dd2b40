# The browser publisher

**Problem.** A seller with only a browser could publish by WHIP, which has no acknowledgements and no failover. The seller's page had to get a native host's guarantees, and Chromium on Linux encodes no AAC.

**Decision.** The page speaks the native protocol over two WebSockets, and encodes AAC itself.

## Where AAC is encoded

A frame has one content, whoever stores it. After a failover the host resends its unacknowledged frames, and both origins' copies may be saved.

| Option | Same bytes at two origins | Added delay | Cost | Other |
|---|---|---|---|---|
| Opus on the wire, one ffmpeg for each show at the origin | No. Two encodings of the same 12 s of noise that start at different frames had 0 of 200 frames in common, with 2, 10 or 100 frames of pre-roll | 41 ms, and Opus's own 26.5 ms | 0.03 cores and 51 MiB a show, and 77 to 96 ms to start at each failover | 960-sample packets do not map to 1,024-sample frames, so an acknowledgement covers parts of packets |
| Opus, converted in independent ranges of 200 ms with 100 ms of pre-roll | Only with the same ffmpeg build on every node, which an upgrade breaks | 200 ms for the range, and 94 ms for its process | 99 ms of CPU a range, or 0.5 cores a show | Frames could not stream |
| Opus sent to a node, which returns AAC for the page to publish | Yes | A round trip, and the first option's | The first option's, and audio twice on the uplink | Not built. No audio is encoded during an outage |
| WebCodecs' AAC where it exists, and one of the above elsewhere | Yes | Not measured | None on most devices | Not built. Its priming is not reported, and it could not be tested here |
| **FFmpeg's AAC encoder as WebAssembly in the page** | Yes: the page keeps the bytes | 43 ms of look-ahead | At most 0.1 cores in the page (1.0 s for 10 s in Node.js, with its start), 321 kB compressed, 0.1 s to start. Nothing on the nodes | One generation of loss instead of two. LGPL code in a separate file |

The timeline and the replication needed no change, and the nodes need no ffmpeg. The encoder reports each frame's first sample, so the priming is dropped by its position and not by a constant.

## Alignment

Audio blocks are the media clock. The device's drift is a slow change of the capture offset, and time that it skips becomes whole frames of silence. Pictures are mapped to that clock by their least delay in 2 s.

| Microphone read by | Sound after picture at the viewer: start, and after 10 minutes | Delay p50, p99 |
|---|---|---|
| An AudioWorklet | 34 ms, 94 ms | 298 ms, 531 ms |
| `MediaStreamTrackProcessor`, with resampling in the page | −9 ms, −15 ms | 306 ms, 824 ms |

Each is one run. The worklet was chosen first because every browser has it, and it passed every short test with 12 to 18 ms. The likely cause of its growth is the buffer between the track and the AudioContext, which has no timestamps. Eight stalls of 80 ms in a run of 30 s did not reproduce it, but [stalls of the context itself](bugs/wrong-38-remaining-misalignments.md) later did. The worklet remains for browsers without the processor.

Both runs miss the p99 target of 500 ms, which runs of 8 s meet with 300 to 344 ms. Other jobs shared the machine, and the second run showed 17,552 of 18,000 pictures. The cause of the late pictures was not isolated.

A third run had eight cores to itself, 2.7% of whose time the host withheld, and `TMPDIR=/dev/shm`. It met the target: p50 289 ms, p99 301 ms and at most 303 ms, with 17,805 pictures, no underrun, and sound 19 ms early at the end. The cores, the disk and the code all differed from the second run, so it does not show which of them caused the miss.

## What failed in Chromium

| Symptom | Cause | Change |
|---|---|---|
| After a rotation, viewers had audio only for the remaining 30 s | A `VideoEncoder` that is configured with a new size returns a configuration with both SPSs, the old one first | Each format gets a new encoder |
| Choosing the second fake camera ended the show | The encoder refused its pictures | After one failure the pictures are redrawn on a canvas. After a second, the show continues with audio and the page says so |
| Set to 204 kbit/s, the encoder produced about 490. Set to 1,840 some seconds later, it still produced 480 | At 720p it was at its coarsest quantizer, skips no pictures, and seems to repay the excess afterwards | See [the target bitrate](target-bitrate.md) |

## One logic in two languages

The sender, the backlog, the window, the clock and the takeover rules exist in Go and in TypeScript. Compiling the Go client to WebAssembly was not tried: it needs goroutines and TLS sockets. The Go tests record seeded scripts with every outcome, and the TypeScript tests replay them and compare the bytes. The port passed them at the first run, and two changed constants each made them fail. Routing has I/O in both, so it has a mock cluster instead.

The page differs in three ways, all from the browser's rules for WebSockets as we understand them: its lanes connect one after the other, it cannot overlap connection attempts, and it retries every 500 ms instead of 200, because many failures delay all of a page's later sockets.

## Viewers and bids

Pushing events on the control lane would have cost no request, but a busy auction has 390 kbit/s of them, ahead of the pongs and the acknowledgements. A long poll returns only the newest 20. The viewer count comes from one query of the controllers every 2 s for all of a node's sellers.

## Not tried

Phones, Safari, Firefox, hardware encoders, real cameras and microphones, and a second rendition from the page.
