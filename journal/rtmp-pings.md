# Telling a backlog from a pause by RTMP pings

## Problem

RTMP has no capture times. When every track is suddenly 8 s late, either the uplink holds a queue or the encoder paused. [Three rounds of rules](bugs/wrong-7-packet-pacing.md) about the delay's trend and the packets' pacing left WRONG-7 open as having no possible fix, because both causes can deliver the same bytes at the same instants. A design review, by a model, noted that this holds only for a server that sends nothing.

## Decision

The gateway sends a Ping Request. Its response waits behind the media, so the round trip has the uplink's share of the delay, and the rest is the encoder's. That rest is a pause if it is not falling and under 32 KiB are queued. With more, the socket may block the encoder, which then has a backlog of its own, and a ping can only confirm or veto the earlier rules. Those rules alone serve an encoder that does not answer.

ffmpeg 5.1 at 560 kbit/s, on real processes, one run each:

| From 6 s on | 65ef63e | With pings |
|---|---|---|
| A proxy delays the stream by 8 s | Served as live from 17 s, with a stated cut delay of 0.1 s | Holds until the run ends at 33 s |
| The same with audio alone | The same | The same |
| The uplink carries 384 kbit/s | The stated delay falls from 2.3 to 0.6 s at 15 s, and ends 2.4 s too low | It rises steadily to 9.1 s |
| The encoder pauses for 8 s | Live 2.4 s after the pause | 2.1 s |

## What failed

Neither of these was run; both follow from how the encoders and TCP work.

- **A ping every 200 ms without waiting.** ffmpeg reads one message for every ten that it writes, so at a low frame rate pings would queue there and every round trip would grow. One is outstanding at most.
- **A ping after each response.** This was the first version. A socket that is closed with unread input, or gets some afterwards, resets its connection and discards what it has not sent. An encoder that ends behind a backlog would always lose its last seconds. There are now two pings at the start, and later ones only after a step of the delay, or before the earlier rules move the clock.

## What remains

- An encoder that ends just as such a ping is sent loses its unsent media, so a connection that is never idle [now gets none](bugs/loss-44-source-protocols.md).
- Encoders that do not answer keep the ambiguity. OBS was not tested with pings.
- HANG-13 is about one track, and a ping says nothing about where inside the encoder a track waits. `TestStalledTrackThatCatchesUpLaterKeepsItsTimestamps` stays an expected failure.

The last two are in the [fault model](../docs/guarantees.md#estimated-capture-times).

**Tests.** `TestPauseAndStallAreDistinguishedOnAnUplinkWithoutSpareCapacity` was the expected failure, and its encoder now answers. Also `TestSteadyBacklogBehindAProxyKeepsItsCaptureTimes`, `TestBacklogThatGrowsOrDrainsGetsNoPing` and `TestPauseIsFollowedWheneverTheEncoderStopsAnswering`.
