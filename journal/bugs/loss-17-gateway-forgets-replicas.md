# LOSS-17: the gateway forgot the replicas when its encoder reconnected

**Found by** a tester, a model. After the only `--url` node had died, an encoder that reconnected lost every frame, although the cluster was healthy.

**Cause.** Each RTMP connection had a new publisher, which knew only `--url`.

**Fix.** The gateway remembers up to eight replicas that its publishers have learned, for any channel, and tries them after `--url`. A gateway that has never reached a node still depends on `--url`.

**Test.** `TestGatewayReachesTheReplicasAfterItsOnlyURLIsLost`.
