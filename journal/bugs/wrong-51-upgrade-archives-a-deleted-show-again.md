# WRONG-51: the upgrade archived part of a deleted channel's show again

**Found by** the operator tester, a model. Under 5237dcef a show spanned two generations, and its channel was deleted and its ID used again. After the upgrade, the second generation was archived as another show.

**Cause.** A starting node creates the state of each deleted channel whose entries it has. Release 5237dcef keeps no history of a reused ID, so each stored generation was taken for a channel of its own.

**Fix.** Without a history, a generation belongs to the latest earlier channel with the ID if that one's catalog has reached it, or if its first entry continues the session of that channel's last one. The catalog alone did not suffice, because 5237dcef removes it 10 minutes after the deletion. A channel whose tombstone this release has seen is never extended, which keeps [SEC-9](sec-9-next-channel-in-archived-show.md) fixed.

**Cost.** About 31 lookups and two reads at a start, for each such generation.

**Limits.** Without the catalog, a generation is still a show of its own if another session continued the show there, or if the start of the earlier generation has expired.

**Test.** `TestUpgradeArchivesNoGenerationOfADeletedChannelAgain`.
