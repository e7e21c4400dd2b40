# LIVE-32, open: viewers lose video when a host adds its own rendition on a derived track

**Found by** the tester of the core's fixes, a model. Push viewers of the derived `v1` had no video for as long as the session had lasted, 16 to 32 s, in 3 of 3 runs. 5237dcef has it too.

**Cause, by reading.** Derived frames have the numbers of their source, and the host counts its own from 0. The cursors of the distribution and of the edge only rise within a session.

**Not tried.** Restart both cursors when `IsDerived` changes.

**Test.** `TestCursorFollowsTheHostsFramesOnATrackThatWasDerived`, an expected failure.
