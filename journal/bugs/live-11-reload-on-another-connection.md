# LIVE-11: gohlslib skipped parts

**Found by.** `TestStockPlayersShowTheHost`, which failed now and then with under 95% of the frames.

**Symptom.** A trace of gohlslib's requests had reloads that were sent on time and answered 193 ms later. The playlist then hinted the part after the next, and six frames were skipped.

**Cause.** The edge recognized a viewer that follows its hints by the connection. A client with a pool can send the reload on another connection than the hinted part, or on a new one. That reload waited for the next version, like one from another edge.

**Fix.** The cookie names one of 65,536 entries of the node, which records the viewer's last hinted part as the connection does.

**Wrong guesses and alternatives.** The failure was first blamed on a client that was late beside eight starting browsers, and the planned change was to run it alone. That would have hidden the bug. Trusting any recent cookie would let a playlist go backward for a viewer that visits another edge between two reloads.

**Cost.** 512 KiB on each edge. The cookie's value has a suffix. Viewers who share an entry are told apart no better than on a shared connection.

**Test.** `TestReloadOnANewConnectionDependsOnTheViewersOwnHintedPart`.
