# HANG-18: recordings, and bids with an ID, get 503 after a site loss and a restart

**Found by** the API tester, a model, after the loss of two replicas (LIVE-8). The core tester, a model, found the same cause behind a recording that answers 503 after one site is lost and another replica restarts.

**Cause.** A restarted replica needed both peers to catch up. With three regions, the lost one has no spare and cannot be removed, so any restart during the outage left the node unready and the generation without a scan. Two histories leave the running replicas, a and b, in the same state:

- c is destroyed, and b restarts on its disk.
- b and c save entries behind a partition, c goes down, and b returns with an old disk.

The second is within the fault model, and only c has those entries. An answer from a and b would record a bid twice, or give a recording without acknowledged frames. An earlier version answered after 20 s of silence, which is how [a rolling reboot lost parts](loss-1-rolling-reboot.md).

**Fix.** a and b rule out the second history in advance. Once c counts as lost, each promises to save nothing more with c, and [deposits its state](../../docs/reference/replication.md#while-a-replica-is-lost) with the other. The deposit replaces c's answer in one catch-up. In a sealed stream, a replica that was repaired after the seal stands in for c.

The restarted replica first increases the set's version in the registry. That fails if it had ended the exclusion without its partner, or if an earlier process of it had fenced the stream with c and a generation has started. A fence in turn starts a generation only in the version in which it was confirmed.

The simulation refuted the first version of the stand-in at seed 192,737. A replica searched b before b had copied a part from c, and c after c had lost its disk, and then passed its wrong result on. A sealed stream's search now starts again if a source has restarted: `TestSearchOfASealedStreamRestartsWithItsSource`.

The core tester, a model, found two more cases. A rejoin needed the response to its registry write, and never finished if the write timed out and then committed. It now needs only a read of the old version since its start. And a partitioned c that had missed two rejoins lost its vote, as after two replacements. A rejoin now adds 2²⁰ to the version, so the lower bits still bound the replacements. A readmission adds 1: the same tester showed that a larger step takes the vote of a replica that is not yet upgraded. The tests are `TestRejoinFinishesIfTheRegistryCommitsAWriteThatTimedOut` and `TestPartitionedReplicaKeepsItsVoteThroughTwoRejoins`.

| Option, rejected by reasoning | Why not |
|---|---|
| Shrink the set to two seats | c's return would need the registry and a copy for every channel, which slows each reboot |
| Hand over the state at SIGTERM | Covers no crash |
| Use the deposit only to read a sealed stream | The show still stops, and the origin's last entries stay undecided |

**Cost.** If c returns without a restart while a is silent, b needs one registry write before it saves with c. In one run with two such partitions, viewers of four channels had no gap. The channel stays off air while the registry and a are both down. There are four new messages and one flag, which earlier versions ignore. A restart with a deposit takes one registry write for each channel of the node.

**Tests.** `exclusion_test.go` with six planted bugs, `TestSealedStreamWithoutASpareIsRepairedAfterASiteLossAndRestarts`, `TestLostPredecessorOfASealedStreamBlocksNoDrain`, and `TestReplicasRestartInTurnWhileTheThirdIsLost` on a cluster.

## Without a spare

With three regions, the operator had no way to end the wait, because c kept its seat. A removed node now answers a catch-up as an empty disk would, and repair skips it. The stream is sealed, since b's disk may be old too. `TestRemovalOfALostReplicaWithoutASpareEndsTheCatchUp`.

## A graceful stop

A handover at SIGTERM covers no crash, but it does cover the restarts that an operator chooses, and it has none of the cost of a shorter delay: the node is leaving anyway. A stopping node now excludes every silent replica at once. It waits for a second snapshot from its partner, which shows that its own has arrived, and needs no new message. `TestReplicaRestartsGracefullySoonAfterTheLossOfASite` fails on 3f67d85, whose restarted node stays unready. `TestSimulationOfGracefulStops` passes 30,000 schedules.

For a crash, a could take the closing of b's connection as proof that b has voted for nobody since its last acknowledgement. That was rejected by reasoning: it would make safety depend on a timeout.

## Still open

There is no deposit if b crashes within about 22 s of c's loss or 2 s of a channel's creation, if a and b restart together, or if b restarts again before it has caught up. The two histories then cannot be told apart. A shorter delay would only narrow this, and would give each brief partition the cost above.

The show continues in a new generation, and single parts stay readable. An unknown event ID gets 503 for up to five minutes. A recording that needs the old generation gets 503 until c runs again on any disk, or is removed with `DELETE /v1/nodes/NAME`. `TestScanSucceedsAfterASiteLossAndARestart` is an expected failure.

**Why 503 is the only right answer.** `TestScanFailsWhileOnlyASilentReplicaHasTheLastEntries` builds the second history, in which c has five acknowledged entries that a and b lack. Their logs and their view of c are those of the first history. Any rule that answers 200 in the first therefore omits acknowledged media in the second. b cannot vote for the same reason, so its `/readyz` must fail. These options were examined and not built:

| Option | Why not |
|---|---|
| The registry or a spare records each election | Its silence proves nothing unless elections wait for it, and failover must work without it |
| The host states its last acknowledgement | b and c may have saved bids, or another host's frames |
| Serve ranges that end well before a's last entry | After a backward clock step, c's entries can be in such a range. The absence of a part also needs two replicas, so a range with a hold entry would still fail |
| A witness in the machine's memory, such as a file on tmpfs with the position of the last flush | It would prove an intact disk after the crash of a process, and not after a reboot. It must also vouch for what no disk has: exclusions, seals and the list of missing slots. That is a second way for a node to regain its vote, where a mistake loses acknowledged media, to replace a 503 |
| Exclude a silent replica after 3 s | The window shrinks to 5 s, and the expected failure stays. Every restart and short partition would exchange a snapshot of each stream, during the failover |

A later attempt examined three more options, by reasoning, and built none:

| Option | Why not |
|---|---|
| The edges state the last entry that they served | b and c can save entries for a channel without viewers, and an edge may be behind the same partition |
| The show catalog vouches for the log's end | It is copied after the fact, so it is as old as b's disk may be |
| Serve what a and b have as a [provisional](../../docs/reference/api.md#provisional-answers) recording | That mark promises that no host was acknowledged for what can change. Here acknowledged bids could be missing from the evidence for a dispute. An operator who knows that c is gone already gets that answer by removing c |

## Ranges before the open end

Only the log's end is unknown, yet every range of the generation got 503. A scan now goes ahead if any answering replica has an entry from after the scan's end, which is 6 minutes after a recording's. It starts at the first index that no answer shows to be older, and fails at any slot that the running replicas cannot decide, so it skips nothing in between.

The earlier objection was a backward clock step of over 6 minutes among the entries that only c has. Those would be another show under the same capture times, and such a step changes a final range at any time, also after its export.

The last 6 minutes before the fault still answer 503, and so does a channel's last show if no entry follows it, since c may have its late frames. So does a range with a part that neither running replica has. `TestScanBeforeTheOpenEndOfAGenerationSucceeds` covers one restart and two.
