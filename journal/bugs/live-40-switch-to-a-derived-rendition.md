# LIVE-40: a streamed response never changed to a derived rendition at a keyframe

**Found by** the clients tester, a model. Push viewers with a `MaxBitrate` of 500 kbit/s stayed on 1.5 Mbit/s after a transcoder had started. It showed once players kept their request through a change of availability ([LIVE-25](live-25-cap-counts-absent-renditions.md)).

**Cause.** A response changes at the substitute's keyframe chunk, or at a part of which it has sent no chunk. A derived rendition has no chunks, and the present rendition's chunks began every part.

**Fix.** While a derived substitute is arriving, the response holds back its own rendition's keyframe chunk, and changes at that part. A part of any of the last four entries counts as arriving, because a transcoder can lag the entries.

| Case, one run each | Before | After |
|---|---|---|
| `MaxBitrate`, and a transcoder starts | No change, in the tester's runs | Both viewers change after 3.1 s, without a gap |
| An edge of 20 Mbit/s withholds `v0` from 30 viewers | 30.4 Mbit/s | 15.5 Mbit/s |
| A rendition cap excludes `v0` | 2 s without video | No gap |

**Cost.** The viewer's video waits for a whole part from the keyframe of the change on, as it does on any derived rendition.

**Test.** `TestStreamedResponseChangesToADerivedRenditionAtAKeyframe`.
