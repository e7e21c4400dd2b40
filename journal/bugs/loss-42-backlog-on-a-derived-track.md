# LOSS-42: late pictures on a track that had been derived became a slate

**Found by** the core tester, a model. A host of one rendition was transcoded, and its successor, with two, started in an outage. 91 acknowledged pictures of `v1` were a slate in the recording, in 9 of 9 channels.

**Cause.** Derived frames have another track's numbers, so an export orders each track in phases. A backlog record got the host's phase before its entry's. The entries that saved the successor's first frames still declared the track as derived, so those frames and the following ones were in different phases, and the latter seemed to lack their keyframe.

**Fix.** A phase starts with the first derived frame, not with a declaration. A backlog run belongs to the host's phase in which it was captured.

**Cost.** The checksum of an affected recording changes.

**Tests.** `TestLateFramesAreInOrderWhateverTheirEntryDeclares`, `TestLateFramesHaveTheHostsPhaseOfTheirCapture`.
