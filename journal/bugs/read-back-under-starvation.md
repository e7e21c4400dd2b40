# `P1.read_back` under starvation

One run of `recovery-starvation` under heavy steal had 4 such violations, and its output was lost.

**Can a saved part be reported absent or wrong?** Wrong content is the rule `P1.content`, so these were a 404, a 503, no response, or a 200 after 10 s. A 404 needs two replicas that say that they never accepted the slot, or have expired it. A failed or late call counts as unknown, so no delay leads there.

12 channels on three cores, one run each:

| Fault | Reads | 200 | 503 within 9 s | Later 503 | No response in 12 s | 404 or wrong |
|---|--:|--:|--:|--:|--:|--:|
| `cpu_share` 0.05 for 35 s | 2,346 | all | 0 | 0 | 0 | 0 |
| `cpu_share` 0.01 | 2,342 | all | 0 | 0 | 0 | 0 |
| For 30 s, each regional node and registry member is stopped for 0.3 to 5 s, and runs for 5 to 100 ms | 1,772 | 917 | 618 | 170 | 67 | 0 |
| The same after the fix | 1,800 | 1,113 | 0 | 231 | 456 | 0 |

The four were therefore most probably 503s. In the last two rows the serving process is itself stopped for 98% of the time, so no deadline can hold.

**Cause.** Every 503 came from the confirmation of the channel's record, which gives up after 4 s. A request also took the failure of a confirmation that had started before it, once after 228 ms. The read then had 9 s of its own, so a slow confirmation and a slow read took over 10 s together.

**Fix.** A request for a part has one timeout of 9.5 s, and repeats the confirmation within it. The violation says "is wrongly reported absent", "is unavailable" or "gets no response".

**Test.** `TestPartRequestOutlastsAStallWithinItsTimeout`.
