# A show ended because the cluster was away

**Found by** the stress tester, a model. After a 30 s pause of the regional tier, 3 of 40 Go viewers never played again, although their channels were live. The history could not tell a viewer that hangs from one whose `Run` had returned.

**First step.** The history got a `show end` event and the checker the rules `P4.false_end` and `P4.hang`. A session now joins again after an end, as the browser player does.

**Wrong guesses.** The edge's show check and the viewers' handling of 410 were suspected. Both passed on what the origin had said. A longer pause of 33 s was expected to end every show, and ended none of 40: most hosts reach a new origin within the 2 s before its first check.

**Causes.** The reconnect window counted time in which no host could have returned.

| Path | Trigger | Viewers told of an end, before | After |
|---|---|--:|--:|
| A paused origin ends the show at its first tick, and a new one 2 s after its start | Pause of 30 s, on 0.33 cores a node | 1 of 40 | |
| | Pause of 30 s, hosts back 4 s after it | 20 of 20 | 0 of 20 |
| Restarted replicas report `ended` for a closed generation with an old last entry | Kill of every regional node for 33 s | 13 of 20 | 0 of 20 |

Each is one run. The host's next frames started a new show, so the channel was live again at once.

**Fix.** The cutter counts an interval between two ticks, or between two entries of the tail, for at most the 2 s that it can last with a running origin. Without an origin, the window counts from the time at which the replica closed the generation, unless the end has been reported.

**Rejected.** A whole window for each new origin is simpler, but a show whose origin moves every few seconds would never end. Moving `heardAt` itself would expire the acknowledgements that a returning host needs.

**Cost.** A show whose host left during an outage ends up to one window after the outage, instead of at once.

**Tests.** `TestTimeWithoutAnOriginDoesNotCountTowardTheReconnectWindow`, `TestShowOutlastsAnOutageOfEveryRegionalNode`, `scenarios/viewers-hold-after-pause.yaml`.
