# LOSS-10: a break inside a backlog discarded the rest of it

**Found by** the hosts tester, a model. A change of audio format during an outage lost 300 of 660 video frames and 371 of 978 audio frames.

**Cause.** The break closed the slots of the hold entries, and later frames were too old for new entries.

**Fix.** In part. A break waits until the backlog has passed the open slots. Until then, frames whose timestamps jumped are placed by their capture times.

**Open.** The host gets `Saved: false` in two cases.

- Audio in the new format does not fit the hold entries, which are saved with the old format. New entries for it would have to go back in capture time, which the live window does not allow, or state a wrong time. Neither was built. A late part that carries its own configuration would work, and changes the stored format.
- When the leading track breaks at the live point, a track that lags loses its frames from before the break.

**Tests.** `TestTimestampJumpInABacklogLosesNoFrame`, `TestAudioFormatChangeInABacklogLosesNoVideo`. Expected to fail: `TestAudioFormatChangeInABacklogLosesNoAudio`, `TestTimestampJumpWithALateTrackLosesNoFrame`.
