# WRONG-32: the pages stated what they did not know

**Found by** the pages testers, models, in Chromium.

| Page | How it showed | Cause | Fix |
|---|---|---|---|
| Console | "0 channels", "Not pinned" and "Placement automatic" without an answer | A missing response took the default of its field | They read "unknown" before the first answer and after a failure |
| Console | After an unpin during a freeze, no video and a countdown without a move | The panel did not know of the freeze | The reason, the pin dialog and Problems name it |
| Console | "Show before saving" promised sooner frames with an RTMP host | A constant text | It names the present host's protocol, or the limit |
| Console | Every site was degraded by one pinned channel, which nothing named | Problems listed only locations | It lists up to five channels with late viewers, with their pins |
| Console | On a phone, the first screen had only "15 of 15 nodes ready" | The header counted only nodes | It counts regions and sites that are not healthy |
| Console | A raw fetch error for a link that ends in "…" | Only the form checked the token's characters | A stored token is checked too |
| Replay | After a seek without a network, an old picture and an old bid under the new time | A file that had not loaded counted as empty, and a stall had no state | A notice after 1 s. The list starts after the newest missing file |
| Watch | No bids in full screen | The list was outside the full-screen element | It moves into the stage |
| Seller | An operator's end read as a bad link | Both refusals have one code | The page reads the refusal's reason |
| Seller | After a reload: "another device", then nothing while viewers held, and an open microphone | The page had no state for an interruption, and kept nothing but the key | It keeps the mute and the time of its disconnect, and names an interrupted or unknown show |
| Seller | A double tap on Go live left viewers on hold | Cancel replaced the button at once | Cancel is disabled for 1 s |
| Seller | A replaced page dropped 934 frames without a word | Only a regular end counted them | Every stop counts the unacknowledged frames |

Also corrected: "page 100 of 11", "on air" for a show that has merely not ended, a gain without its baseline, Back in the console, and the portrait layout of a replay.

**Cost.** While a site has a problem and late viewers, a console makes up to six more requests in 5 s.

**Left.** A replaced page does not upload its unsaved frames. The browser's own full screen, in a replay and on an iPhone, shows no events.

**Tests.** `TestConsoleStatesOnlyWhatItKnows`, `TestSellerPageStatesAfterADoubleTapAReloadAndAnOperatorsEnd`, `TestWatchPageControls`, `TestPagesShowThumbnailsAndPlayAReplayWithItsBids`, `player/test/replay-events.test.ts` and `publisher/test/text.test.ts`.
