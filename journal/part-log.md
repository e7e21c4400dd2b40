# The part log's CPU

## Problem

The target is 100 full-ladder channels ingested, saved and relayed on one regional core.
`scenarios/regional-capacity.yaml` has 100 channels on three regional nodes, so the tier
ingests each once, saves it three times and relays it in three regions. The first version
took 2.8 to 2.9 cores on ext4. All figures are from an 8-core AMD EPYC VM that also ran the
edges and the generators, at full payload.

In `BenchmarkSave`, encryption and hashing were 6% of the profile and the state machine's
entry points under 3%. The rest was the kernel: flushes, wake-ups and page allocation.

## Spacing commits

The writer flushed as soon as anything was queued, and `fdatasync` was a quarter of the
profile even with commits 5 ms apart.

| Least time between commits | `BenchmarkSave`, ms of CPU per channel-second for three replicas |
|---|---|
| none | 22.7, 21.7, 19.3 |
| 2 ms | 20.3, 19.0, 18.9 |
| 5 ms | 15.6, 15.2, 14.8 |

| Index log, media log | Regional cores in the scenario |
|---|---|
| none | 2.92, 2.78 |
| **5 ms, 10 ms** | 2.60, 2.62 |
| 10 ms, 20 ms | 2.48, 2.47 |

The longest spacing saves 5% more, but a part passes two commits in series, so it could
add 40 ms to the distant viewers who have no margin.

## Direct I/O for video

I expected the copy into the page cache to be cheap. It was the largest item: 28% of the
tier went into allocating and clearing pages, since a log touches every page for the first
time, which is especially slow in a VM. Nothing reads live video back, because the relay
keeps its own window. The media log now copies each commit into one reused, aligned buffer
and writes it with `O_DIRECT`, padded to 4 KiB. Alternating runs on a later commit:

| Media log | Regional cores | p99 delay |
|---|---|---|
| Page cache | 2.79, 2.80, 2.78 | 775, 785, 785 ms |
| **Direct** | 2.18, 2.19, 2.19 | 721, 722, 722 ms |

Repair and recordings now read video from the disk. The index log stays in the page cache,
because a new origin reads it.

## What is left

That is 46 channels for each core of the whole tier, or 0.73 cores for a node that ingests
33 channels and saves and relays 100. The target is missed if all three copies count.

| Share of the tier's CPU | Where |
|--:|---|
| 27% | Reading and writing links between nodes |
| 19% | Ingest connections and cutting |
| 15% | The part log, half of it in `fdatasync` |
| 13% | Distribution |
| 12% | Go's `sysmon` thread |
| 9% | Go's scheduler |

Page faults on a heap that was still growing make up 17% across those rows, so a longer run
may cost less. That was not measured. With 2,000 channels at 1% of the payload,
`BenchmarkSave` takes 0.93 ms per channel-second, so the cost per part is small.
