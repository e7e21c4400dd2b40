# LIVE-32: viewers lost video when a host added its own rendition on a derived track

**Found by** the tester of the core's fixes, a model. Push viewers of the derived `v1` had no video for as long as the session had lasted, 16 to 32 s, in 3 of 3 runs. 5237dcef has it too.

**Cause.** Derived frames have the numbers of their source, and the host counts its own from 0. The cursors of the distribution and of the edge only rise within a session, so the edge took the host's frames for sent ones. The same happened to derived frames on a track on which the host had counted further.

**Fix.** Both cursors ignore the numbers of derived parts, which never travel as chunks. Restarting the cursors at each change would repeat chunks when a derived part arrives late. On processes, a push and an LL-HLS viewer played through the change after 20 s without a pause of 300 ms.

**Cost.** None.

**Tests.** `TestCursorFollowsTheHostsFramesOnATrackThatWasDerived`, `TestEveryPartIsSentOnATrackThatChangesBetweenDerivedAndTheHosts`.
