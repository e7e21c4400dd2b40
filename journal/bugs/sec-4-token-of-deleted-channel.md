# SEC-4: a deleted channel's token opened its successor

Found by the API tester, a model, from a documented limit. A revoked subject's token played the next private channel of the same ID.

**Cause.** A token named only the channel ID.

**Fix.** The record keeps the generation and time of the last deletion. A token must have a later `generation`, which the API sets, or a later `iat`. `iat` alone was rejected, since its whole seconds cannot order a quick deletion and creation.

**Cost.** A server that signs its own tokens must set `iat` for a reused ID. Channels that were created again before the upgrade accept old tokens until they expire.

**Tests.** `TestTokenOfADeletedChannelDoesNotOpenItsSuccessor`, and `TestEdgeRefusesTheTokenOfADeletedChannel` for the edge, which at first did not apply the check.

**The second of a deletion.** The operator tester, a model, found that a fractional `iat` just after the deletion was refused, because the JWT library drops the fraction. It now counts to the millisecond. Test: `TestFractionalIssueTimeDecidesInTheSecondOfADeletion`.
