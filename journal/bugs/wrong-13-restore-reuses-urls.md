# WRONG-13: a restore gave a part URL a second content

**Found by** the operator's tester, a model. The documents had stated it as an exception. A channel that was created after the backup, and again after the restore, served other bytes at `parts/v0/5`.

**Cause.** The restored registry does not know the generations that were started after its backup, and started them again.

**Rejected by reasoning.** Generations from the clock would move every channel's first index from 0, and 21 bits are too few for a useful resolution: JavaScript needs an index below 2^53.

**Fix.** A member keeps a file beside its log that the backup omits, and the log says so. A log without that file was restored. Before the next change of a channel, the member commits a floor 1,024 generations above the highest, plus a random number below 16,384. Every generation that starts later is at least that floor.

**Cost.** A new file and a new setting. After a restore, no new channel starts at index 0.

**Limits.** A backup by an earlier release looks like an upgrade, and a copy of a member's whole directory like a restart: neither is recognized. Two restores of one backup collide with a probability of about 1 in 16,384 for each generation that the first has used. A channel that has used over 1,024 generations since the backup can collide too.

**Test.** `TestRestoreReusesNoGeneration`.
