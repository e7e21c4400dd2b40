# A show ended before the frames of a host that outlasted its successor

**Found by** the core tester, a model, once, and reproduced by a fixer, a model. A second host captured 4 s offline, and connected 8 s later while the first was still live. In 3 of 3 channels the show's `end` was 8 s before its last frames, and the recording listed those 8 s as `off_air`.

**Cause.** Both took the capture time of the last frame in the file's order, which is the successor's.

**Fix.** A show's `end`, and the start of time that a recording leaves out, are the latest end of any session. An end that is after the last write, or after the gap, is from before a step of the clock and does not count.

**Cost.** None in format or protocol. Media files keep their bytes. A closed show keeps its `end`.

**Tests.** `TestShowEndsAfterTheLastFrameOfAHostThatOutlastsItsSuccessor`, `TestTimeOffAirStartsAfterTheFramesOfAHostThatOutlastsItsSuccessor`.
