# A recording lost pictures of a host that was faster than real time

**Found by** a verifying tester, a model. With `ffmpeg -readrate 1.5`, a failover and then a restart of all regional nodes, 5 of 29 recordings had filler in place of 12 to 42 pictures. At 5468474, 10 of 18 had.

**Cause.** The new generation's capture times were 1.7 s earlier than its decode times implied. The export took any such difference over 1.5 s for a jump of the timestamps, began a new show there, and waited for a keyframe.

**Fix.** An earlier capture time is no break if the new generation starts within an earlier entry both by decode time and by the frame numbers of a track. In two runs of the tester's case, all 36 recordings were complete.

**Failed attempt.** Comparing only the audio's frame count with the decode times left 1 of 36 recordings incomplete. A generation's first entry has no audio if audio was acknowledged ahead of video.

**Test.** `TestResendWithEarlierCaptureTimesIsExportedOnce`.
