# WRONG-10: no webhook reports the loss of a quorum

**Found by** a tester, a model. The cluster fixer, a model, repeated it with two replicas out for 23 s. Nothing is posted in that time. `channel.reconnecting` follows afterwards if they restarted or one was the origin, and never if both followers were only paused.

**Cause.** A show's state is a function of its saved entries. The origin goes on cutting the host's media, so the entries that are saved later show no outage.

**No replica can report it.** The remaining one receives the same messages if it is cut off alone while the other two continue the show. A notification would then be false, and could take the `part_index` of another change. `GET /v1/channels/{id}/show` answers 503 for the same reason.

**Fix.** Each registry member asks every regional node once a second for the shows that it leads, or that have no origin. If a show's log has not grown for 5 s, and no majority of its replicas says that it needs no origin, the leader posts `channel.unavailable`. Afterwards the same member posts the state, unless the replicas have a later change. It keeps that duty on disk. In one run each, with two followers paused and with all three replicas killed, the webhook came after 6.0 s and 8.7 s.

| Option, rejected by reasoning | Why not |
|---|---|
| Post whenever `GET /show` fails at the leader | One cut link to the origin would report a show that goes on. Any replica's growing log now refutes that |
| Take the live channels from the controllers | They have no `part_index`, and can be down with the same sites |
| Put the notification into the replicas' outbox | It has one notification for each index, and earlier releases would take the new type for a show's state |
| Only the leader watches | A leader that is lost with all three replicas would leave nobody who knows that the show was live |

**A mistake in the first version.** The leader decided alone, and only it knew of the outage. The control tester, a model, cut it off from the regional nodes, and 5 of 5 healthy shows were reported. After the loss of that leader they stayed `unavailable`. An outage now needs a majority of the members, and none that sees the show available. The leader tells them before it posts, and they take over the follow-up if it is silent for 5 s.

**Cost.** With a webhook set, one call a second from each member to each regional node, with about 100 bytes for each show.

**Limits.** It needs a registry quorum. Without one, the running nodes may be the minority of a partition.

**Tests.** `availability_test.go` and `test/show_state_test.go`.
