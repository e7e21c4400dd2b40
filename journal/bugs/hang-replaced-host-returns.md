# A replaced host kept disconnecting its successor

**Found by** the operator tester, a model. A dead site was installed on a new host under the same names, and the old host booted again. The new nodes alternated between ready and unreachable.

**Cause.** Any hello with a member's certificate replaced the working connection.

**Fix.** A node refuses a hello whose address is not the registered one, if another process has a connection under that name or the dialer's directory is outdated. It dials the registered address instead.

**A regression.** The first version refused every such hello. A verifying tester, a model, changed the registered addresses to DNS names of the same hosts, and all nodes refused each other.

**Tests.** `TestReplacedHostDoesNotDisconnectItsSuccessor` and `TestMembersThatBothAnnounceAnotherAddressConnect`.
