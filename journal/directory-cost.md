# The cost of a change follows the change

**Problem.** A marketplace has a channel for each seller, and a deleted channel keeps its record. Each change scanned every record on every node, and each regional node then rewrote its whole directory as gzipped JSON, before it confirmed a withdrawn key. The stress tester, a model, measured up to 2.9 s for a key replacement with 100,000 deleted channels.

## Changes

| Change | Replaces |
|---|---|
| The directory keeps its records in revision order too | A scan for each poll and each watcher. `BenchmarkChange`: 1.8 µs with one channel, and 3.7 µs with 500,000 |
| A regional node appends a gzip member for each save | The rewrite. The file keeps its name and stays one file, because operators copy it as a backup. It is rewritten when it has doubled |
| The registry compacts once its entries are as large as the snapshot | A snapshot of everything after each 2,000 entries |

A second file for the changes was rejected without a trial: a backup of the first file alone would silently lack them. The three changes were measured only together.

## Result

Records of deleted channels were written into the stopped registry's snapshot. Then 20 shows ran on four shared cores, while one idle channel's key was replaced once a second. Each column is one run.

| | None | 100,000, before | 100,000 | 500,000 |
|---|--:|--:|--:|--:|
| Key replacement | 0.47 to 0.50 s | 1.46 to 3.12 s | about 0.47 s | 0.46 to 0.52 s |
| Regional cores meanwhile | 0.18 | 0.70 | 0.16 | 0.29 |
| Viewing time out of budget | 0.00% | 6.73% | 0.00% | 0.19% |
| Resident memory of an edge | 58 MB | 225 MB | 218 MB | 893 MB |
| Of a regional node | 104 MB | 579 MB | 283 MB | 2,037 MB |
| An empty regional node is ready after | 0.5 s | 6.2 s | 4.8 s | 23 s |

## Not solved

- **Memory.** Every node holds every record decoded, and downloads all of them as one JSON document. The target for an edge is 100 MB at 500,000. Packed records would be an estimated 150 bytes each, but the first download, each watcher's first update and the hub's list of standbys also hold or visit all records, so they must be paged too. The alternative is an edge that fetches records on demand, which changes when it can answer 404.
- **Idle channels that are not deleted** each have a replication stream on three nodes. That was not measured.
- The replica's periodic scans visit deleted channels under its lock, which may explain the 0.19%.
