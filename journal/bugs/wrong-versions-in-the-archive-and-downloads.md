# Outdated and repeated content in archives, replays and downloads

## A delayed write replaced a newer file

A write that a paused cataloger had sent could arrive after its successor's. Every write now names the version that it replaces, or requires an absent file. After a conflict, the writer reads the versions, confirms the log's end and only then plans the content again. New segments and a running show's playlists need no further request.

| Option, rejected by reasoning | Why not |
|---|---|
| Names with an epoch | `index.m3u8` needs a fixed name, and the cataloger has no epoch |
| A revision in each file's metadata | A directory has none. A catalog that is rebuilt after a restore can have lower revisions, and would be refused for ever |
| `flock` in a directory | A paused process keeps it. The successor removes that process's staged file instead, so its rename fails |

A store that answers 501 gets unconditional writes. Tests: `TestDelayedWriteDoesNotReplaceANewerFile`, `TestWriterThatPausesBeforeItsRenameDoesNotReplaceANewerFile`.

## A replay repeated an event

The catalog now has a hash of each event ID of the last 5 minutes. A copy in a later generation removes the earlier one from its segment, which is archived again, so the replay has the same `sequence` as `recording.json`. At the quota of 110 events a second, that adds a computed 450 kB to a checkpoint. Dropping the later copy while a segment is built would need no state, but the client was told the later `sequence`. Test: `TestEventThatALaterGenerationSavedAgainIsListedOnce`.

## The archive lacked the late frames of 65ef63e

No entry names them, so no source file had them, and a recording lost them at the end of `retention`. Source files now have every slot that an old entry leaves unnamed. Test: `TestArchiveHasEveryPartOfAnOldEntry`.

The replay's segments still lack them. They have no numbers, so they need the heuristics of `recording/legacy` to be ordered and deduplicated, and a hold's entries are in another segment than their time. That concerns only shows that are within `retention` at the upgrade.

## A resumed download joined two versions

`ETag` and `If-Range` were right, but curl, wget and ffmpeg send no `If-Range`. A node now remembers the `ETag` that each client got from the first byte, and ignores the `Range` if the file differs. curl then fails with error 33.

| Option, rejected by reasoning | Why not |
|---|---|
| Require `If-Range` | Seeking would fail in ffmpeg |
| One version for each URL | The second download of a running show would end every client's seeking |

Two clients with one address, token and user agent count as one. Nor can a node know whether a download that began at another node did so before the range was final. Test: `TestResumedDownloadDoesNotJoinTwoVersions`.

## A lifecycle rule made recordings fail for ever

The tester, a model, removed a channel's oldest show from the store. Its replay and every recording without `from` then answered 503, because a missing file could be a directory that is not mounted. A missing file now counts as expired if the store has the channel's list of shows or its latest show, which such a rule removes last. Test: `TestShowThatALifecycleRuleRemovedCountsAsExpired`.

## A replaced host's last pictures were early

Seeds 233 and 780 of `test/frames` showed it. A period reserved the second before its session for frames with earlier capture times, and the previous host's late frames were compressed at that limit. They now take that second unless the new session already has a frame in it. 800 seeds pass. Test: `TestLateFramesOfAReplacedHostKeepTheirPositionsUntilTheNextSession`.

A tester, a model, then found the reverse case: a host restarted while its uplink was down, and 6.8 s of its backlog were compressed into an instant. A bid during the hold had moved the timeline's end, and the new period could not start before that. It now can, down to the previous session's last frame. The tester's case holds, as do 450 seeds of `test/frames`.
