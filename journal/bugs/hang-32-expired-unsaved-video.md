# HANG-32: video that expired unsaved got no outcome

**Found by** the core tester, a model. Both followers were full for 50 s, with a `retention` of 20 s. About 420 frames of each host were never acknowledged or discarded, so `Finish` waited for an hour.

**Cause.** The origin's log forgot expired proposals without telling the cutter. With an archive, the origin holds them instead, but followers with full disks ignore holds, and silently dropped each proposal below their floor.

**Fix.** A follower answers such a proposal with a report that has its floor. The origin drops the proposals that both followers have expired. Every 5 s, the cutter reports the frames of appended slots below that floor, or below the origin's own, with `Saved: false`.

| Option | Why not |
|---|---|
| Discard a slot at the age of `retention` | Replicas with room hold it for the archive, and can still save it |
| A follower acknowledges what it has expired | The frames would be on one disk only |

**Cost.** Reports use a field that they left empty, which earlier releases ignore. While a follower is of 5237dcef or unreachable, the outcome waits until the origin expires the slot itself.

**Test.** `TestVideoThatExpiresUnsavedIsReportedAsDiscarded`.

**Left,** as the last tester, a model, found: the archive's `show.json` gives such video the cause `expired`, not `not_saved`, and the replay keeps the undecodable pictures after it, up to the next keyframe. No fix was tried.
