# HANG-5: a node that received no datagram was never silent

Found by the links tester, a model. A firewall passed TCP and dropped one regional node's inbound UDP. The node was never replaced, and the next site loss stopped the show.

**Cause.** The node heard nothing and dialed again every 1.5 s. Each connection restarted its peers' 2 s wait for an acknowledgement, and its pings kept it alive.

**Fix.** A connection with the same process continues the wait of the previous one, until an acknowledgement arrives.

**Cost.** After a partition that ends with a new connection, a peer is alive at the first acknowledgement, up to half a round trip later than before.

**Test.** `TestPeerThatReceivesNothingIsSilentAcrossConnections`.
