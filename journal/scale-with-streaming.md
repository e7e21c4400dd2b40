# Runs on separate machines with streamed frames

## Questions

One machine of 32 cores holds about 4,000 streaming viewers with their cluster, so each of these needs more.

1. **Is `sobel-reduced.yaml` valid and without violations at a tenth of its viewers?** `sobel-tenth.yaml` keeps all 2,000 channels, the events and the 7,500 viewers of each edge machine, because the failures of the last full run came from busy machines and not from their number. It takes 45 machines.
2. **Does the regional tier carry 2,000 channels at full payload on real disks**, through the loss of a site and the end of its repair? That is 3.2 GB/s of writes.
3. **Does one site serve 37,500 viewers at full payload**, which is 96 Gbit/s, and does its capacity grow at least 90% of linear from 2 to 8 nodes?
