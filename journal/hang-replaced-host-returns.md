# A replaced host kept disconnecting its successor

**Found by** the operator tester, a model. A dead site was installed on a new host under the same names, and the old host booted again. The new nodes alternated between ready and unreachable.

**Cause.** Any hello with a member's certificate replaced the working connection.

**Fix.** A node refuses a hello whose address is not the registered one, and dials the registered address. A member whose own file has another address still connects that way.

**Test.** `TestReplacedHostDoesNotDisconnectItsSuccessor` and `TestMemberThatAnnouncesAnotherAddressIsDialed`. `TestBlockedUDPPortIsNamedInTheLog` modelled a blocked port with a wrong address in one directory, and now has it in both.
