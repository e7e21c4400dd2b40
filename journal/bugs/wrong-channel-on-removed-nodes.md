# A channel was created on removed nodes

**Found by** the operator tester, a model. A controller had missed two removals, and its partition ended during the request. The channel got 201 and never worked.

**Cause.** The replicas came from the node's own membership, and the commit compares only the channel's record.

**Fix.** The node reads the registry before it chooses.

**Cost.** One more registry read for each new channel.

**Test.** `TestStaleNodeCreatesNoChannelOnARemovedNode`.
