# SEC-4: a deleted channel's link downloaded the next channel's recording

**Found by** the operator tester, a model.

**Symptom.** A node had missed a channel's deletion and the creation of a private one with the same ID. Its partition ended during a request with the old link, and it served the new recording. While cut off, it answered 403 for a valid link of the new channel.

**Cause.** The link was checked against the node's own record. The export then confirmed the record with the replicas, and used the result.

**Fix.** The link is checked against the confirmed record, which is the one that the export uses. A node that cannot confirm it answers 503. A link with a wrong signature still gets 403 without a call to another node.

**Test.** `TestStaleNodeChecksALinkAgainstTheConfirmedChannel`. Both of the tester's cases pass.
