# WRONG-58: a join at a cold edge got the end of the previous show

**Found by** a chance failure of `TestEventSequenceContinuesInTheNextShowAndJumpsInANewGeneration`. A viewer joined just after one show had ended and the next had begun. It got the first show's last parts, and played nothing. A loop of that start showed it in 12 of 90 joins at commit e4710d8a.

**Cause.** A cold edge receives its backlog oldest first, and answered sessions at the first entry that was cut under 600 ms ago. Up to two more entries were still on their way.

**Fix.** An entry that is older than a part counts as the newest only once no other has followed for 20 ms. The loop then had no failure in 270 joins.

**Cost.** The first join of a channel at a site can take 20 ms longer.

**Left.** The feed does not mark the end of its backlog, so a longer pause within it, as after a lost packet, has the old effect. That needs two shows under 600 ms apart.

**Test.** `TestColdChannelIsNotWarmWhileItsBacklogArrives`.
