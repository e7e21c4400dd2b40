# What the status is based on

## Problem

The console and `/v1/overview` computed delay from the age of parts at a site, counted viewers by the track that they requested, and called a site healthy unless a node signalled otherwise. With two regional sites stopped, held viewers were "full video" at 720 ms: no part arrived, so no age was sampled and the last estimate stayed. Only the browser player sent CMCD, with its push requests and every 30 s.

## Where the figures come from

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Use the CMCD on existing requests | A push viewer makes a request when it switches or fails over, so the sample is its worst moments. hls.js sends ten a second and would outvote everyone |
| Each viewer reports every few seconds, and the edge keeps a table of sessions | 1,500 viewers on a node are 500 requests a second, and for the Go viewer a second open connection each |
| Report each change of rung | Every viewer reports at once in a fault, which adds load when there is none to spare |
| Reports alone | A viewer whose network is down cannot say that it holds, and stock players say nothing |
| **A sample of at most 10 reports a second a node, with delivery as an upper bound on the rung** | Chosen |

The edge sets the interval from its viewer count, and the phase is random, so a report is a fair sample of viewing time. It has its own small response and, in the Go viewer, its own connection: a session refresh is 1.5 kB and a new TLS handshake, which a last mile of twice the audio bitrate cannot spare every 3 s. Reports travel raw to the controller, since there are so few.

Delivery must be missing in two consecutive rounds to count. LL-HLS viewers are counted by parts served, and a census between a part's audio and its video would show a fifth of them as audio only. Held LL-HLS viewers fetch nothing, so the edge keeps their last count while it is stalled.

The threshold for `degraded` is the promise's own 1%. Real audiences on mobile networks may exceed it with no fault in the site; that has not been measured.

## The channel list

Asking each origin would be 2,000 calls a refresh. Origins instead add the show's state to the report that they already send, and the list asks each controller once. A first version called a show ended when a majority of its replicas reported no origin. That is wrong for the 4 s in which the origin's own controller is replaced, so it takes all three.

With 2,000 channels on 35 edge nodes, a controller's second (`BenchmarkRound/unlimited`, one core of a busy 32-core machine, three alternating runs) took 96 to 102 ms, against 81 to 90 ms at `c83c650`. That is the cost while nobody looks.

On a cluster of 11 nodes with 100 ms between regions, 1,679 live channels at 0.5% payload and 1,000 viewers, a page of 50 took 207 to 259 ms, against 206 to 214 ms with no live channel. The timeline and the overview took 102 to 121 ms. The run asked for 2,000 channels, and the hosts that started last never published. `livedge up` had started one emulator process, whose 20,000 open files carry 1,670 hosts at 12 each, and the report called the run valid. `bench` now refuses such a cluster, and a host with no saved frame makes a run invalid. With `up --hosts 2000`, all 2,000 published with no violation, and a page took 114 ms (one run, one request).

## The timeline

The registry would make it durable, but would put a Raft write behind every event of a fault and lose the timeline with the quorum. Controllers copy from each other instead. Each kind has its own limit, because one pin of all channels is 2,000 moves at each of 40 sites.

## Making a channel private

This replaces the wait for every edge in [access-withdrawal.md](access-withdrawal.md), which could not succeed in a large cluster. A lease on each edge's directory was the other candidate: it would stop public channels whenever renewal is late, and make the request wait for the lease. Instead the record has a counter of withdrawals, the origin writes it into each entry, and an edge defers an entry with a higher count than its record's. The entry changes only for channels that have had a withdrawal, and the edge strips the field, so the push protocol is as before.

A flag "private" in the entry was simpler, but an edge could not tell whether its record or the entry is newer, and a revoked subject needs the record anyway. The edge fetches it from a replica, so token holders do not wait for the registry. A new origin continues the count of its tail. It also has its voter's record before its first entry, since its predecessor may have saved nothing after the change.
