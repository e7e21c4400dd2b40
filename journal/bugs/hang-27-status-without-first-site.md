# HANG-27: `livedge status` needed the first site

**Found by** the operations tester, a model. With the first region lost, it printed only `connection refused`.

**Cause.** The commands used the one `api_url` of `cluster.json`.

**Fix.** With `--state-dir`, a command asks the other API nodes if that one has not answered within 1 s. It selects the node before its first request, so no change is sent twice.

**Cost.** One more request for each command.

**Test.** `TestAnotherNodeServesTheAPIWhileTheFirstIsLost`.
