# WRONG-42: after a restore, a continued session was archived twice

**Found by** the operator tester, a model. All disks were lost in a show that the backup lacked, and the native host continued after `restore --keep-stream-keys`. 880 of 1,800 pictures were in both the archive's unfinished show and a new one, and the first was listed as ended while it grew.

**Cause.** The restored catalog started a show from its log, and then took the unfinished one from the archive. Both had the session and no limit for it, so each got every later frame.

**Fix.** The unfinished show takes its source files before it joins the catalog, and the catalog then divides each shared session at the earlier show's end. Dividing first, at the later show's start, was rejected: a backlog that arrived before the source files would have cut the earlier show's segments at other places than the archive has.

**Cost.** None. The broadcast is two shows if the host returns before the archive has been read.

**Test.** `TestHostThatContinuesAShowThatTheBackupLacksIsArchivedOnce`: 8 of 12 seeds fail without the division, and 150 pass with it. The tester's case has 1,769 pictures, each in one show.
