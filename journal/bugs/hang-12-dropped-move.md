# HANG-12: players dropped a move on a new stream

The edge tester, a model, found a drain behind a load balancer that never finished.

**Cause.** An edge sends one move in a response, and both players ignored a move to the same URL on a stream under 500 ms old.

**Fix.** The move is deferred until the stream is 500 ms old.

**Cost.** None known.

**Tests.** `TestViewerDefersAMoveOnANewStream`. The browser's change has no test.
