# LOSS-51: a replay's lower rendition lost a new host's first keyframe

**Found by** the core tester, a model. A host with two renditions crashed, and one with a single rendition started offline, with frames captured 100 ms before its session. The playlist of `v1` lacked its first pictures, so those until the next keyframe did not decode. No gap was listed.

**Cause.** A segment starts with each session, but frames can precede that by up to 1 s. They fell into the previous segment, whose file of `v1` has only frames of `v1`. The next segment has no `v1`, and so the playlist names its `v0`, without the keyframe. In the reverse case, the new host's early `v1` gave the previous segment a file of `v1` that had the slate for all of the old host's time.

**Fix.** In a segment in which a session can start, each session that lacks a rendition contributes its nearest higher one to that file.

| Option | Result |
|---|---|
| Cut 1 s before the session | Rejected on paper: the old host's late frames then share the new host's first segment |
| Treat the early frames as an overlap | Rejected on paper: it moves the timestamps of every later segment of a running replay |
| **Substitute for each session** | Built. No boundary and no file of `v0` changes |

**Cost.** Such a file can have pictures of a higher bitrate than its rendition, as a substituted segment does. Shows from before rule version 2 stay as they are.

**Test.** `TestEachRenditionHasEveryPictureOfHostsWithDifferentLadders` draws both ladders and the lead. It failed at its fourth draw. The tester's case now holds.
