# LIVE-20: video backlog used up a full disk's audio reserve

**Found by** the core tester, a model. After a host's outage of 20 s, a full follower was at 105% of its capacity, and saved no audio when the other follower was lost.

**Cause.** Records with video have the slate's track number, for which `Track.IsVideo` is false. The store and the limit of unsaved slots took them for audio.

**Fix.** Both ask `Slot.HasVideo`. The follower then stayed at 92%, and audio continued.

**Cost.** An origin with a full disk keeps such records in memory, as it does parts.

**Test.** `TestFullDiskRefusesVideoFirstAndRetentionFreesIt`.
