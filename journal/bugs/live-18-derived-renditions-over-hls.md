# LIVE-18: video stayed away, or too low, when renditions came and went

**Found by** the workloads tester and the clients tester, models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| No video for 7 to 8 s after a host stopped its top renditions | The origin continues a stopped track with repeats for 1 s and blank pictures for 6 s. Those parts are present, so the edge kept offering it | A blank rendition is unavailable while another has pictures | `TestBlankRenditionIsUnavailableWhileAnotherHasPictures`, `TestVideoContinuesWhenAHostStopsItsTopRenditions` |
| After the origin was killed, LL-HLS viewers whose links carry 400 kbit/s stayed on 120 for 32 to 66 s | The switch budget charged the steps that the absence forced | Such a step is free, and so is a step down in the next 8 s. A step up by the ladder still costs | A ladder vector for both players |
| A Go viewer over LL-HLS with a `MaxBitrate` of 500 kbit/s stayed on 1.5 Mbit/s after a transcoder had started | It refreshed its session every 5 minutes, and the browser every 30 s | Both refresh it every 1.5 s while they exceed their maximum | `TestHLSViewerAboveItsMaxBitrateFindsARenditionThatStartsLater` |

**Rejected.** Withdrawing a rendition at its first repeat would save a second, and would withdraw one with a low frame rate between its pictures.

**Cost.** An LL-HLS viewer whose maximum is below every rendition makes one more request every 1.5 s.

**Open, and without a test.** After a region's cap, five LL-HLS viewers in three runs on separate machines had no video for up to 70 s. One run with 700 of them and three caps did not reproduce it.
