# SEC-3: `init` and the fault routes of `up` kept a revoked secret

**Found by** the operator tester, a model, and in the project's own journal.

| Cause | Fix | Test |
|---|---|---|
| The fault routes compared with the token of their start | They read `api-token` as nodes do, and need the scope `cluster`. Commands with `--state-dir` take their token from that file too | `TestFaultRoutesFollowTheTokenFile` |
| `init` cannot see a rotation that was made only on the hosts | `member.json` has fingerprints of the node's secrets, and the cluster refuses to register a new node with one that it does not accept | `TestNewNodeWithARevokedSecretIsRefused` |
| An old copy that returned to `nodes/` counted as an edit | `digests.json` remembers replaced contents, and `init` stops | `TestOutdatedCopyDoesNotRestoreARevokedSecret` |

Letting `init` ask the cluster was rejected: it also runs where no node can be reached, and would then have to fail or guess.

**Cost.** `member.json` has a new field, which nodes of earlier releases refuse. A file that an operator copies over a running node's file is still taken as an edit.
