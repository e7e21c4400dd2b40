# One simulation of the whole cluster

## Problem

The failures at full size came from loops between links, routes, replication and admission. Each package's own simulation had stubs for the others, and a run on real machines cost about 300 core-hours.

## Decision

Run the product's I/O-free packages in one goroutine and in virtual time, connected by the emulator's network model and one CPU queue for each node. Hosts, disks and viewers are models. docs/simulation.md lists what is left out.

## Runs

| Build | Size | Seeds that pass |
|---|---|--:|
| Datagram links with the earlier distribution | | 18 of 20 |
| During the redesign | 100 channels, 1.5 million viewers | 20 of 20 |
| The same | 300 channels | 80 of 80 |
| The same | 2,000 channels | 18 of 20. Seeds 6 and 16 have a slow regional node |
| The finished redesign | 300 channels, 9,000 viewers | 200 of 200 |

## Twice the target

An earlier attempt with 4,000 channels was stopped at 36 GB. The memory is not the simulation's own: each pair of a channel and a node holds the product's window of media and entries, about 230 kB at these bitrates. With 100 channels and 40 sites the live heap was 0.95 GB, and the run took 64 s, so 40 sites would need 38 GB of live heap and over 40 minutes.

`simulated-double.yaml` therefore has 22 sites of one large node, and 15 frames a second. At `84418500`, with `GOGC=70 GOMEMLIMIT=45GiB`, it passed in 23 minutes and 43 GB. No node was over 35% busy. After the loss of two sites, 10.6% of the viewers were out of budget for a second and 3.0% for the next, and the longest silence was 1.8 s.

## What it did not do

- It cannot run the TCP links of c83c650, so it never reproduced that release's failures. The earlier distribution passed most seeds, so a pass says less about routing than we hoped.
- It missed both collapses that real machines showed: stalls for garbage collection, and a tunnel that counts packets ([scale.md](scale.md)).
- It passes episodes whose scenarios fail now and then on real sockets, such as `capped-region`.
