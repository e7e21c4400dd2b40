# WRONG-23: a recording reported the lost end of a generation as `off_air`

**Found by** a model, by reading. On a cluster whose three disks were rolled back by 4.4 s, `recording.json` called that time `off_air`.

**Cause.** The export recognized a loss only by [a hole in the indexes](wrong-lost-entries-reported-off-air.md). The end of a generation leaves none.

**Fix.** The time before a generation is `not_saved` in two cases. Its first entry continues a session at a frame number that the previous entry had not reached. Or the previous generation ends while its host is sending, and another session follows. The same run now reports `not_saved`. The file is unchanged.

**Cost.** In the second case nothing records when the host stopped, so the whole time is `not_saved`, also after a restart on intact disks.

**Limits.** Gaps lie within the file, so a loss at either end of a range shows only in `from` and `to`. A session that is lost whole, after a recorded end of its predecessor, leaves no evidence.

**Tests.** `internal/storage/recording/loss_test.go`.
