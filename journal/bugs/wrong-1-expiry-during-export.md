# WRONG-1: filler replaced expired media

The storage and API testers, models, got complete downloads without their video.

**Cause.** Expired, deleted and unsaved slots all read as absent.

**Fix.** Replicas report expired slots, which break the transfer, or shorten the range before the first byte. The replica's side has no test of its own.

**Test.** `TestExpiryDuringAnExportIsNeverFiller`
