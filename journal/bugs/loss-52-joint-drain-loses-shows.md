# LOSS-52: draining a channel's three replicas at once erased its list of shows

**Found by** the operations tester, a model, who drained one node of each region at the same time.

**Cause.** A catalog reached a new replica only at the next step of a replica that stayed, up to 2 s later. If all three were replaced within that time, and the show's entries had expired, nobody sent it. `drained` did not wait for catalogs. The successors then agreed on an empty catalog, and took it for complete.

**Fix.** A replica that leaves sends its catalog to its proposed successors, and again to all replicas once it is no longer listed. It is not `drained`, and keeps the file, until a majority has saved it. A receiver takes the shows before its own first one, even if its catalog is the later one.

| Option | Result |
|---|---|
| Replace one replica at a time | Rejected on paper: three quick replacements lose it too |
| Keep the node among the former replicas until the catalog is copied | Rejected on paper: replication would have to know of catalogs |
| Compare positions first, and send only a later catalog | Rejected: the answer of a successor with a later, empty catalog would replace the last copy |
| **Always send it** | Built |

**Cost.** Four copies of the catalog for each replaced replica of a channel that has had a show, and one optional field in the exchange. A node of an earlier release sends none. If a successor is asked before the copy arrives, it can still answer without the earlier shows until then.

**Tests.** `TestSuccessorsListTheShowsWhenEveryReplicaIsReplacedAtOnce` and `TestReplacedReplicaKeepsItsCatalogUntilItsSuccessorsHaveIt` failed before. The tester's case depends on timing: it showed the bug in one of three runs before, and in none of three afterwards.
