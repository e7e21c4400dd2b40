# A restore is a command

**Problem.** A member inferred a restore from a missing file and a poll of its peers. About ten of the journal's bugs are cases of that inference, and two stayed open: [LOSS-20](bugs/loss-20-lost-hosts-after-a-restore.md), in which an empty node adopted a lost host's directory, and [WRONG-13](bugs/wrong-13-second-restore-lowers-the-generation.md), in which a second restore lowered the generation. A stream key that was revoked after the backup also published again.

**Decision.** `livedge restore` builds the new registry offline. It writes a cluster ID to `members.json`, and a one-snapshot log for each member. The poll, the commit of a pending restore and the list of replaced addresses are deleted.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where the ID is | `members.json`, so that a node with an empty disk has it before its first link. The log and the saved directory have it too, and a node compares them at its start | Only in the registry, which is the cause of LOSS-20 |
| What the ID is | The time in microseconds, and above every known ID. A node can then tell which of two files is outdated, and sets aside only the earlier one | A random number |
| Where the log goes | `registry.log.restored` in `data_dir`, which the member renames once. The command overwrites no node's data | Beside `members.json`: it would stay, and members with empty disks would silently restore again |
| Commit point | The top-level `members.json`, which is written last. A member refuses a restored log with another ID | |
| A node that meets a later ID | It has no link, and is unready unless its directory is current | Closing all its links, as before: one restored node that is started by mistake would stop a healthy cluster |
| Stream keys | Suspended, with the hash kept, so that only the key's holder learns the cause | Erasing the hash, which gives the host no cause |
| Surviving regional disks | Their directories supply the later replica sets, private flags and revoked subjects, and can be the backup | The backup's sets alone, which name no later generation |

## The generation floor

A generation has 21 bits. The floor is the highest of three values: the backup's highest generation, that of each surviving directory, and the previous floor in `members.json`, each plus a skip for its age.

| Skip | Two restores with no record of each other | Range |
|---|---|---|
| Random, 1,024 to 17,407 (before) | Wrong order in half of the cases | Over 100 restores |
| One a second | Ordered | Ends with a backup of 24 days |
| 18,432 + 8,192 ln(1 + hours) (chosen) | Ordered if 11 s apart for a day-old backup, 5.3 minutes for a month, 64 minutes for a year | 110 restores of fresh backups, 45 of day-old ones, 22 of year-old ones |

The constant exceeds the old random range, so a backup that 65ef63e has restored before also gets a higher floor. These figures are computed. On real clusters, two restores of one backup gave generations 18,449 and 36,891, with the backups of each of 4edeb2b, 5468474 and 65ef63e.

## What remains of the inference

- A cluster that 65ef63e restored has the ID 0 and a `restore_id` in its membership. Nodes keep that field and its check in the hello. Without it, a node of 65ef63e would close all its links during the upgrade.
- 4edeb2b and 5468474 wrote no file beside the log, so their copied backup equals an upgraded log. The member refuses it if a majority of the regional nodes answers without a directory within 5 s. Refusing every such log would break their upgrade.
- A rollback of several members' whole disks is undetected, as before. It is outside the fault model.

## SEC-2

The [argument](bugs/sec-2-peer-permissions.md) that a missed removal has no fix stands. The fault model states the bound, and `TestStaleNodeRefusesARemovedNodeOnceItReachesAnInformedMember` replaces the expected failure.

## Failures on the way

The first version crashed on a data directory without a log, because an empty Raft storage has no hard state. The first run on real processes showed it.

A recovering member asked each other member once. If all had replied with empty logs, and its directory then showed that the registry had entries, it waited for ever. `TestRecoveryQuorumFollowsTheGrownRegistry` failed in 1 of 59 runs once the poll for a restore no longer delayed the start, and in 0 of 60 before. That this wait was the cause is inferred from the code. A member in that state now asks again. `TestMembersWithoutTheRestoredLogStartNoRegistry` produces the wait every time.

A replica moved after the backup, and the restore had no regional directory. A surviving disk then had a later version of the replica set than the registry and refused it, and a node on a new disk was still catching up after 30 s. Without a regional directory, the command now raises the version of every set by the generation floor. The disks are then older than their sets, and the [search](bugs/loss-15-backup-while-replicas-move.md) finds the history. In the same run, the sampled parts from before and after the move read back. The cost is that recordings wait until every regional node has started or is removed. Recordings of generations after the backup still need a regional directory.

## Finds of the control tester, a model

| Find | Cause | Change |
|---|---|---|
| Two regional nodes stayed unready after a restore with a regional directory | A channel whose replicas had moved and that was then deleted kept the backup's set, whose version the surviving disks refuse | Every set gets the raised version. A first fix spared the sets of a regional directory, but an outdated directory then stopped 7 of 7 channels, and the command cannot know which is the newest |
| `GET /show` answered 503 until the next show, and no `channel.ended` followed | The webhook file had a generation from after the backup, which read as an outdated record | A generation between the record's and the floor can never appear, so its show ends |
| The report said that deleted recordings stay deleted, and they were served | A deletion hides parts until they expire | The report and the manual say so |
