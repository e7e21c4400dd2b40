# A restore dropped the `public_url` of a moved edge

**Found by** a tester, a model, by reading. The operator tester, a model, saw `watch_url` change to the node's own address.

**Cause.** The restore took the whole node from `members.json`, in which `init` writes no `public_url`.

**Fix.** The registered value stays unless the file has one.

**Test.** `TestRestoreOnAnotherHostKeepsThePublicURL`.
