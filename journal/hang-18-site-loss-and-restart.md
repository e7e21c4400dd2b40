# HANG-18: recordings, and bids with an ID, get 503 after a site loss and a restart (open)

**Found by** the API tester, a model, after the loss of two replicas (LIVE-8). The core tester, a model, found the same cause behind a recording that answers 503 after one site is lost and another replica restarts.

**State.** Two silent replicas no longer give a live show ([loss-3-unfenced-generation.md](loss-3-unfenced-generation.md)). With one silent and one restarted, the show continues in a new generation, and the old one cannot be scanned. An unknown event ID then gets 503 for up to five minutes. A recording that includes the old generation gets 503 until the silent node returns or is removed with `DELETE /v1/nodes/NAME`. Single parts stay readable. Drains waited too, and no longer do: the silent node stays listed through them.

**Why the scan cannot be fixed.** Two histories leave the two running replicas in the same state:

- c is destroyed, and b restarts on its disk.
- b and c save entries behind a partition, c goes down, and b returns with an old disk.

The second is within the fault model, and only c has those entries. An answer from a and b would record a bid twice, or give a recording without acknowledged frames. Only the operator can say that c is gone. The released version answered after 20 s of silence, which is how [a rolling reboot lost parts](loss-1-rolling-reboot.md).

**Tests.** `TestLostPredecessorOfASealedStreamBlocksNoDrain`, and `TestScanSucceedsAfterASiteLossAndARestart`, an expected failure.
