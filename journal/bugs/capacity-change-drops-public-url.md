# A change of capacity removed `public_url`

**Found by** the operator tester, a model. Afterwards `watch_url` named the node's own address.

**Cause.** `init` wrote `members.json` from the topology, which has no `public_url`, and the `PUT` replaced the whole node.

**Fix.** `init` keeps the value of `members.json`, and a `PUT` without the key keeps the registered one.

**Cost.** Removing it takes `"public_url": ""`.

**Tests.** `TestPublicURLOfTheMembersFileIsKept`, `TestRegistrationKeepsAPublicURLThatItOmits`.
