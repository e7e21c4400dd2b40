# Link emulator

## Problem

One machine has to stand in for six regions without root, for up to 1,000 processes, with caps that many connections share.

## Choices

- **A TCP proxy by default, real packets as an option.** A proxy needs no privileges and moves 128 KiB in a system call, where
  a TUN device moves 1,500 bytes. It cannot lose packets, so it models their repair.
- **A bottleneck is one integer,** the time at which its queue will be empty. A connection reserves its bytes with a
  compare-and-swap, and sleeps if it is more than a queue ahead. That gives a FIFO queue and equal turns with no goroutine
  or lock, and lets several processes share a cap through shared memory. One process for each region was the other option;
  it cannot enforce a cap on traffic from several regions.
- **Packet mode uses one namespace, not one for each site.** A node dials an address that stands for itself, on its peer's
  port, and the emulator swaps each packet's two addresses. Listeners, the launcher and the load generators are unchanged.

## How far the model is from real TCP

The same benchmark in both modes ([figures](../docs/reference/links.md#measurements)) agrees on steady loss and on the time to
recover. The model is too favourable in two places, and both hid real problems until packet mode existed:

- At the onset of a cap, pings wait in the model and are lost in reality. The controller got no feedback at all.
- The model has no slow start and no congestion window. A probe that passes at once in the model is paced by BBR in reality.

It is too harsh in one: without slow start, a new connection can put megabytes into a capped link at once.

## Bugs

- A reset connection's unread bytes were still sent through the cap, which real TCP does not do. The emulator now checks
  the socket's state each time that it has waited for a queue.
- After a connection closed, its reader emptied the receive buffer without waiting and charged it all to the cap: 0.4 to
  0.8 s of traffic at 150 kbit/s that nobody sent. Before the fix, 3 of 13 browser runs had audio gaps of 450 to 2,026 ms;
  after it, the longest of 15 was 128 ms.
