# An encoder replaced the live host and was then refused

**Cause.** A Start replaces the channel's host, and `client.Publisher` sent it as soon as it had an origin. The gateway also disconnected the stream's previous encoder before it had seen any media.

| Source | Before |
|---|---|
| RTMP | Replaced the host at its request |
| SRT | Another codec was refused at the program map, in time. An unsupported AAC format, such as 8 kHz, was refused after the first packet had replaced the host |
| WHIP | Its offer was checked in time. It shares SRT's path for what follows |
| `client.Publisher` | Replaced the host, and was refused at its first Config |

**Fix.** `client.Publisher` connects, checks its key and finds the origin as before, but sends its first Start with its first frame, after the origin's own check of the configurations. The gateway runs the stream against a queue until it has a usable frame, and only then takes the lease of a connected encoder. RTMP declares no codecs, and MP3 has no sequence header, so it also waits for both kinds of track, or for 250 ms of one.

| Option | Why not |
|---|---|
| The origin defers the replacement until a valid Config | It would cover every native client. But video data can precede the Config on the other lane, and a client may wait for Resume before it sends any |
| Start the RTMP encoder's publisher after its first frame, as for SRT | Beside the encoder only the cluster knows the key, and an encoder shows that refusal only before it is accepted |
| Refuse by `onMetaData` | It is optional, and a relay can pass on that of its input |

**Cost.** The first frames of an RTMP stream with one track wait for up to 250 ms.

**Limit.** An RTMP track with another codec that starts over 250 ms after the other track is refused after the replacement. So is any native client that sends its Start before an invalid Config, which the browser package's `FramePublisher` can do with a caller's own encoder.

**Tests.** `TestRefusedRTMPEncoderReplacesNoHost`, `TestRefusedSourceReplacesNoHost` and `TestPublisherWithARefusedConfigurationSendsNoStart` all failed first.
