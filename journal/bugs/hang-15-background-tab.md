# HANG-15: background tabs

The player tester, a model, found memory that grew at the bitrate in a background tab, and a muted page that stayed paused after a tab switch.

**Cause.** Chromium defers `sourceopen`, and parts were trimmed only after it. The page took Chromium's pause of a hidden muted element for the user's.

**Fix.** Waiting parts are trimmed too. The page ignores that pause, and plays when it is visible again.

**Cost.** The tab still downloads, and keeps its events until it plays.

**Tests.** `player/test/playout.test.ts`. The tab switch was checked in Chromium, and has no test.
