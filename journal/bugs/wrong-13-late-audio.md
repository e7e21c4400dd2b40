# WRONG-13: an audio part had other bytes at the edge than in the API

**Found by.** The storage and history testers, both models.

**Symptom.** After a host's stall, edges had served silence under indexes for which the API later had the host's audio.

**Cause.** The edge presented its filler as the cacheable, canonical part.

**Fix.** Playlists list audio with `?fallback=silence`, as they list video with `?fallback=slate`. Only that URL gives silence, with `Livedge-Fallback: silence`, and has no other content. The canonical URL answers 307 to it. A push stream follows the same rule: it has a gap with cause `host`, and silence only with `fallback=silence`. Both players ask for that, and the Go viewer now reports such a part with `Fallback` on every protocol.

**Alternatives and limits.** A first fix only marked the silence, so the URL still had two contents. Live audio cannot wait, and dropping the late audio would lose it from the recording. A 404 in place of the redirect would stop programs that build audio URLs themselves.

**Cost.** Listed audio URIs change at the upgrade. The Go viewer of earlier releases follows no redirect for a part, so over LL-HLS it retries until the silent part leaves the playlist. Push players of earlier releases get gaps in place of silence, so they hold, also the video, while the host sends no audio. Upgrade players before edges.

**Tests.** `TestSilenceIsMarkedAsAFallback`, `TestCanonicalAudioURLNeverGivesSilence`, `TestPushGivesNoSilenceUnderTheIndexOfLateAudio`, `TestPushViewerReportsSilenceAsAFallback`.
