# WRONG-32: lost webhooks, a healthy status and a late end

**Found by** testers and reviewers, models.

| Symptom | Fix | Cost | Test |
|---|---|---|---|
| A webhook was dropped once its receiver had failed for 5 minutes | It is retried for 24 hours. A draining node keeps the old limit for deleted channels, for which its drain waits | A receiver that returns gets old changes first | `TestNotificationOutlastsAReceiverThatFailsForAnHour` |
| `livedge status` exited 0 after a replica's removal without a spare | `GET /v1/nodes` has `channels_missing_copies`, and the command fails on it | It also fails during that repair | `TestDeadRegionalNodeCanBeRemovedWithoutASpare`, for the field |
| An `/end` from a clock that was ahead ended a later show | The reopening lowers its time | None | `TestReopeningCorrectsAnEndFromAClockThatWasAhead` |
| The clock was still ahead at the reopening | The origin of a running show clears an end that is in the future, which nodes ignored until then anyway. Lowering it would have disconnected RTMP encoders, which take any other time for a new end | One commit. It needs the registry before cluster time reaches that end | `TestEndAndReopeningByAClockThatWasAheadEndNoLaterShow`, on real processes. The expected failure of that name asked one function for what only the record can know |
| The seller's page reported an operator's end after the reopening | Once its status request is accepted again, it says that the channel is open | None | `TestSellerPageStatesAfterADoubleTapAReloadAndAnOperatorsEnd` |
| The browser's own full screen showed no bids | The newest three are captions there. The code for iPhones was not run | None | `TestPagesShowThumbnailsAndPlayAReplayWithItsBids` |

**Not changed.**

- `channel.unavailable` needs the registry's quorum, and no fix is possible. A site gets the same messages whether the other two are lost, or only cut off from it while they continue the show. In the second case its notification would be false, and would stop the auction's clock until the partition ends.
- Viewers play media that is steadily under 4 s late, which is how `live` is defined. A delay that [keeps rising](wrong-late-media-reported-live.md) is `degraded` from 1.8 s on.
