# A simulcast layer that stops, or changes its size

**Found** by setting `active: false` on a layer of Chromium's WHIP sender, as the browser does itself when its bandwidth estimate falls.

**Cause.** The origin treats a silent track as a frozen encoder, and continues it with the last picture and then filler. Viewers of that track had no picture although another layer was live. The show's status said `present: true` for the filler. Renditions were also ranked only when they started, so after two layers exchanged their sizes `v0` was the smaller.

**Options.**

| Option | Why not |
|---|---|
| Remove the track | The tracks after it would be renumbered, and stock players read their list once |
| Substitute in the gateway, for every protocol | An RTMP rendition that lags or stalls looks the same, and its frames would be lost. A gateway on the host would also send one rendition twice over its uplink |
| **Substitute in the WHIP session** | Chosen. It sees packets and not only pictures, can request a keyframe, and runs on the node |

**Fix.** `whip.layerSet` writes the nearest other layer to the track, from keyframe to keyframe. The gateway ranks the renditions again at each change of size. Equal sizes keep the order of their largest sizes, so a substitute causes no exchange of tracks.

**Cost.** Each substitution changes the track's size, which is a discontinuity. With nodes under the race detector on 2 cores, Chromium turned its top layer off by itself in 9 of 9 runs of `TestChromiumPublishesByWHIP`. Two of those ran before the change, and failed for lack of pictures. The test now expects no discontinuity only with one layer.

**Tests.** `TestTrackOfAStoppedLayerCarriesTheNearestOther`, `TestTracksStayDecodableWhileLayersStop`, `TestRenditionsThatChangeSizeTakeTheirNewRanks`.
