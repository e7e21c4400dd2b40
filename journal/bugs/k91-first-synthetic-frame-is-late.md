# K91: a test process's first synthetic frame was seconds late

**Found by** the fixer of chance failures, a model. `TestChangesOfLostOutboxesAreRecoveredFromTheLog` got `channel.degraded` for `channel.live` in 2 of 14 runs on saturated cores. `TestNewerPublisherReplacesTheOlder` and `TestRestartedMonitorPostsTheStateAfterItsOutage` had failed in 28 of 42 and 38 of 48 runs with 20 copies on 4 cores.

**Cause.** The synthetic source generated its 16 MB of padding at its first frame, after the host had taken its start time. A loop over those bytes is slow under the race detector, so the first entry came 2.5 to 4.8 s after the origin's start on busy cores. The host then sent old frames in a burst, which the product rightly reported as degraded. Only the first hosts of each process were affected, and each shard is a process.

A second cause added load. The fixtures hide the signs of a busy machine from their nodes, but not the new verdict of starvation. All nodes of a process were found starved together, and each then probed for the CPU time of the whole process.

**Wrong guess.** These failures had been put down to a general lack of CPU time, and the first plan was to let the fixture accept `degraded`.

**Fix.** `NewSource` generates the same padding, in a third of the time, and the host takes its start time afterwards. The nodes of `servicetest` have no starvation monitor. No assertion changed.

**Check.** With 20 copies on 4 cores that were 96% busy, 237 of 237 runs of these three tests and two others passed. The two changes were not measured separately.
