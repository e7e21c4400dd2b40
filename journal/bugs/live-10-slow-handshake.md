# LIVE-10: the Go viewer closed the first connection after an outage

**Found by.** CI: `TestViewerResumesAudioAfterAnOutageOnAWeakLink` failed in about 3 runs of 40.

**Symptom.** Audio resumed 1.6 to 2 s after the end of an outage, in place of at most 1.2 s.

**Cause.** The 1.5 s for an edge's answer counted from the start of the dial. After a lost SYN the handshake took 1.4 s, so the viewer closed the connection as the answer was arriving, and dialled again. The first guess, that a hedge held the only backup dial, was not needed to explain the traces.

**Fix.** The end of the handshake counts as the stream's first read.

**Cost.** An edge that accepts connections and never answers is left one round trip later. The browser player cannot observe a handshake, and is unchanged.

**Tests.** `TestViewerKeepsAConnectionWhoseHandshakeWasSlow`. In 6,000 sessions of the failing test, 49 had a silence over 1.5 s before the fix, and none over 1.2 s after it.
