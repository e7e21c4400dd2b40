# WRONG-8: a token renewal or a pause lost and repeated events

The player tester, a model, found lost and repeated bids at each `load` with a new token, and lost bids in a pause or a 6 s outage.

**Cause.** `load` cleared the events and joined again at another position.

**Fix.** A new token renews the streams in place. A rejoin of the same channel keeps the events, and requests entries from its last index.

**Cost.** A rejoin downloads some audio that it does not play.

**Tests.** `player/test/player.test.ts`. [Long outages](wrong-8-long-outage.md) needed another fix.
