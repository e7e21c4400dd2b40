# `MEDIA-SEQUENCE` moved backward at a generation that began with a backlog

**Found by.** The history tester, a model.

**Symptom.** From generation 16 on, with keyframes every 0.6 s and a resend of 30 s, nine segment numbers were used twice.

**Cause.** Those generations take their first number from the clock at their first capture, which a resend puts far back. Resent media makes one segment a second, and had made up to two when it was live.

**Fix.** The first number also counts 1 for each second of the backlog. The time of the cut alone would put the numbers ahead of the clock, and so ahead of the next generation's.

**Cost.** None. Saved entries keep their numbers.

**Test.** `TestGenerationThatStartsWithABacklogContinuesTheMediaSequence`.
