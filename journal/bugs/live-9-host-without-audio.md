# LIVE-9: a stock player stopped when its host returned without audio

**Cause.** The player reads the multivariant playlist once, and the audio playlist answered 404 from then on.

**Fix.** An entry without audio has silence in the audio playlist, as a pure function of the entry, like the slate. The multivariant playlist, the session and push still list no audio.

**Alternative.** The origin could keep an audio track for the rest of the show, but that would change recordings and what our players report.

**Limit.** Audio that a host adds later still needs a new multivariant playlist.

**Test.** `TestStockPlayerContinuesAfterItsHostReturnsWithoutAudio`.
