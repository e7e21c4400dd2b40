# A cut-off node accepted a replaced stream key

**Found by** a reviewer, a model. The seller's status route answered 200.

**Cause.** A node asked others only before it refused a key. That suffices for a native host, whose Start the origin checks again, but no origin checks the status route. RTMP, SRT and WHIP likewise told an encoder that it was accepted, although nothing would have been saved.

**Fix.** For those four, a majority of the channel's replicas or the registry must confirm the record. Otherwise the node answers that it cannot tell. The API's routes that give access already did this.

**Cost.** A round trip between regions for each status request and each new encoder. An encoder that connects to a cut-off node is refused, where its frames used to wait there for the partition's end. Native hosts are unchanged, because the round trip would lengthen every failover.

**Test.** `TestNodeWithAnOldRecordAcceptsNoReplacedKey`.
