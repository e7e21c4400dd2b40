# LIVE-9: Chromium stops at a recording's change of sample rate

**Found by** the project's own tests.

**Cause.** Chromium cannot follow a change of sample rate within one file.

**No fix without transcoding.** For a file, Chromium's audio renderer compares each decoded buffer with the initial sample rate, and fails with "Unsupported midstream configuration change". That check follows the decoder, so no container layout avoids it. This was read in a published copy of its source, and no other layout was tried. One rate needs an AAC decoder, resampler and encoder, and the file would no longer have the saved bytes. `audio_format_changes` in `recording.json` gives the ranges that play.

**Test.** Expected to fail: `TestRecordingHasOneSampleRate`.
