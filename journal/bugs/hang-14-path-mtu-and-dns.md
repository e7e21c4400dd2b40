# HANG-14: a smaller path MTU, and a nameserver that is down

Both were found by the links tester, a model.

## Path MTU

After the MTU fell from 9,001 to 8,500 bytes, video played half of the time for good.

**Cause.** All packets of 1,501 to 8,800 bytes counted as one size, so a short one that arrived kept that size, and the losses counted as congestion.

**Fix.** If three lost packets are larger than every one that arrived in 400 ms, the link keeps to the largest that arrived, and probes from there. A wrong verdict under congestion then costs a few bytes a packet.

The simulation showed a second defect. After a fall to 1,500 bytes every datagram was too large, so nothing was acknowledged and audio stopped for over 1.5 s. Making only pings small changed nothing, since a link that sends audio sends no ping. All packets are now small while acknowledgements are overdue.

**Cost.** The losses still lower the rate. In the simulation, all video is back 5 to 7 s after the change.

**Test.** `TestLinkRecoversFromASmallerMTU`.

## DNS

With the first of two nameservers down, a restarted edge still lacked links after 90 s.

**Cause.** The lookup, which took 5 s, shared a timeout of about 1 s with the TCP connection, and nothing kept its result.

**Fix.** A lookup has its own timeout and outlives its caller. A node keeps each name's last address, and uses it when a lookup is slow or fails. TCP and UDP now use the same address.

**Cost.** After a change of address behind slow DNS, one dial goes to the old one.

**Test.** `TestResolverOutlastsASlowOrFailedNameserver`.
