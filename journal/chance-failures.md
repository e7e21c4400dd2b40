# Chance failures of the tests without a browser

**Problem.** CI failed twice because one real-time test failed by chance, and it never reruns a test.

**Method.** About 1,750 runs of end-to-end tests and 4,800 of other tests or shards, with the race detector and up to five jobs on each pair of cores. Most runs had injected pauses: SIGSTOP of all the test's processes for up to 100 to 600 ms, or of a random fifth of them for up to 300 ms. For comparison, a 10 ms timer on one of those cores was never 50 ms late in 75 minutes, with about 2% of the machine's CPU time withheld by the host.

| Test | Evidence | Cause | Change |
|---|---|---|---|
| `TestBlockedUDPPortIsNamedInTheLog` | 4 of 40 runs without pauses, and 0 of 40 after | A product race. The peer closes the former connection when it accepts the next, and the dialer warned only if it still had that connection | The peer remembers when it last connected |
| `TestAccessIsWithdrawnWhileAnEdgeIsCutOff`, `TestFFmpegKeepsAudioWhileVideoIsLost` | 3 of 5 and 1 of 5 runs with pauses of up to 150 ms | Their first request could reach the edge before the show did | They wait for the playlist |
| `TestSmokeScenarioPassesAndItsHistoryGivesTheSameReport` | Every run with such pauses | It required the load generator's timers to be at most 100 ms late, which measures the machine | Only `-measure` checks the generator's lag. The checks of the product are unchanged |
| `TestDerivedRenditionsHaveTheTimesKeyframesAndPicturesOfTheSource` | Once, on saturated cores | ffmpeg at nice 19 did not exit within 2 s | The cases run in turn, so that they do not compete. Other load can still starve it |
| Two property tests | Reading. 20,000 random cases of each passed | A random seed | `property.Check` |

The first was the most likely to fail in CI, and pauses did not reveal it. A plain run of the whole suite did. Its passing runs took from 2 to 16 s, and its limit is 17 s, so the spread of a test's duration is worth watching.

**Left unchanged.** These failed only under conditions well beyond those measured. The causes are read from the logs, and were not confirmed by experiment.

| Condition | Tests |
|---|---|
| Pauses as long as SRT's latency of 300 ms | The lossy case of `TestFFmpegLosesNoFrameOverSRT`. Without pauses, 80 of 80 such streams were complete |
| Pauses of the origin alone that cause a failover | `TestEncoderVariantsAreServedWithoutLoss`, and two transcoding tests that expect the first placement |
| Pauses of up to 400 to 600 ms | The smoke scenario's delay, ffmpeg falling behind the playlist, `TestCallsSucceedWhenAllNodesDialAtOnce` |
| Saturated cores | Tests with a transcoder, the Opus converter's exit within 2 s, `TestNewerPublisherReplacesTheOlder`, `TestChangesOfLostOutboxesAreRecoveredFromTheLog` |

**Wrong guess.** One failure of the S3 outage test looked like a missing retention hold. The injector's SIGCONT had probably undone the test's own SIGSTOP of MinIO: 25 of 25 runs passed once it left MinIO alone.

**Time.** Expected failures and planted bugs moved to `.ci/known-bugs`. An ordinary run still checks that each planted bug applies to the source. CI pins MinIO, and the dependencies of h2spec, which has no `go.mod`.
`transport/link` and `ingest/timeline` start no goroutine, so the runner builds them without the race detector, like the simulation. Their shards fell from 760 s to 110 s in all, and CI's longest one from 279 s to 37 s.

## A second search

CI failed once more ([K79](bugs/k79-gateway-restart-test.md)). The tests without a browser that were added after 5237dcef then ran in about 2,700 processes, 6 to 20 at a time on 4 cores that were mostly 89 to 97% busy, with the race detector. Most had pauses of up to 60 to 150 ms.

| Finding | Change |
|---|---|
| [The race detector crashes in `synctest` bubbles](bugs/k90-race-detector-crash-in-virtual-time.md) | Those tests run with one thread |
| [A process's first synthetic frame was seconds late](bugs/k91-first-synthetic-frame-is-late.md) | The host starts after its source is ready. The two ingest tests of "Left unchanged" now pass on saturated cores |
| One property test had a random seed. Found by reading | `property.Check` |
| Three tests gave nginx a port from the ephemeral range, after closing it. Found by reading | `servicetest.ReserveAddress` |

`TestCallsSucceedWhenAllNodesDialAtOnce` did not fail with these shorter pauses. The browser, transcoder, SRT and encoder tests of "Left unchanged" were not repeated. `TestPausedFFmpegEndsTheConversion` failed 4 of 4 runs, because the injector's SIGCONT undid its SIGSTOP.
