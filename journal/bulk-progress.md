# A bulk transfer fails only without progress

Backlog records have 1 to 24 MiB, and every timeout on their way was sized for a part ([LOSS-37](bugs/loss-37-backlog-on-a-slow-link.md)).

## Replication

| Option | Result |
|---|---|
| Smaller records | Not built. Stored records stay large |
| Double each timeout at a retry | Not built. A record of 28 s would be offered three times, and a lost message would wait for the longest timeout |
| Stop all timeouts while the link carries any bulk | Not built. Steady traffic would keep a lost request from ever expiring |
| Hold the timeouts at the start of the oldest message in transit | Chosen |

A background message is started within 4 s or dropped, and its transfer expires after 5 s. So at that deadline it is either gone or the message in transit. The link reports the age of that message in either direction, which needs nothing from the peer, and `transferClock` stands at its start until a second after its end.

A slow link must not hold what a fast one could carry. So the clock belongs to a peer: after 5 s a record also goes to the other follower, and a repair round leaves a slow source after 15 s, then 25 s, 45 s and so on. An answer that arrives after its round is stored.

On links of 1.4 Mbit/s, 1.8 MB were saved after 34 s where they never had been. The origin queued 6.6 MB in place of 25.7 MB, which counts both followers and the copies that expired unsent.

A first version of urgent messages still waited behind lost fragments. A link's first second of bulk overflows a cap of 0.6 Mbit/s by 500 kB, which took 9 s to repair. Urgent messages now precede repairs.

## Reads

A read of a record uses the chunked download that every release serves. Each chunk restarts the 9 s, and the other replicas are asked only after 4.5 s without one. Parts stay single messages, which saves their round trips.

An export reserves 1 MiB for each record in its read-ahead. Raising the expected size instead failed its test: the small parts before the records lowered it again, and the link's queue reached 6 MB in place of 4. The number of reads also falls while they take over 2 s, so parts alone keep within their 9 s on a slow link.
