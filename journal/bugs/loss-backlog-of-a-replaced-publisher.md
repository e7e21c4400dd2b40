# A takeover during an outage lost the older publisher's backlog

**Found by** a model, as a suspected loss. The hosts fixer, a model, reproduced it on real processes. All regional nodes were down for 11 s, in which one encoder stopped and another started at a second gateway. The recording lacked the first one's last 3 s. A takeover at the same gateway lost nothing.

**Cause.** Both publishers reconnect at the same moment. If the newer session started first, the origin refused the older one with its whole backlog. If it started second, it cut off the older one's video data.

**Fix.** The Start of a session that is over 2 s old waits 0.5 s for the previous session to connect, and up to 1.5 s for its backlog. In the same case, both encoders now have every frame recorded, whether the nodes were killed or paused. If both ran at once, the recording has the older one until the switch.

**Cost.** A publisher that restarts during an outage returns up to 1.5 s later.

**Limit,** since [removed](loss-40-backlog-of-a-replaced-host.md). What the older host has not sent by then is not saved, and it gets `ErrReplaced`. A longer wait would keep the newer host's live audio off the air. Serving both sessions at once was rejected, because a new generation has no slots for the older one once the newer one's entries exist.

**Test.** `TestSessionThatStartedInAnOutageWaitsForTheBacklogOfItsPredecessor`.
