# Wake-ups, threads and 1,000 processes on one machine

## Problem

`steady.yaml` took 17 cores, an idle node 0.03, and 999 nodes never became ready. A system-wide profile showed why: the
emulator spent 45% of its time in Go's scheduler, regional nodes 20% and another 7% in its monitor thread (`sysmon`). On
these virtual machines one context switch costs about 35 µs, and a process that wakes finds its caches cold.

Unless stated, figures are cores over 5 s, from one run each on an 8-core AMD EPYC virtual machine with nothing else
running. Identical runs differ by up to 15%, so smaller differences show only a direction.

## Threads

`steady.yaml` with 25 channels and 600 viewers.

| Process | 8 threads | 1 thread |
|---|--:|--:|
| Emulator | 0.82 | 0.47 |
| Viewers | 0.81 | 0.43 |
| Hosts | 0.37 | 0.22 |

Regional nodes gained only 5% from 4 threads to 1, because their disk writes hand the processor to another thread anyway.

No fixed count suits every scenario, so `threads.Adapt` follows the load: enough threads for 70% utilization, and four
times as many at once if its own timer is 15 ms late. Edges are left out, because their HTTP server assigns each
connection to one of `GOMAXPROCS` loops for good.

Regional nodes were first included, which was wrong. With 2,000 channels on machines of 8 cores, each used 1.8 cores and so ran on
2 or 3 threads. Every 5 s a collection took one of them for 350 to 760 ms, and the node's timers ran up to 137 ms late. We took those
stalls for pauses of the hypervisor, until a real-time process on the same machines saw none over 30 ms.

## The monitor thread

Any system call through the `net` or `os` package wakes `sysmon` if the process was idle. It then polls every 20 µs plus
the timer slack until the process sleeps again. A Go timer wakes it too, and wakes the poller twice.

| Change | Gain |
|---|---|
| Raw non-blocking socket calls (`nonblocking`), periodic tasks on kernel timers with a common phase (`periodic`), and a last mile without a pipe, measured together | Controllers 0.083 to 0.050, registry 0.088 to 0.060, viewers 0.87 to 0.78. Regional nodes: none |
| A timer slack of 300 µs | `regional-capacity.yaml`: 2.05 to 1.84 regional cores, and 20,300 to 12,900 context switches a second |
| A timer slack of 2 ms, 155 nodes | Regional 1.42 to 1.07, edges 1.03 to 0.84 |

I expected the raw calls to remove `sysmon` from regional nodes. It still made 70% of their context switches, woken by
the part log's writes, which do block. The slack was the remedy.

With the thread count, these changes took `steady.yaml` on a shared 32-core machine from 16.9 to 12.8 cores, before the
slack. On an idle one, in alternating runs of 35 s, the first release took 16.9, 14.0 and 12.3 cores, and commit `a42ccdf`
7.8, 7.9 and 7.3. That includes the other changes to edges and players of the same day. Its p99 delay was 825 to 830 ms
against 785 to 800.

## 999 processes

They became ready in 10 s after the changes above, and then collapsed in five runs for four reasons. A quarter of the
cluster on 8 cores reproduced the last two.

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| The registry lost its leader while 2,000 channels were created | Every edge opened and watched links to all 21 others in its site and to about 12 relays at once: 218,000 writes a second, quadratic in the size of a site. Each also ranked nodes 8,000 times, hashing inside the comparison | Watch only what a stream needs, and keep the rest open with one message in 40 s. Score nodes once. Give the emulator, hosts and registry priority | The channels are created |
| Hosts spent 5 cores in `connect` | All 12,000 of their connections went to one emulator process, which ran out of ports and files | One process for each 500 hosts | |
| An idle edge took 0.010 cores | 20% of it was the 50 ms tick of 40 idle links | A link with nothing pending is ticked every 500 ms | The tick fell to 7% |
| 72 to 94% of the machine was busy before the first viewer | Each message woke its node | The emulator delivers to a node every 50 ms, when its timers wake it anyway | 155 nodes: 4.5 cores at 20 ms, 3.6 at 50 ms. The gain of 20 ms over none is unknown, since both runs were saturated |

The workload was reduced too, from 30 fps, hosts that send every 100 ms and 1,000 viewers to 15 fps, 200 ms and 120
viewers. With 300 viewers, on a machine that had 3 to 5 cores of other load, the cluster held for 10 s and then
collapsed. With 120 it degraded after 10 s beside such load: 11% of the entries had filler, since hosts' video came late.
On an idle machine two of three runs passed, and in the third the virtual CPUs waited 429 s for the hypervisor
([figures](scale.md#999-nodes-on-one-machine)). A viewer is expensive here, about 12 ms of CPU a second, because nearly each has a channel to itself and
starts heartbeats on several links.

Once the machine saturates, it does not recover: late nodes look silent, hosts and nodes dial again, and TLS handshakes
become 30% of the regional tier. Real nodes do not share one CPU, so this was avoided and not damped.

## Many channels on an edge

Four edges with 1,200 channels and 10,000 viewers at 2% payload took 525 µs a viewer-second. The HTTP loop was 43% of
that, publishing parts to it 10%, playlists 6%, distribution and the transport 20%, the scheduler 10% and garbage
collection 5%. Nothing inside distribution stood out: its timers were 3%, and the rest was cache misses spread over many
functions.

| Change | Gain |
|---|---|
| Find a row by subtraction, not by binary search | 1.3% of that profile |
| Drop a prefix under 16 KiB before it takes the replica's lock | 2% of the regional tier's profile |
| Write busy links every 8 or 16 ms on a node with many of them | Up to 4 times fewer packets, by calculation. Not measured by itself |

I guessed from the CPU figure that each viewer was written twice for a part. A count showed 5.7 writes a second, not 10.

## Tried and not kept

- **Huge pages for the heap,** by `madvise` on a reserved range. With 350 channels at 2% payload, regional nodes went
  from 1.53 and 1.68 to 1.32 and 1.39 cores, and edges from 0.84 and 0.82 to 0.78 and 0.81. A first touch of a page costs
  about 20 µs in these machines. Go has no supported way to ask for it, and `transparent_hugepage=always` is the
  operator's setting for it.
- **Skipping the read that returns `EAGAIN`.** After a short read a socket is empty, but if the data and the end of the
  stream came in one event, no second event reports the end. It was rejected on paper.
