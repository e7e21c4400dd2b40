# A drain dropped the media that waited for the archive

**Found by** the second tester, a model. With the store down for longer than `retention`, draining and removing a channel's three replicas in turn left the show as a gap in the archive.

**Cause.** A spare has already advanced its cutoff, and repair copies nothing before it. Each replacement therefore gave up one copy of the held parts.

**Fix.** While a node holds parts beyond their retention, it proposes no replacement of a replica that is merely draining. The node stays a replica, so it is not `drained` and cannot be removed. Lowering the spare's cutoff was rejected: other nodes and readers rely on its never falling.

**Still open.** [A lost node's replacement](spare-expires-media-held-for-the-archive.md) was fixed later. The hold is one for the whole node, so it delays the drain of all its channels.

**Test.** `TestDrainWaitsWhilePartsWaitForTheArchive`.
