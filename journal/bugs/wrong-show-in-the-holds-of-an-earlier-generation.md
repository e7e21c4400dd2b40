# A show that started in an outage was placed late in the recording

**Found by** a verifying tester, a model. Two replicas restarted in the outage. Bids had offsets up to 5 s wrong, and saved media was listed as a gap.

**Cause.** A new show was laid out after the record that ends last, which was a hold entry of the earlier generation's wait for the previous session.

**Fix.** In that case the show follows the previous entry of its own generation, by capture time.

**Cost.** Such a recording gets another `sha256`.

**Test.** `TestShowThatStartsInTheHoldsOfAnEarlierGenerationKeepsItsEventOffsets`.
