# WRONG-16: six faults of the operator's tools

**Found by** the operator tester, a model.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `init` moved running nodes when a host was added or deleted | Hosts were assigned by position | A node of the last `members.json` keeps its name and host while that host is listed | `TestNodesStayOnTheirHosts` |
| The documented rotation of `ca.pem` failed | Only the first certificate was matched with the key | Any certificate of the file may match | `TestAppendedAuthorityIssuesCertificates` |
| An added region counted as 100 ms away | No route set round trips | `member.json` has those of its region. A checking tester, a model, then overflowed a duration with one, so they are limited to 60 s | `TestRegistrationSetsTheRoundTripsOfItsRegion` |
| Replicas went to nodes that were never started | A link that was not yet dialed is not silent | A candidate must have answered. A running node that drains comes before a silent one | `TestChannelGetsNoReplicaOnAnUnstartedNode` |
| A backhaul of -1 removed a site's video | Only `site_limits` was checked | Every capacity is checked | `TestNegativeCapacityIsRefused` |
| `status` got 401 with a scoped token file | It sent the whole line | It uses the nodes' parser | `TestTokenFileHasTheFormatOfTheNodes` |

**Cost.** Creating a channel waits for the first connection to its candidates, for at most 2 s. `member.json` has the new field `round_trips`.
