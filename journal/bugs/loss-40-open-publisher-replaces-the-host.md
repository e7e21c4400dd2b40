# LOSS-40: opening the browser's publisher replaced the live host

**Found by** the sources tester, a model. `FramePublisher.open` and `close`, without a frame, cost an RTMP host over 530 of its 600 pictures. A failure of the audio encoder, or Cancel on the seller's page, did the same.

**Cause.** The router sent its first Start as soon as it had an origin. [The earlier fix](refused-encoder-replaces-the-host.md) had changed only the Go client.

**Fix.** As in Go, the first frame requests the Start, and so does a finish that ends the show.

**Tests.** "a publisher replaces no host before its first frame" and "finish(false) without a frame replaces no host", in `publisher/test/frame-publisher.test.ts`. Both failed first.

[A replaced host's backlog](loss-40-backlog-of-a-replaced-host.md) was the other part of this bug.
