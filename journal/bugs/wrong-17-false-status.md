# WRONG-17: the status was false in a handover and after the loss of a region

**Found by** the API tester and the console tester, both models.

## A live show was listed as `ended`

**Cause.** Only an origin reported a show. The old origin's report could be from after a handover and the new one's from before it.

**Fix.** Every replica reports each unfinished show. Without an origin's report, the state is then `unknown`. Letting the old origin repeat its last report was rejected: one that restarts remembers nothing.

**Cost.** Two more entries for each live show in the reports and in the controllers' answers. A controller of an earlier release lists the new value, `running`, until it is upgraded.

**Tests.** `TestFollowerReportsARunningShow`, `TestShowIsNotEndedBetweenTheReportsOfTwoOrigins`.

## The timeline lacked losses and returns

**Cause.** A region was observed only while one of its nodes reported, and each activation began without a past. A lost region was never recorded, a return under another controller was missed, and a node that changed its controller could count as lost.

**Fix.** The first running controller of each region checks its nodes by their links, against the last state in the shared timeline. An isolated controller would blame all other regions, so its events are provisional: it removes them when it meets a controller that ran throughout.

**A second attempt.** A checking tester, a model, found two faults in the first. A node without inbound UDP still sends reports, and "returned" every 9 s. A paused region was recorded after 12 s, because a first connection to it is not silent until its handshake times out. A return now needs a working link for 3 s, and a loss only the absence of any sign of life. `TestOnlyALastingStateIsALossOrAReturn` checks that rule; the faults themselves were shown on real processes.

**Tests.** `TestTimelineHasTheLossAndReturnOfAWholeRegion`, `TestProvisionalEventsAreCopiedOnlyOnceConfirmed`. `TestNodeThatChangesItsControllerIsNotLost` also passed before the fix.
