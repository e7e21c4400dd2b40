# HANG-20: an RTMP encoder stayed connected while nothing was saved

**Found by** the operator tester, a model. A node that could [not verify the replicas](loss-rtmp-relay-certificates.md) accepted ffmpeg's stream, saved none of it and logged no warning.

**Cause.** The node's publisher retries without end, and nothing read its errors while the encoder was connected.

**Fix.** After 5 s without a save, the node or gateway logs a warning with the latest connection error. A node refuses the encoder once it has no origin and its backlog overflows, after five minutes or 160 MiB. A local gateway does not, because its encoder has no other address.

**Rejected.** An earlier refusal would lose media. The backlog is recorded if a partition ends in time, and ffmpeg does not reconnect.

**Cost.** After a longer partition, such an encoder must be restarted.

**Tests.** `TestEncoderWhoseFramesAreNotSavedIsLoggedWithTheCause`, `TestOnlyANodeRefusesAnEncoderWhoseBacklogExpires`.
