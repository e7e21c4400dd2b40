# LOSS-10: a break inside a backlog discarded the rest of it

**Found by** the hosts tester, a model. A change of audio format during an outage lost 300 of 660 video frames and 371 of 978 audio frames.

**Cause.** The break closed the slots of the hold entries, and later frames were too old for new entries.

**Fix.**

- A break waits until the backlog has passed the open slots. Until then, frames whose timestamps jumped are placed by their capture times.
- Audio in the new format goes into the late parts with an ADTS header, which recordings already use after a change. New entries for it would have had to go back in capture time.
- The frames after a break wait until each track that lags has reached it. Entries wait for that track in any case, so this adds no delay.
- A track that starts inside a backlog makes no break there, which would close the other tracks' slots.
- A keyframe does not start the new audio format while the audio lags.
- A new origin keeps the late slots from before a break open. It used to close them, which lost 228 of 450 video frames when their data was still on its way.

**Cost.** An earlier release puts a second ADTS header on such audio when it exports it.

**Failed attempt.** A break at the first frame of an added track saved every frame in the simulation. But entries cannot go back in capture time, so frames were misdated by 3.5 s, and the timeline gained 4.6 s of filler. [A later fix](loss-10-track-that-starts-in-an-outage.md) saves that track in the hold entries.

**Tests.** `TestTimestampJumpInABacklogLosesNoFrame`, `TestAudioFormatChangeInABacklogLosesNoAudio`, `TestAudioFormatChangeInABacklogIsRecorded`, `TestTimestampJumpWithALateTrackLosesNoFrame`, `TestAudioFormatChangeWithALateTrackLosesNoFrame`, `TestAudioFormatChangeInABacklogWithALateTrackLosesNoFrame`, `TestFailoverInABacklogLosesNoFrame`, `TestRenditionThatStartsInABacklogCostsNoOtherFrame`.

Two more cases on a slow uplink are in [loss-10-breaks-on-a-slow-uplink.md](loss-10-breaks-on-a-slow-uplink.md).
