# Frames of an ended show were in the next show's replay

**Found by** a tester, a model, once on saturated cores: after an operator's end and a reopening, the next replay began with a frame of the ended session. 36 directed ends did not repeat it. Reading the code gave two causes.

| Cause | Fix | Test |
|---|---|---|
| The origin's tick reads the record and ends the show, but the watch of the directory disconnects the host. If the watch was late, further frames arrived and waited. The next host's start cut them, as the first entry of its show | The tick disconnects the host itself. It also ends frames that wait for a show's first entry | `TestOriginTakesNoFrameOfASessionAfterTheOperatorsEnd` delays the watch, and got an entry of the ended session after the end |
| The backlog of a replaced host that was never live had no show. If it arrived after its successor's show had ended, it became a show of its own, or the start of the next one | It goes to the earliest open show that has a later session | `TestBacklogOfAHostThatWasNeverLiveJoinsTheShowOfItsSuccessor`, which failed in both cases |

The first cause matches the tester's observation.

**Cost.** None.
