# LOSS-5: a recording across generations omitted frames

The storage and hosts testers, models, found 186 of 780 acknowledged frames missing, and ranges that answered 404.

**Cause.** The export took the old generation up to its last part, although only the new one filled its holes.

**Fix.** Generations are laid on one timeline before the range is cut, and merged frame by frame. Merging whole parts was rejected: padding silence would hide real audio.

**Test.** `TestExportHasEveryDecodableFrameOfOverlappingGenerations`
