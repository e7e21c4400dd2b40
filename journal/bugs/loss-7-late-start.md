# LOSS-7: a late Start took the show off air

**Found by** the history tester, a model. After a 5 s outbound partition the host was connected and got pongs, but no frame was saved again.

**Cause.** TCP delivered the Start of an abandoned connection after that of its successor. The origin made the abandoned connection the session's control lane, and ignored the other.

**Fix.** A node numbers a channel's connections before it sends their first Route. Of two control lanes of one session it keeps the later one and closes the other, so no host stays connected and ignored. A counter in Start was not chosen, because existing hosts would not send it.

**Cost.** A host that moves a session back to an older connection must connect again.

**Tests.** `TestLateStartOnAnAbandonedConnectionKeepsTheHost`, `TestOriginClosesTheConnectionThatASessionLeaves`.
