# LIVE-29: a site whose link sheds video answered 503 for parts that a lost site had listed

**Found by** a model that read the limits of [WRONG-5](wrong-5-listed-part-410.md). On processes, three channels were watched only at one site, which was killed. The other site had a cap, and shed video of its own four channels. The checker's probes of listed URIs got 503 there.

**Cause.** Over such a link a join gets 1.5 s of entries, because the window travels as Audio and would delay live audio. Nothing brought the older ones.

**Fix.** A request for a part or segment before the window, or in a hole of it, reads the preceding segment from the nearest replica, and so on back to the requested one. The response is a large call, which travels behind audio. Viewers share each read, a node runs four at once, and none starts while the channel's live entries are over 1 s late. Video is the slate, as for any part that the link sheds.

Sending the whole window unless the link sheds lowest renditions was not built. It would put 5 s of audio for every cold channel before live audio, just when a lost site's channels all arrive.

| Cap, with 450 kbit/s of audio | `P2.fetchable` before | After | Longest audio gap before | After |
|---|--:|--:|--:|--:|
| 3 Mbit/s | 11, 18 | 0, 0 | 0 | 0 |
| 1.2 Mbit/s | 18, 23 | 0, 2 | 21 ms | 43 ms |
| 0.9 Mbit/s, and the loss is silent | 12, 10 | 9, 9 | 956 ms | 434 ms |

Each figure is one run, with four clusters on five cores.

**Open.** Near twice the audio bitrate the old audio does not fit into 2 s. Three channels need about 0.9 Mbit for 4 s, and the link has about 0.35 Mbit/s left. Those requests got 410 after 2.1 to 2.7 s, when the part had expired. A segment of an earlier generation or access version is not read.

**Cost.** A new method, `replica.read_segment.v1`. Replicas of earlier releases refuse it, and the edge then answers 503 as before. A request that ends in 503 can take up to 3 s, where it failed at once.

**Tests.** `TestPartsBeforeAShortWindowAreReadFromAReplica`, `TestPrecedingSegmentIsReadAgainAfterAFailure`, `TestPrecedingSegmentIsNotReadWhileLiveEntriesAreLate`, `TestPrecedingSegmentOfAnotherAccessVersionIsNotServed`, `TestPrecedingSegmentIsReadOnlyWhileItIsLive`.
