# LOSS-39: WHIP discarded timely retransmissions

**Found by** the tester of sources, a model. 5 lost packets cost 300 of 360 pictures at 6 Mbit/s, and 10 of 12 at 1 fps.

**Cause.** Four of the library's defaults were smaller than the reorder buffer. SRTP's replay window had 64 packets. An RTX packet was returned only after the track's next packet. Reading the library showed two more: its RTX queue drops beyond 50 packets, and it requests only the last 512.

**Fix.** The reorder buffer decides alone. It holds 8,192 packets, the replay window has that size, and the requests list the buffer's gaps. An interceptor passes RTX packets straight to it. The library's generator never saw RTX repairs, and requested each packet 13 times.

**After.** 0 pictures are missing in both cases. The 5 packets are resent 15 times, not 65.

**Cost.** A track can hold 12 MB instead of 3. Requests repeat every 40 ms instead of 30.

**Test.** `TestRetransmissionIsUsedWhateverFollowsTheLoss`.
