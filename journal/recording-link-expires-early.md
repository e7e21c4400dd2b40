# A recording link expired early

**Found by** a tester, a model, by reading. The operator tester, a model, got 403 after 90 s with a retention of 20 s.

**Cause.** The link needed its generation in the channel's record, from which expiry removes it.

**Fix.** A link follows the rule of playback tokens: it must be newer than the ID's last deletion.

**Cost.** If nodes of an earlier release delete a channel and create it again, its links open the new one for the rest of their 10 minutes.

**Test.** `TestLinkOutlastsTheExpiryOfItsGeneration`.
