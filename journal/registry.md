# Registry: etcd's Raft library over our links, with a recovery step at every start

## Problem

The registry must not lose an acknowledged write when one member returns with an old, empty or corrupt disk. Earlier experiments with embedded etcd 3.7 showed that it does: the member votes, a lagging member wins, and the write is gone. With the same leader it panics instead. An old disk passes every check that the member can make by itself.

## Options

| Option | For | Against |
|---|---|---|
| Embedded etcd, and at each start remove the member, wipe it and add it as a learner | No log or transport to write | A cold start has no quorum to make the change, so it needs a second protocol that picks the newest disk. Its peer traffic bypasses our dialer, so emulated partitions would miss it. The groundwork measured a build of 133 s against 72 s on 2 cores, and 24 MiB against 10 MiB. |
| etcd's `raft` library over our transport | We pass in each message, so a member can stay out until it has recovered. One port, one TLS setup, and the emulator sees the traffic. | We write the log file (about 150 lines) and the state machine. An operator cannot point us at their own etcd. |
| Our own replicated register | Smallest | A second consensus protocol to get right |

We chose the library. Embedded etcd was not built, so its figures above are the groundwork's.

## The recovery, and the versions that were wrong on paper

1. *Do not vote until caught up from the leader.* It deadlocks on a cold start, where there is no leader. The leader also still believes that the member has its old entries, and sends a commit index beyond the member's log.
2. *Copy the newest log of three other members.* This completes on a cold start. But an acknowledgement from the previous process can still be counted: the leader and the old process have entry e, the member recovers from the other three, a fourth then acknowledges, and e commits with only two copies.
3. *Fence, then copy.* The three members move to a higher term before they reply, so the old leader can get no more acknowledgements. This also resets its idea of the member's progress. The term jumps by at least 1,000, because the previous process may have voted in a term that none of the three has seen.

Version 3 is what runs. It costs one election at each start of a member. The member campaigns at once to keep that short.

`TestBadDiskLosesNoAcknowledgedWrite` replays the sequence that lost a write in etcd, with an earlier, an empty and a corrupt file.

## A bug found by reading

The first `openLog` loaded the initial snapshot (from the members file) and then the file. Both have index 1 until the first compaction, so the file's snapshot was ignored as out of date, and an edited members file would have changed the voters. The initial snapshot now applies only when the file has none.
