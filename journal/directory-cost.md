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

## Memory

The edge's 893 MB missed the target of 100 MB.

| Option | Outcome |
|---|---|
| An edge loads records on demand | Not built. A cold join would wait for a regional node, requests for unknown IDs would reach that tier, and only edges would gain |
| Packed records, copied and read in pages | Chosen. Every role gains, and the rules for 404 and for the withdrawal of access are unchanged |

A record's common fields are packed without pointers, and any others are kept as JSON, so a new field cannot be lost. A page ends at a revision and an ID, because records can share a revision. Only the last page raises the directory's revision, and only to that of the first page.

`BenchmarkDirectory` with 20 shows, on three cores with about 30% steal, one run each. Another cluster shared those cores during part of the second and third rows:

| Other channels | Key replacement, median | Edge | Regional node | Its cores | Registry member | An empty edge is ready after |
|---|--:|--:|--:|--:|--:|--:|
| None | 255 ms | 43 MB | 57 MB | 0.14 | 38 MB | 0.4 s |
| 500,000 deleted | 471 ms | 125 MB | 152 MB | 0.16 | 806 MB | 29 s |
| 500,000 idle, with replicas on other nodes | 280 ms | 115 MB | 2,122 MB | 0.16 | 703 MB | 22 s |
| 20,000 idle, with replicas on the measured node | 598 ms | 46 MB | 187 MB | 0.27 | 77 MB | 1.5 s |

An edge needs 72 to 82 MB for 500,000 channels. **The benchmark has not run with 2,000 shows**: its one attempt on a large machine failed on the size of the link emulator.

| What we found on the way | Change |
|---|---|
| The cluster did not start within a minute. By reading, nodes with an empty directory asked the registry for every record in one response, timed out, and asked again, and the registry decoded its snapshot only to read the cluster ID | The registry refuses a caller that is over four pages behind, and that check skips the channels. The start takes 68 to 150 s on three cores |
| An edge took 10.5 s for 100,000 records, since each page of 700 kB needs five round trips | Full pages are compressed: 22 to 30 s for 500,000 |
| A regional node used 0.74 cores beside 500,000 idle channels of other nodes | Its periodic scans visit only channels that it has a stream of: 0.16 cores |
| Each change of the membership would have visited every channel in one tick of the hub | One page a tick |
| An edge kept a time for every ended channel | Only for those that ended in the last minutes |

### Regional nodes

`BenchmarkDirectory/idle` with 500,000 channels, one run each. The last two ran on three cores of an Intel Xeon:

| Change | Regional node |
|---|--:|
| None | 2,122 MB |
| The replica keeps only the revision and the generations of a channel that it does not hold, and services unpack one record at a time | 1,590 MB |
| The saved directory is also written and loaded in pages | 270 MB |

We had guessed that the first change would be enough. A profile with 100,000 channels then showed only 36 MB of live heap. The rest was the peak of the file's rewrite, which unpacked and encoded every record at once. For each channel, about 130 bytes remain in the directory and 70 in the replica's map, and the collector's headroom is on top. The memory after a restart from the file was not measured.

## Not solved

- **An idle channel costs each replica** about 6.5 kB and 6 µs a second. With 20,000 on a node, a key replacement took 2.3 times as long as in an empty cluster, 10 to 25 s after the shows had begun. The cause was not examined. 500,000 channels would need streams that are dormant until a host arrives.
- The registry encodes its snapshot in one step, during which it answers nothing. That was not measured.
