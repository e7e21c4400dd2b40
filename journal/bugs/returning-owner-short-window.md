# A site owner that got a channel back answered 503 for listed parts

**Found by** `starved-edge.yaml`, which a model ran with other stop lengths. In 2 of 2 such runs, one or two probes of a part that was 3 to 5.4 s old got 503 at the recovered node, just after its channels had returned. That breaks P2.

**Cause.** The other nodes return by a probe, so an owner without viewers subscribed upstream in that mode too. A probe gets only 1.5 s of entries, and the owner never asked for the rest. The same holds for an owner that has restarted.

**Fix.** A relay gives the whole window to a subscriber that joins, unless its link sheds live video.

**Cost.** 5 s more of audio, once for each channel that returns to a cold owner.

**Test.** `TestOwnerThatGetsItsChannelBackHasTheWholeWindow`.
