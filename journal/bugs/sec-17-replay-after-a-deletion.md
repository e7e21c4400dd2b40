# SEC-17: an edge that was cut off served a replay after its channel's deletion

**Found by** a model, by reading. It was a known issue.

**Causes.**
- A request that made a channel private waited for every edge, or for 6 s. A deletion waited only for the replicas.
- An edge without a current directory asks the replicas for the record. They gave it a channel that was being deleted as an ended, private one, whose tokens still opened its replays.

**Fix.** A deletion, and the 404 of a repeated one, wait as that other request does. An edge gets every record in one form, in which a channel that is being deleted is a tombstone.

**Cost.** A deletion takes 6 s more while any edge does not answer.

**Limit.** A cache outside the cluster can keep a file of a public channel for 5 s.

**Tests.** `TestDeletionOutlastsTheReplaysOfAnUnreachableEdge` and `TestEdgeThatAsksAReplicaTakesAChannelThatIsBeingDeletedForATombstone`.
