# WRONG-10: no webhook reports the loss of a quorum

**Found by** a tester, a model. The cluster fixer, a model, repeated it with two replicas out for 23 s. Nothing is posted in that time. `channel.reconnecting` follows afterwards if they restarted or one was the origin, and never if both followers were only paused.

**Cause.** A show's state is a function of its saved entries. The origin goes on cutting the host's media, so the entries that are saved later show no outage.

**No fix.** The remaining replica receives the same messages if it is cut off alone while the other two continue the show. A notification would then be false, and could take the `part_index` of another change. `GET /v1/channels/{id}/show` answers 503 for the same reason.

**Test.** Expected to fail: `TestShowWithoutAQuorumIsReportedAsReconnecting`.
