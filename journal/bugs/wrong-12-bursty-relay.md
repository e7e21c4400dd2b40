# WRONG-12: a bursty RTMP relay gave the slate

**Found by** the leads tester, a model. With `ffmpeg -i live.m3u8 -c copy`, 152 of 152 live parts were the slate.

**Cause.** A relay counted entries, not time, to call video overdue. A burst has many entries saved just before their video, so the rendition counted as shed.

**Fix.** A part is overdue only 300 ms after its entry. The same case has 11 slates in 152 parts, 8 of them in hold entries.

**Limit.** With bursts 6 s apart, 130 of 146 parts are still the slate. Each burst starts with media that is already at the age limit of 6 s, and holds start after 2 s of silence. The recording is complete.

**Test.** `TestVideoOfABurstOfEntriesIsNotReportedAsShed`.
