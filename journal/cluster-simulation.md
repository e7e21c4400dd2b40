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

## What it did not do

- It cannot run the TCP links of c83c650, so it never reproduced that release's failures. The earlier distribution passed most seeds, so a pass says less about routing than we hoped.
- It missed both collapses that real machines showed: stalls for garbage collection, and a tunnel that counts packets ([scale.md](scale.md)).
- It passes episodes whose scenarios fail now and then on real sockets, such as `capped-region`.
