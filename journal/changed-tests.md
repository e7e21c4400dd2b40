# Review of changed tests

A model that did not write these changes read every removed or changed line of the tests since the last release. It ran something only where the table says so. It wrote the change of `TestRejectedChannelsBlockNoOtherAndSurviveARestart`, which this page therefore does not judge.

| Test | Was the original wrong? | Verdict |
|---|---|---|
| `TestStatusFollowsTheViewers` | Yes: it needed 200 for a list without a quorum | As strict, and it now requires the 503 |
| Playout delay, link delivery, audio delay and packet size, the count of replacements, `ErrLost`, cache headers | They were loose, or described the fixed behaviour | Stricter |
| `TestTailReachesBackToUnsavedVideo`, audio URIs, discontinuity and sequence numbers | They described a format or behaviour that a fix changed | As strict. The two tests of the wrap became one of 5,000 generations |
| `TestSilenceIsMarkedAsAFallback` | Yes: silence was served under the canonical URL | **Slightly weaker:** `no-store` is checked for the part's redirect, and not the segment's |
| `TestTimestampJumpWithALateTrackLosesNoFrame` | Yes: it declared a late track after the first frame | Stricter: 24 cases |
| Invariants of `timeline` | Late audio in another format had been dropped | Looser by 1.5 frames, only for such parts, which had no content before |
| `TestBacklogSurvivesTwoConcurrentRestarts` | No | Three sets of restarts, but **narrower:** only for a part whose entry names its frames. Another test requires that other parts are discarded |
| `checkCopies` of the replication simulation | It predates former replicas | **Weaker:** it also counts copies on them. `TestSimulation` passed 3,000 schedules with the old rule, so only the new schedules need this |
| The `replica` fixture | Yes: a pause of the process looked like a fault | Same assertions. The package no longer tests that a running node or healthy disk is not suspected |
| Other fixtures, mocks and signatures | | No assertion is lost |

## Earlier relaxations

| ID | Verdict |
|---|---|
| K64, K65, K66 | The originals were not wrong: they measured behaviour that later changes gave up. The replacements are weaker, and the originals are expected failures again |
| K69 | The original's last two assertions contradict a deliberate change. The higher backhaul is a weaker input. The original is an expected failure again |
| K75 | Restored for every slot that was announced or acknowledged |
| K76, a repeated event | Weaker. It applies only after a fault that destroys every copy, where a [repeat can still be saved](bugs/loss-3-repeated-event.md). But it excuses every earlier event, also for hosts whose session survives, for which that is fixed |
| K76, an outage of 28 s | The original was wrong, since such a show may end. The exemption is wider than needed: it lasts for the rest of the run |
| K76, recovery time | Sound: renditions have a limit of their own, and faults beyond the model got a stricter one |
| K76, event offsets | Sound: it compares with the nearer of two adjacent frames, and skips an event if either is unidentified |

## Cases that lost their precondition

A side with one replica starts no generation now, so the testers' cases of a hidden generation and of two lost replicas cannot reach their checks. For the first, that removes the cause. For the second it does not: with one of the two restarted on an empty disk, the show is live and a bid with a new `id` gets 503 (K27, one run on real processes).

## Changes after that review

Another model, which wrote none of these changes, read the tests' removed and changed lines after commit 097145b. It did not run them.

| Test | Was the original wrong? | Verdict |
|---|---|---|
| `TestHandOverAllLosesNoAppendedEntry` | Yes: it required c, although the origin rightly asks b if c is late | As strict on the appended entry, but **narrower:** b receives no messages, so the choice between two running successors is not tested here. `TestLeavingOriginPrefersAReplicaThatTheHostReaches` checks it in the state machine, but not through the service's `SetReachable` |
| `TestSilenceIsMarkedAsAFallback` | Yes, as above | As strict now: `no-store` is checked for the segment again |
| `TestStatusFollowsTheViewers` | Yes, as above | Unchanged since. The verdict holds |
| `TestPartsAfterATransientClockStepExpireOnTime` | No | **Weaker:** the same body is now an expected failure, because its fix could expire parts early and was undone. LOSS-12 is open for this case |
| `checkCopies` | No | Stricter: former replicas count only in schedules with long outages, and the retiring one in all |
| The retired rendition in `failover.test.ts` | Yes: it took any read for video | Stricter: the same assertions, and heartbeats must not keep the rendition open |
| `TestMemberWithEmptyDiskCatchesUpFromUnknownMembers` | No | The same assertion. The whole data directory is removed, and the member now runs all its services |
| Fixtures of `client`, `ingest`, `recording` and `registry` | | No assertion is lost |

## With frame streaming

The review tester, a model, read every changed test. No scenario and no threshold of the checker was loosened. These became easier, or cover less:

| Test | Change | State |
|---|---|---|
| The playout buffer's handover test | It announces the handover, and allows 6 s and not 2 s for the delay to return | The unannounced pause is back as two tests: one with a minimum delay, and the expected failure LIVE-14 |
| `TestLatePartsThatArriveInTimeAddNoDelay` | Parts are 25 ms late, not 120 ms | With 50 ms the delay rises by 25 ms, by design. The original is back, with a minimum delay of 780 ms |
| `TestDelayIsNormalSoonAfterAFault` | The same upper bound after 5 s, but the new, lower target only after 7 s | The original is back, with a minimum delay of 780 ms. The short buffer now has 6 s, and is up to 100 ms late at 5 s |
| The browser's two rejoin tests | Their proxy hides `adapts` | The test of a long show now also runs where the edge chooses. A return between keyframes is tested only where the player does |
| `TestSellerFollowsAnUplinkThatCollapses` | Its times are checked only with `-measure` | Left |
| `TestEachJumpOrPauseIsOneDiscontinuityOnAllTracks` | 64 ms, not 50 | The margin is now whole audio frames |
| The emulator's capped last mile | It hides one round trip of its queue from the server, not 200 ms | That helps the edge's adaptation, whose results over the kernel's TCP are worse |

`TestBenchFailsWhenAudioDrifts` changed after that review, and has no second reader. It suspended video for 3 s, which the origin covers with repeated pictures, and had reached audio-only only through the old ladder's step down. It now suspends for 9 s, with the same assertions. The drift is then 82 and 88 ms in two runs, and 1 ms with the safeguard.

## With transcoding, replay and the controller's trade

A tester, a model, read the changes to existing tests and to the checker. These remain less strict. Two excuses of `P3.skip` were removed afterwards: a hole that is open at a show's end is reported, and filler in a chunk explains only the frames whose time it covers.

| Test | Change |
|---|---|
| The checker's `P3.gap_cause` | The end of a derived rendition counts as a ladder step if the viewer's path is impaired. At first any signalled gap of such a track was explained |
| `sobel-reduced.yaml` | The 31,840 viewers of the lost edge site take whole parts |
| `scarce-cpu.yaml` | A new workload, with a tenth of the read-back. Its limits on lateness were set after the run |
| `TestEdgeStepsDownWithoutARequest` | Whole parts over the model of TCP may have 2 late samples, and had 1 |
| `TestChromiumPublishesByWHIP` | Two layers may have discontinuities, because Chromium drops its top layer on slow cores |
| `TestLateRenditionsTakeTheirRanks…` | Ranks may take a keyframe interval for each rendition. It is stricter on loss |
| The flapping-link tests of placement | They flap forms, and no longer renditions |
| [Two browser tests](browser-tests-on-slow-machines.md) | The seller's audio count, and hls.js at 1 fps |

## For a CI that does not depend on the machine's pauses

A tester, a model, read the changes to existing tests and to the checker after commit 0ddc6245. It wrote none of them and did not run them.

| Test | Was the original wrong? | Verdict |
|---|---|---|
| `TestSmokeScenarioPassesAndItsHistoryGivesTheSameReport` | In part: the load generator's lag also measures the machine | **Looser:** without `-measure`, a slow generator no longer fails it. The scenario, its thresholds and every promise are still required |
| Expected failures and planted bugs | No | **Less coverage in `.ci/run`:** only `.ci/known-bugs` runs them. No expected failure could fail CI, but a planted bug that went undetected did. The bodies are unchanged |
| `TestStockPlayersShowTheHost`, video.js | Yes: Chromium's fake audio device loses time when it lacks CPU | Same assertions, but a **weaker input:** the page plays faster to regain that time, which a stock page does not |
| `TestPlayerOnAnotherOriginLeavesASilentHTTP2ConnectionToItsOnlyEdge` | Yes: it counted the join's silence | The limit on silence is the same. **Slightly looser:** the state may return to `playing` later than 3 s |
| `TestSellerSurvivesTheLossOfTheOriginsSite` | Yes: an origin may move after a pause | As strict on the failover. It no longer checks that the origin is in the channel's region |
| `TestPlayerShowsOpenGOPsWithABPyramid` | Yes: its 4 s included the join | As strict on open GOPs. It no longer bounds the join |
| `TestChromiumPublishesByWHIP`, `TestSellerSwitchesDevicesMutesAndHidesThePage` | Yes: the microphone dropped samples, and the muted time was assumed | As strict |
| `TestAccessIsWithdrawnWhileAnEdgeIsCutOff`, `TestFFmpegKeepsAudioWhileVideoIsLost` | Yes: they could start before the show | As strict |
| Two property tests, and `TestDerivedRenditionsHaveTheTimesKeyframesAndPicturesOfTheSource` | No | Same assertions, with a fixed seed, and with the cases in turn |
| The checker's `P3.skip` and `P3.gap_cause` | They accepted too much, as the previous section says | Stricter |
| `TestUplinkJitterWithoutACapDelaysVideoByUnderOneSecond`, the check of capture order | No | Stricter: an ordinary test with two more cases, and no tolerance of 1 ms |
| `TestStockPlayersShowTheHost` and the seller's tests | Yes: they cannot read the barcode of a derived rendition | Same assertions, but **narrower:** their channels have `transcode: off`, which is not the default |
| The tests of `transport/link` and `ingest/timeline` | No | They run without the race detector. Neither package nor its tests has a `go` statement |

## With the fixes after 5237dcef

Four testers, models, read the changes to existing tests. They wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `checkSiteLoss` in `test/frames` | No skip, and shows that end or have no next host. It settles for 75 s, not 45, and imitates the election | Stricter overall |
| The viewer of `test/frames` | It releases chunks by the product's `AllowsChunk`, as an edge does | Was looser, because `checkViewers` did not see the chunks that this rejects. Each replica now also has the original viewer, which takes them |
| `TestAudioThatResumesFromItsOldTimestampStaysAligned` | A pause of 140 ms was corrected after two sender reports, not one | Was looser. [The system is fixed](bugs/loss-44-source-protocols.md), and the original assertions are back |
| Two vectors of `ladder.json` | A second collapse ends the delegation, and a proxy's lag is 1,100 ms, not 700 | **Looser** |
| `TestViewerStepsDownByItselfBehindAProxy` | The proxy is visible, with the same 1.5 s. A new case with a hidden proxy allows 2 s | **Looser** for a hidden proxy |
| `restore/plan_test.go`, `restore_test.go` | Expected versions come from `raiseVersion`, and an equality is a lower bound | **Slightly looser.** `sequence_test.go` checks their order |
| `TestEventBetweenShowsIsNotSavedInTheNextGeneration` | It waits until the lost origin is silent, since a call that was sent to it now has an unknown outcome | Same assertions, **narrower** |
| `TestOpensDataOfEarlierReleases` | It ignores the new field `absent_parts` | As strict on the earlier fields |
| `TestChunksStopSoonAfterTheLastSavedEntry`, `TestReadFragment`, `TestFullDiskRefusesVideoFirstAndRetentionFreesIt`, `TestVersion1FilesOpen`, `sender.json`, the tests of SRT, Opus, playout, the archive and `init`, and the fixtures of replicas, shows and the virtual edge | They follow a fixed behaviour, a new field or a signature | As strict or stricter |
| Two rows of `TestOriginsLeaveANodeThatStaysBusyAfterItHasDelayedViewers` | Slow ticks are reported as lag, which they now are | Same expectations. Read by the coordinator, a model |
| `regional-overload.yaml` | 180% again, not 150% | Stricter. Read by the coordinator |
| The emulator's egress cap, and the mock edges | A viewer behind the cap sees another address, and so a proxy. Its buffer is unchanged. Browser tests on loopback now use the player's ladder, so only mocks cover the edge's choice in a browser | **Narrower.** No second reader |
| The restore of the shows' simulation | It writes `lineage` | No assertion changed. No second reader |

The original tests of LOSS-9, SEC-2, WRONG-7, WRONG-24 and LIVE-8 are back as expected failures.

## A second reading of the three loosened tests

A model that wrote none of the changes read and ran them.

| Test | Finding | Now |
|---|---|---|
| Two vectors of `ladder.json` | The originals were wrong: they required one response for audio and video on a path that is not known to be direct, which was LIVE-17. Their replacements run on a direct path, where 5237dcef also allowed 1,100 ms | Two more vectors have the originals' inputs on an unknown path. The ladder must step down 20 ms and 200 ms sooner than it had to, and never delegate |
| The hidden proxy's 2 s | The original's input, an edge that reports no round trip, still has 1.5 s. The hidden proxy is a new input. At 1.5 s it fails with the same silence of 1.685 s at 5237dcef and now, in 10 runs each | Unchanged. No limit was loosened |
| The restore tests' versions | The original formula was wrong, since a second restore could lower a version | The expected versions are computed in the test, without `raiseVersion`, and the lower bound is an equality again |

That model changed these. The tester of the speed work, a model, read them and agrees:

| Test | Change |
|---|---|
| `TestViewerDeliversLiveEventsWhileMissedOnesAreUnavailable`, and the vector of the same rule | They required WRONG-36, and now require the order. One more vector answers its holes before it expects events |
| `TestDownloadOfAnUnknownVersionResumesOnlyIfTheRecordingIsFinal` | Its first assertion required WRONG-37, and is gone. The second also covers a part that is found absent later |
| `TestRestoreKeepsADeletionThatARegionalDirectoryHas`, an expected failure | Replaced: the channel must return [ended and private](bugs/sec-16-restore-reopens-channels.md), not stay deleted. **Weaker** than what it asked |
| `TestReplicaDeliversWhatTheOriginCannot` | Its old notification follows the longer retry age |

## Changes with the speed work and the last losses

The tester of the speed work, a model, read the first six.

| Test | Change | Verdict |
|---|---|---|
| `TestMinuteOfEveryHostsBacklogIsSavedInTimeAt80PercentLoad`, an expected failure | The limit was the 5 minutes for which hosts kept a backlog. They now keep it for an hour, and the rate is unchanged: it takes 719 s | **Looser.** At the reader's request the limit is 900 s, not the hour |
| `TestRestoredFrameIsSavedWhenAHostContinuesAfterALongOutage`, an expected failure | It restores before the host continues, as the origin now does | **Easier input.** It assumed an order that the reader broke on real processes. That is fixed, with a test of its own |
| `regional-scaling.yaml`, which is new | Its first criterion, a p95 of 450 ms, failed while the node streamed everything. It became a p50 of 490 ms, and with `--pin` a streaming share of 1 | **Looser on delay**, and changed after the first results. Both releases are measured with it |
| `TestSlowVideoIsNotSentTwice` | One line keeps both of its hops on the simulated network | As strict |
| The emulator's egress cap | See above | Narrower: no scenario with that cap tests the edge's choice of rendition |
| The restore of the shows' simulation | See above | Only its input changed |
| `TestStreamStaysTimelyWhileARelayIsSlowOnlyUnderLoad`, an expected failure | Deleted, since its fake relay has no verdict. The simulation's cases with a quota and `TestNodeThatIsSlowOnlyUnderLoadRecoversWithItsQuota` replace it | **No second reader** |
| `background-steal.yaml`, `starved-edge.yaml` and the detector's tests, which are new | After failures, background stops became 10 to 30 ms, not 20 to 50, and the detector may be late in 12.5% of its cases. The edge's stops became 80 ms, not 150, after the earlier code passed once | **Fitted to the results.** No second reader |
| `TestDeletionThatWaitsForUnsavedFramesMakesTheChannelPrivate` | Removed with the 503 that it required. `TestChannelWithUnsavedFramesCanBeDeleted` checks that the channel is ended and private | No second reader |
| `TestGatewayKeepsItsBacklogWhenTheEncoderRestarts`, `TestReplacedPublisherSavesItsBacklog`, `TestArchiveDirectoryThatIsNotMountedTakesNoFile` | More encoders, more assertions, and a second node whose first writes are retried until its link is up | No second reader |
| Fixtures, simulations and planted bugs of replicas, replication, streaming, distribution, ingest and the publisher | They follow new signatures. The replicas' fixture has three shards | No limit changed, by their authors' accounts |

## Changes with the fixes for a lone replica and for final recordings

| Test | Change |
|---|---|
| `TestEntryThatALoneReplicaServedSurvivesTheLossOfItsDisk`, an expected failure, `TestPartThatARestartedReplicaServedSurvivesTheLossOfItsDisk` | They required that the lone replica serves the slot, which [excludes its survival](bugs/loss-9-disk-loss-and-restart.md). They now require that it holds the slot, and that it survives if served. The part must survive in any case. The variant that excused a provisional answer is gone |
| `TestReadIsProvisionalOnlyWhileOneDiskIsKnownToHaveIt` | Replaced by `TestLoneReplicaWithholdsTheEndOfItsLogAfterARestart`, with its assertions for an older entry. **The last entry now answers 503** |
| `TestLostReplicaIsReplaced`, `TestDrainedOriginIsReplacedWithItsHistory` | **They wait until the new replica knows of the second mark** before they stop the last other one |
| `TestRecordingDoesNotChangeWhenALostNodeSuppliesAPart`, an expected failure | It had no registry, so no fix could pass it. It now runs on real processes |
| `TestResumedDownloadDoesNotJoinTwoVersions` | Its last step required a 206 for the requests of WRONG-37. It now resumes another client |
| `TestIdleTimeAfterARestartIsNoLoss`, an expected failure | It required `off_air`, which the log cannot show. It requires the new cause `interrupted` |
| `TestEventDoesNotWaitForTheMediaOfASlowUplink`, an expected failure | More inputs, a limit of 6 s in place of 8, and checks of the time and the frames |
| The cutter's invariant "backlog frame is out of reach" | It adds the entry's backlog delay, as the format does. No earlier test of that simulation needed it |

## A second reading of the changes without one

The fixer of chance failures, a model, wrote none of these changes. It ran each original that it restored.

| Test | Verdict | Now |
|---|---|---|
| `TestStreamStaysTimelyWhileARelayIsSlowOnlyUnderLoad` (K50) | **Weaker.** Its replacements need a verdict of starvation, which a node that fills its stated cores does not give | The expected failure is back: 600 ms against 280 |
| The detector's allowances | **Fitted to the results** | Two expected failures of LIVE-22 allow nothing. Of 200 verdicts, 11 and 21 are late under two of the faults, and 8 of 600 peaks starve a machine |
| `background-steal.yaml` | **Easier input** | The second of those tests has its original stops of 30 and 50 ms. The original scenario moved nothing in virtual time with a third of its channels, and was not run on real processes again |
| `starved-edge.yaml` | The same limits. Shorter stops are harder to detect, and the earlier code failed only with them | As strict |
| `TestChannelWithUnsavedFramesCanBeDeleted` | The 503 was HANG-30. The record must still be ended and private, and also keyless | Stricter |
| `TestGatewayKeepsItsBacklogWhenTheEncoderRestarts`, both changes | The first entry's tracks depended on the order of connections, and the last one's on the reconnect delay. It checks every session's tracks. Encoders that all leave during the outage are in `TestEncoderThatRestartsInAnOutageReplacesTheHostThatTookOver` | As strict |
| `TestReplacedPublisherSavesItsBacklog` | More assertions, but **narrower:** the host returns at least 8 parts after its replacement | The original is back as `TestPublisherThatReturnsJustAfterItsReplacementSavesItsBacklog`, and passes |
| `TestArchiveDirectoryThatIsNotMountedTakesNoFile` | Only the writes that must succeed are repeated, as the service repeats them | As strict on the refusals |
| LOSS-37's 900 s | Sound for present hosts. **Looser** for those of 5237dcef, which keep a backlog for 5 minutes | The original is the expected failure `TestMinuteOfEarlierHostsBacklogIsSavedInTimeAt80PercentLoad` |
| LOSS-35's input | **Easier.** An origin continues without the chunks of a replica that does not answer in time, so the original order can occur | The original is the expected failure `TestRestoredFrameIsSavedAfterTheLogHasContinuedPastALongOutage` |
| SEC-16's expectation | The original contradicted LOSS-36. The replacement was weaker, since earlier tokens opened the channel | `TestChannelThatReturnsFromItsDeletionRefusesEarlierTokens` covers that since its fix |
| `regional-scaling.yaml` | The p95 stood for "streams 95% of its channels". With `--pin`, as the docs run it, all must stream. **Looser** without `--pin`, and on the tail of the delay, which only the budget bounds | Unchanged. Its published results use the new criterion |

## A second reading of the last fixes' changes

The same model read the removed and changed lines of the tests after 25d04083.

| Test | Verdict | Now |
|---|---|---|
| `TestVideoContinuesWhenAHostStopsItsTopRenditions` | **Weaker** without `-measure`. The original passed 6 of 6 runs, side by side on 4 cores, so it cannot be an expected failure | `.ci/known-bugs` runs it with `-measure`. Limits of a fraction of a second stay out of CI |
| `TestLateRenditionsTakeTheirRanksAndLoseNoPicture` | Stricter on loss, **weaker** on the ranks of five renditions | The expected failure `TestFiveLateRenditionsAlwaysTakeTheirRanks` has the original's ranks |
| `TestPauseAndStallAreDistinguishedOnAnUplinkWithoutSpareCapacity` | **Weaker:** cases that passed now fail, as the price of LOSS-44 | `TestPauseIsFollowedOnAConnectionThatIsNeverIdle` is an expected failure with exactly those cases |
| `TestRegionWithOneChannelKeepsAudioAtTwiceItsBitrate`, an expected failure | A harder input, 16 idle links for 6 | The original passes, and is an ordinary test |
| The lone replica's tests, and the two that wait for the second mark | **Weaker on availability.** The originals required an answer that a disk's loss could undo, which was LOSS-9. Stricter on loss | Unchanged |
| `TestResumedDownloadDoesNotJoinTwoVersions`, `TestIdleTimeAfterARestartIsNoLoss` | The first required WRONG-37. The second required one of two causes that have the same log | As strict |
| `TestFlushOutputsTheFramesBeforeAPauseAndNoneAfterIt` | The last frames now need `ConfirmPause`, and are only recorded. It still requires every frame | As strict on loss. **Narrower:** viewers do not get those frames |
| The SRT test's stream ID | Audio with video's stream ID is no valid transport stream | As strict |
| `TestPicturesAfterALongPauseFollowNoSlate` | It accepts blank pictures, which are no IDR pictures, and forbids every dependence on a slate. `TestReplayDecodesThePicturesAfterALongPause` decodes such a replay | As strict |
| The expected failures of WRONG-31, WRONG-32, WRONG-34, WRONG-41, LIVE-24, LIVE-30 and LOSS-30 | Each is an ordinary test with more inputs, or on real processes | As strict or stricter |
| The restore tests with a suspension, the cutter's reach, and fixtures | They follow a fixed behaviour, the format or a signature | As strict |

## Earlier relaxations that were left

| Change | State |
|---|---|
| `P3.skip` accepts filler, and `P3.gap_cause` the end of a derived rendition | Kept. Filler excuses only the time that it covers, and the end only an impaired path, where a ladder step is allowed too |
| `scarce-cpu.yaml`, `sobel-reduced.yaml` | **Not restored.** They need 32 idle cores and many machines, and were not run |
| Failed handovers between load generators | Kept. One that breaks off runs at home, and its lateness counts against validity. The other comes at the run's end |
| Two deleted expected failures of LOSS-10 | **Not restored.** They tested sessions of 0.4.0 through code that was replaced. LOSS-45 describes the faults |
| `TestEdgeStepsDownWithoutARequest` | The original is the expected failure `TestStepDownOfWholePartsCostsOneSampleOfVideo` (K89): two samples lack video, in 5 of 5 runs |
| The link tests' one seed | With 10 seeds, four cases of `TestFaults` miss their rate by up to 2%, two of the shares by 2 and 11%, and one of bulk by 11%. Two expected failures (K60) run them |
| Four seeds of `test/frames` beyond CI's 150 | **Not added,** and not run |
| `TestBenchFailsWhenAudioDrifts` suspends for 9 s | As strict. Repeated pictures cover 3 s, so the original input no longer reaches the drift that it must detect |
| Packages without the race detector | Still no `go` statement in them |
| The smoke test's generator lag | `.ci/known-bugs` checks it. The seller's uplink times and hls.js's throttle **remain unchecked** without `-measure` |
| Failover tests on a memory file system | `.ci/known-bugs` runs six of them on a real disk, where they pass, so they cannot be expected failures. CI does not: [other writers of its disk](browser-tests-on-slow-machines.md) have failed it once, and 46 passing runs here say little about that |
| `transcode: off` for sellers and stock players | **Not restored.** A pause starts a derived rendition, whose barcode the recorder cannot read, so the tests would fail by chance. The other end-to-end tests of shows use the default |
| The other easier inputs of the browser tests | **Not restored,** for the reasons in their sections above |

## A second reading of commit 39f37cca

A model that had not written the commit read its three expected failures. It did not run the two browser tests.

| Test | Verdict | Now |
|---|---|---|
| `TestHLSViewersThreePartsBehindAreNotTakenForTheBacklogOfJoins` | The same limit, with a harder input. **Narrower:** no test had the original input, which passes. It now fails mainly through the late start: a node for 20 admits 30, and 27 if the viewers lag by 0 or 1 parts, in 20 of 20 runs each. The ordinary test that shares its helper is unchanged | The original is the ordinary test `TestHLSViewersWhoAtOnceFetchThreePartsBehindFillANodeToItsCapacity` |
| `TestHLSJSKeepsAudioThatArrivesOnceASecond` | Stricter: the same input and limit must hold in 25 runs | Unchanged |
| `TestVideoJSStepsDownToADerivedRendition` | Stricter: the same input and limit must hold in 10 runs | Unchanged |

In the last two, any failure of any run counts as the bug. A missing browser or player now skips only the subtests, so `.ci/known-bugs` reports an unexpected pass in place of a skip. Once the bugs are fixed, all runs must fit the 10 minutes of `knownbug.ExpectFailure`, or the repetition must go.

## Second readings of the changes after commit e4710d8a

Each reader is a model that did not write the change.

| Test | Was the original wrong? | Verdict |
|---|---|---|
| K92's test | Yes | As strict |
| `TestRestoredFrameIsSavedAfterTheLogHasContinuedPastALongOutage` | Yes: it could never pass | The replacement had dropped `checkEntries`, which is back |
| `joiner.json`, three delays of 300 ms | They described the removed wait | As strict in Go. In TypeScript the delay was the only sign of an acceptance, as a mutation showed, so that test now checks `accepted` |
| `TestLongerPathRegainsVideoWhileAnotherDestinationHasLateAudio` | No | As strict: its body moved into a helper |
| `runWriteSchedule` and `clock.json` | They assumed that a session starts with its publisher | As strict |
| `TestOnePingIsOutstandingUntilItsResponse` | No | The same assertions, but **narrower:** only for ffmpeg. No test checks the round trip or a wrong response of another client |
| `checkArchive` of `test/frames` | Yes: it took a substituted picture for a repeat | As strict, and it also requires one track for each encoder run |
| `TestMethodsRefuseEdgesAndRemovedNodes` | No | Edges may call one more method, `replica.read_segment.v1`. It returns only live entries, which their subscriptions give them too |
