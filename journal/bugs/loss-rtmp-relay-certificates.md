# RTMP through a node that is no replica was discarded

**Found by** the operator tester, a model. It happened with a public certificate that names only the service, and after a rotation of the authority while the encoder stayed connected.

**Cause.** The relaying node checked a replica's public certificate against the host of its `publish_url`, with the authorities from the time at which the encoder connected.

**Fix.** It asks for the node's own certificate with a reserved server name, and verifies it against the current authorities in each handshake. The public certificate of an earlier release is still accepted if it names a publish host.

**Cost.** A proxy in front of a `publish_url` must not route by server name.

**Test.** `TestEncoderIsRelayedToReplicasWithAPublicCertificate` and `TestRelayFollowsARotationOfTheAuthority`.
