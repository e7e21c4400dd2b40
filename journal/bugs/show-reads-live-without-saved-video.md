# A show read `live` while no video was saved

**Found by** the developer of [LOSS-47](loss-47-live-video-on-full-disks.md), a model. With room on the origin and both followers' disks full, viewers had audio only. The show read `live`, and no `channel.degraded` was posted.

**Cause.** A show's state follows from its saved entries, which said only whether the host's video had arrived.

**Fix.** The origin marks an entry as shed if more than 15 entries, about 3 s, have been saved since it appended a video part, and neither that part nor a later one is. Five such entries make the show `degraded`, with the cause `overload`. This holds for any reason, also a slow disk or a link that carries only audio. A new origin keeps the mark until it can tell.

| Option | Why not |
|---|---|
| Followers report full disks, and the origin then takes no video | It covers one reason, and changes the replication protocol |
| Measure the wait in time | Each loss of a quorum would end with a false `degraded` |
| Derive the state from the origin's memory | Another origin would not repeat the same notifications |

**Cost.** `channel.degraded` comes about 4 s after the last saved picture. A node of release 5237dcef ignores the mark on an entry without filler.

**Tests.** `TestShowIsDegradedWhileBothFollowersRefuseVideo`, `TestVideoIsStalledOnlyWhileEntriesAreSavedWithoutIt` and `TestNewOriginKeepsTheStallOfVideoUntilItCanTell`.
