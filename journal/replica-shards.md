# Sharding a regional node by channel

## Problem

One mutex serialised the replication and streaming machines of all channels, and one goroutine fed all relays. We expected a node to be flat from three cores on.

`regional-scaling` makes one node the origin and the relay of every channel, at 15 fps and 4% payload. Its profile at ee31b8a6, with 300 channels and 1.5 cores, scaled to 80% of 8 cores:

| Serial section | Share of the node | Cores at 6.4 |
|---|--:|--:|
| The replica's mutex | about 17% | 1.1 |
| The dispatcher, with the replica tier's hub | 9% | 0.6 |
| The loopback link, with the relay tier's hub. It has since become a call from the dispatcher | 6.5% | 0.4 |
| Three logs, without their callbacks | 3% together | 0.2 |
| The links' senders | 3% together | 0.2 |
| The socket's reader | 1.6%, but 29% on a follower, where it ran the replica's actions | 0.1 |

So the guess was wrong: the mutex limits a node at about five cores, and 5237dcef carries 2.7 times the channels on 8 cores that it carries on 2.

## Design

[The manual](../docs/reference/replication.md#threads) has the rules.

| Option | Verdict |
|---|---|
| Make the serial part small | A channel has about 160 events a second, and each misses the cache several times. Half a core for 2,000 channels leaves 1.5 µs for each, and they took about 5 |
| A whole `replication.Machine` for each shard | Rejected without a trial. Transfer windows, credits and move rates would be divided, so one channel's backlog would get a fraction of them, and the simulations would not cover that |
| Shard only the streaming machine | It calls the replication machine and is called by it, so each part would take two locks |
| **One machine, with concurrent calls for different streams** | Chosen. The node's state is written only under an exclusive lock, and the budgets of backlog and repair have a mutex that no live part takes. The simulations run the same code as before |
| Lock the shards in turn for exclusive work | Rejected without a trial: the first shard would wait for the sum of the others' batches. With a read-write lock it waits for the longest |

Control messages must stay in order, and a peer may have another number of shards. So the link's goroutine splits each batch, and no shard forwards to another.

## Results

`find_channel_limit.py --pin` on an idle virtual machine with 32 cores of an AMD EPYC. Each cell is one search of three runs: the most channels that passed, and the fewest that failed.
A run passes with no violation, at most 1% out of budget, no origin start, and a streaming share of 1 on the pinned node.

| Build | 2 cores | 8 cores | Ratio |
|---|--:|--:|--:|
| 5237dcef | 335, 361 | 920, 987 | 2.7 |
| 427c2b5c | 436, 476 | none, 1,614, with two cores of steal | |
| 4c9a1352 | 503, 534 | 1,610, 1,729 in both of two searches | 3.2 |

**The target of 3.5 is missed.** The later builds also have the changes to ingest, the store and distribution, so the table does not isolate the shards.
One earlier pair does, under a stricter limit on the delay: 9d0deb20, which adds little but the shards, passed 900 channels and failed 1,095, like 5237dcef. At 1,095 it had 0.5% out of budget and no violation, against 14.7% and 1,833.
At 900 channels its regional tier took 6.5 cores against 5.7, in one run each.

### What stands in the way

A channel cost the node 3.1 ms a second on 2 cores. On 8 it cost 4.2 ms with the same build, 558f5029, in a first run that spent 7% on clearing new memory, and 3.1 ms with a later build on memory that had been used before.
No serial section is full on average. At 1,300 channels, the four shards' goroutines took 0.63 cores together, the dispatchers 0.41, the three logs 0.34, the links' senders 0.18 and the socket's reader 0.10. Hosts' goroutines ran further actions.

But a node on 2 cores streams until about 75% of them are busy, and one on 8 gives up at about 65%. We did not identify the trigger on a quiet machine. The run that logged it had 29% steal: the busiest shard went from about 50% to 100% and the lag to 250 ms, at 65% of the cores.

The likely cause is the node's exclusive lock, which is taken about 48 times a second. While it waits for a shard whose thread is descheduled or helps the collector, the other shards cannot start work.
On a crowded machine, with four shards and 550 channels, it was held for 1 to 7% of the time, but waited for in 0.4 to 32% of it. Removing that wait needs a tick without the lock: an immutable snapshot of the node's and the peers' state, and each shard's own timers.

The machine is also near its own limit. At 1,610 channels, the nodes and the generators take 14 to 16 of its 32 virtual cores, and the emulator about 3 more.

## CPU time of the two packages

The aim was half. `BenchmarkSave` has 2,000 channels without chunks. Old and new ran at the same time on three cores each, and then swapped cores. The figures are the profile's seconds in `node/replica` and `storage/replication`, with the runtime's work below them.

| Build | `storage/replication` | `node/replica` | Sum |
|---|--:|--:|--:|
| ee31b8a6 | 9.9, 9.5 | 1.8, 1.8 | 11.6, 11.3 |
| Three shards, with decoded messages in pooled batches | 9.7, 7.6 | 3.2, 3.7 | 12.9, 11.2 |
| And lists for the three small maps, copies of the log's top and last block, shared replica lists, and messages routed as bytes | 6.8, 7.5, 8.0, 6.7 | 2.6, 2.6, 2.8, 2.1 | 9.4, 10.1, 10.8, 8.7 |

That is 15% less, with the cost of three shards included. The last two changes were not measured apart in this way. Run after run on the busy machine, the first of them took 29% off `storage/replication` relative to the unchanged store.

What is left is flat. The largest items are the message codec (18%) and the lookup of the stream (7%). A part takes eight messages and four writes on the three nodes, and nearly each finds its stream out of the cache.
Half would need fewer messages, such as one acknowledgement and one mark for a whole row, and so a negotiated protocol. The two packages are 11% of the origin's profile, so that would gain about 5%.

## Idle channels

`BenchmarkIdleChannels` has 20,000 channels without a show. Each row ran beside the first, which gave 6.34 and 6.36 µs.

| Build | CPU time a second, for each channel and replica |
|---|--:|
| ee31b8a6 | 6.3 µs |
| An idle stream's timers are checked once a second | 4.3 µs |
| And replica changes are planned only for the streams that have one | 2.3 µs |

## What failed

| Attempt | What happened |
|---|---|
| Decode on the link's goroutine, into pooled batches | Messages of 256 bytes moved between cores, and `node/replica` doubled. Splitting the bytes and decoding twice is cheaper |
| The dispatchers pause for 1 ms after each batch, to save wake-ups | No gain at 1,400 channels on 8 cores: the regional tier took 7.50 and 7.44 cores, against 7.56 and 7.24 |
| And the shards do so too, and hosts never run their own actions | 7.52 and 7.64 cores |
| A race test with real nodes | With the locks of the backlog or of repair removed, it failed in 1 and 0 of 3 runs, since the links' and the store's locks order most accesses. `TestStreamsSaveRepairAndMoveConcurrently` shares nothing but the machines, and found the removal in six of seven files. It missed that of `sendBacklog` |
| The largest busy time of each tick | It adds up the bursts of different shards. The node now follows the stage that is busiest on average |
| A limit on the 95th percentile of the delay, as the test of streaming | It failed at 1,300 channels while the node streamed all of them, with 5.4 cores and at most 11 ms of lag. The tool now reads the node's streaming share |
