# An idle link pinged for ever after one late acknowledgement

**Found by** a count of datagrams by cause in a reduced run of `thousand-nodes`.

**How it showed.** Edges sent 116 acknowledgements a second to regional nodes from which they got no message. With 999 nodes the machine saturated.

**Cause.** An overdue acknowledgement starts a ping every 100 ms, which continued while any datagram was unacknowledged. On a round trip above about 80 ms, with the wait for an acknowledgement, the last ping always was. Such a link carried 20 datagrams a second, and never closed. A short overload turned most of a cluster's standby links into that state, which prolonged the overload.

**Fix.** Once the overdue datagram is acknowledged or lost, the last ping gets a timeout of its own.

**Cost.** None measured. The failure detector's limits are unchanged.

**Test.** `TestPingsEndAfterALateAcknowledgement`, which fails at 5237dcef.
