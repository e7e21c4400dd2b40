# LIVE-9: Chromium stops at a recording's change of sample rate

**Found by** the project's own tests.

**Cause.** Chromium cannot follow a change of sample rate within one file.

**Fix.** None was attempted. One rate needs an AAC decoder and encoder, and the file would no longer have the saved bytes. `audio_format_changes` in `recording.json` gives the ranges that play.

**Test.** Expected to fail: `TestRecordingHasOneSampleRate`.
