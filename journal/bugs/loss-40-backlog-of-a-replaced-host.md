# LOSS-40: a replaced host dropped its backlog

**Found by** the sources tester and the clients tester, both models. A host that was replaced during its outage lost all it had captured. A gateway whose encoder restarted after another host's takeover lost 614 frames, and its encoder was refused although it was the newest.

**Cause.** An origin took frames from one session only, so code 2 ended a publisher. For that reason the gateway continued its old session for a restarted encoder, and the old session's start time then decided against it.

**Fix.**
- A replaced publisher, in Go and in TypeScript, connects again with `is_replaced` and sends its backlog against credit. The origin saves it under the session state that restored chunks already use, so nothing reaches viewers.
- Frames from the first live frame of a newer session on are discarded. The origin reads that time from the index, so it is the same after a failover and after several takeovers.
- The gateway starts a session for each encoder, and lets up to three earlier ones drain.
- The catalog appended the period of any unknown session or discontinuity. For a replaced host's backlog, that would have put all later frames of the live session at one position. It now inserts the period in the order of sessions.

| Option | Why not |
|---|---|
| `WriteFrame` returns `ErrReplaced` at once | A program then calls `Close`, which drops the backlog |
| The newer session's start time is the limit | A publisher can be opened long before its first frame, and a third host hides the second |
| Keep the replaced session's ranges, to repeat their acknowledgements | It saves only the duplicates of the last 0.4 s, which readers merge anyway |
| Give the gateway's session a second time for its priority | Recordings and catalogs order frames by session |

**The first version was incomplete,** as its tester, a model, found. It took the first entry of the newer session, which at a new origin is a hold that covers the outage. A host that was replaced in a failover therefore lost that time, 9 to 12 s after an outage of 12 s. Holds no longer count (`TestHostThatIsReplacedInAFailoverSavesItsBacklog`).

**Cost.** A Start has one more optional field. A replaced Go or browser publisher stops only after its backlog, normally within a second. Each takeover reads up to 6 minutes of entries, and saves the last unacknowledged frames twice. A new gateway that publishes to an origin of 5237dcef loses what an earlier encoder has not sent within 1.5 s of an outage's end, so upgrade the cluster first. A catalog that a node of 5237dcef builds during an upgrade still appends such periods.

**Tests.** `TestReplacedPublisherSavesItsBacklog`, `TestEncoderThatRestartsInAnOutageReplacesTheHostThatTookOver`, `TestBacklogOfAReplacedHostWithoutAPeriodMovesNoOtherFrame`, and "a publisher that is replaced in an outage stops after its backlog". `test/frames` no longer excuses the frames of a replaced host.

**A false alarm.** The record tester's soak counts every discarded frame as a loss, and reported 79 in two runs. All were of a replaced host, and were captured in the 0.6 s after its successor had reached the origin. Release 5237dcef reported no outcome for such frames.
