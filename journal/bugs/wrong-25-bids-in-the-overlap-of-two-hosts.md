# WRONG-25: bids in the overlap of two hosts pointed at either host

**Found by** a verifying tester, a model. A second host took over during an uplink outage while the first still ran. In 3 to 6 of 8 channels, a bid's `offset` was 1 s from the expected audio.

**Cause.** The file has the second before the switch from both hosts. The offset depended on the entry that carried the bid: a delayed one pointed at the new host, which was not on air yet, and so after later bids. A bid could also point at filler although the new host had media for its time.

**Fix.** A bid from the overlap points at the replaced host, unless that host has no part in the entry of its time. The tester's check picked one of the two positions by a binary search, so it now expects the first, except in the replaced host's last part. It fails in 8 of 8 channels before the fix, and in none after it.

**Rejected.** Discarding the overlap would discard the new host's first keyframe in an ordinary takeover.

**Cost.** The offset is in the file, so a recording with such a bid has another checksum than before.

**Tests.** `TestEventsInTheOverlapOfTwoHostsPointAtTheHostThatWasOnAir`, `TestEventsInTheOverlapPointAtTheNewHostIfTheReplacedOneHasNoMedia`.
