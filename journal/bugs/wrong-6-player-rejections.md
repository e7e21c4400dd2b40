# WRONG-6: players took one edge's rejection as final

The player tester, a model, found viewers of a healthy site that failed while another site was partitioned.

**Cause.** Any 401, and any 404 late in a join, ended the viewing, although a partitioned edge has a stale directory.

**Fix.** `Joiner.IsRejected` and `IsRejectionFinal` decide in both players, as docs/players.md describes.

The first version kept an edge's last answer for ever. The clients tester, a model, then found that a waiting viewer whose first edge had died was never rejected. Such an answer now counts for 10 s.

**Cost.** A bad token is reported only after each edge was tried, or after 10 s if the serving edge is lost.

**Tests.** The rejection tests in `client/viewer_recovery_test.go`, and `player/test/player.test.ts`.
