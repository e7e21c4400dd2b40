# Keeping audio behind a proxy

The plan was to give audio its own response wherever the edge does not see the link. That was necessary, and far from enough.

## Which path is the viewer's own

| Evidence | Result |
|---|---|
| Round trips alone | They cannot tell loopback from a local proxy, so every viewer of the emulator's proxy mode would have two responses. The smoothed round trip also includes delayed acknowledgements, so the edge now reports the lowest |
| The peer's address | It would reveal the proxy's internal address |
| The peer's port | Chosen for the Go viewer, beside the round trips. A browser cannot read its port |
| A proxy's headers | Chosen at the edge. They cover a proxy near the viewer, and earlier players |

The emulator's last mile passes the socket's address on, and makes the edge feel its queue. An egress cap adds a buffer that the edge does not feel, so it now has an address of its own, as a load balancer would. The buffer remains.

## Separate responses were not enough

`TestAudioContinuesBehindAProxy` plays the Go viewer over the model of TCP, behind buffers of 64 KiB to 4 MiB, on links that change between 160 kbit/s and 8 Mbit/s. The table has the sessions with 2 s of silence or with audio over 2 s old.

| Version | Push | LL-HLS | Longest silence |
|---|--:|--:|--:|
| Separate responses | 47 of 100 | 31 of 100 | 10.4 s |
| `PathMonitor`, and no measurement by single packets | 5 of 100 | 7 of 100 | 3.4 s |
| Video also closes on a silent path, and audio is requested anew | 1 of 200 | 10 of 200 | 4.0 s |
| A silence restarts the measurement of LL-HLS, since a stalled origin had counted as congestion | 0 of 200 | 15 of 200 | 4.0 s |
| LL-HLS pipelines few requests on a slow link | 0 of 200 | 0 of 200 | 1.6 s |

The traces showed three things. Chunks of one packet arrive at once over any link, so the estimate rose to 56 Mbit/s on 400 kbit/s, and the ladder chose the top rendition. Up to three hedges and a replacement shared 160 kbit/s. And the responses to a pipelined backlog overflowed a queue of 4 kB, so that 175 kbit/s delivered 70.

The sessions of `mobile-viewers.yaml`, at 10%, behind a buffer of 1 MiB, one run each:

| Version | Delay p50 | Out of budget | Bitrate share | Longest silence |
|---|--:|--:|--:|--:|
| One response, which the edge adapts | 1,212 ms | 36.4% | 70.9% | 20.2 s |
| Separate responses | 972 ms | 3.8% | 66.2% | 17.8 s |
| With `PathMonitor` after the start of playback | 977 ms | 5.2% | 68.2% | 3.4 s |
| With it during the join too | 972 ms | 5.6% | 66.6% | 1.0 s |

So the monitor trades video for audio, and behind a proxy these sessions still miss the targets for the budget and the bitrate. Without a proxy they keep their figures: 531 ms, 0.62% and 82.7%, against 531 ms, 0.55% and 82.3%.

## The browser

| Finding | Change |
|---|---|
| Without WebSockets, each retry stayed in the proxy's HTTP/2 connection, and the silence lasted as long as the slow link | After a cancellation, one `HEAD` request at a time waits for the end of the queue |
| After the change to the page's second connection, a stale estimate opened video there | That change counts as congestion |
| The first version of the fallback from WebSocket took a handshake at a round trip of 400 ms for a stuck one. Probes then used HTTP/2, with 6.5 s of silence | A handshake is judged in proportion to an ordinary request, and a probe's not at all |
| At that round trip, chunks and whole parts of audio overlapped on 150 kbit/s, with up to 3.7 s of silence | Over HTTP/2 the old response closes with the new request. The longest of 20 runs was 1.3 s |

Keeping video on the page's second connection from the start was rejected: that connection is the only way out when the first dies silently.
