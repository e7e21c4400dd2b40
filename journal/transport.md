# Transport: connections, failure detection and cost

## Connections

One control connection serves both directions of a link, and video and bulk are dialed by their sender. Giving each
direction its own control connection is simpler, but the first answer would wait for a second handshake, about 2.5 more
round trips in a failover. The price is a rule for both ends dialing at once: a control connection under a second old is
never replaced, and each end keeps writing to the first one that it got.

## Failure detection

| Problem | Evidence | Change |
|---|---|---|
| A fixed 325 ms is shorter than one repaired loss on a long path | Peers were silent in up to 4% of samples at 3% loss and a 180 ms round trip. | The threshold is at least 225 ms plus 1.25 round trips, and heartbeats are copied to the ping connection. |
| The adaptive threshold learned from outages | Detection rose from 270 to 1,187 ms over seven partitions in a row. | Gaps in the 2 s after an outage are ignored. |
| Only decrypted bytes counted as life | When a region fell to twice its audio rate, a 16 KiB TLS record took longer than the threshold: 59 silences and 19 origin failovers. | Any byte from the socket counts. The same scenario then had none of either. |
| One dial at a time, each with a 1 s timeout | An edge got its first audio 2.1 to 2.4 s after a partition healed. | A new attempt starts every 200 ms plus a round trip. |

## Batching

500 channels at reduced payload on an 8-core machine, with six regional nodes. Each row is one run.

| Writes | System calls that write, per second | Regional cores | Emulator cores |
|---|--:|--:|--:|
| At once | 30,624 and 36,127 | 2.49 and 2.64 | 1.52 and 1.61 |
| At most every 4 ms, above 250 messages a second | 21,991 | 2.53 | 1.46 |
| On a common 4 ms grid, above 50 messages a second | 22,367 | 2.52 | 1.45 |

Batching removes about a third of the writes, and no CPU that these runs can show. A profile explains why: the transport
is 16% of a regional node there, and reading the hosts' frames one at a time is 42%. The grid is the default because it
also covers lighter links, and packets cost more on a real network than on loopback. That gain was not measured.

## 100 to 1,000 processes on one machine

The first start of 999 processes never finished. Three things multiplied the load once the CPU was short:

- Links with nothing to shed counted as congested (16,710 times on the edges), and each opened two connections and probed.
  Such links are now left alone, and a node whose timers run late opens no optional connections.
- Every edge that was not yet healthy asked all its redirect targets for room. With 327 nodes an edge had 70 peers, and 18
  after it asked only following a join, and at most 8.
- Heartbeats go to every standby relay, ten a second. This remains. Slower heartbeats for standbys were not tried.

The second start, after the first change only, was stopped after 50 s. The machine had other load in both, and 999
processes were not tried again. With 20 channels and 200 viewers, 109 nodes took 6.3 cores and 327 took 14.7.
[wake-ups.md](wake-ups.md) continues from there.
