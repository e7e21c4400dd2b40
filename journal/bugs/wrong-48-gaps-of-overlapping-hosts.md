# WRONG-48: a recording's gap covers frames where two hosts overlap

**Found by** the core tester, a model, in a random soak: a `host_outage` gap started 0.3 s before the last picture of a replaced host whose video lagged. Another tester, a model, once saw a replaced host's `not_saved` gap cover its successor's frames.

**Cause.** The file has the replaced host's frames first, so positions and capture times differ by the overlap. A gap's times came from its positions and the clock of the latest frame of any track.

- A track that ended under 1 s before the other got its gap only after the successor had started. The successor's clock then dated the track's end too early, by the overlap.
- A gap for the replaced host's unsaved last pictures ended on that host's clock, after the successor's first picture.

**Fix.** `reportGap` starts a gap no earlier than the end of the track's last frame, and ends it no later than the track's next frame of a later session. A loss in the middle of the replaced host's frames keeps its times, because that host lacks them.

**Cost.** Such a gap can have equal `from` and `to`. The file's bytes are unchanged.

**Test.** `TestGapBetweenOverlappingHostsHasNoFrameOfEither`. Both forms failed before the fix. The soak was not repeated.
