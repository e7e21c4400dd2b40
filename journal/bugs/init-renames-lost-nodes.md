# `init` gave a lost node's successor another name

**Found by** the operator tester, a model. After an earlier replacement, the restored parts had no node of their name, and recordings answered 503.

**Cause.** A new host got the lowest free index.

**Fix.** It first gets an index whose host has left the topology.

**Test.** `TestNodesStayOnTheirHosts`, whose fifth step expected the wrong name.
