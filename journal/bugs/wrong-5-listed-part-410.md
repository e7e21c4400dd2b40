# WRONG-5: another site answered 410 for listed parts

**Found by.** The edge tester, a model.

**Symptom.** After a site loss, 30 of 80 listed parts, 2 to 4 s old, answered 410 at the other site.

**Cause.** The first joins' backfill filled the link, so later ones got 1.5 s of entries. The edge took every index before its window as expired.

**Fix.** A join gets the whole window of entries and audio unless the link sheds live video. An index that the edge never received answers 503 until it must have expired.

**Alternatives and limits.** Over a link that sheds live video the window stays short, because old audio would delay live audio. The edge then [reads those parts on request](live-29-parts-before-a-short-window.md).

**Cost.** Up to 5 s more audio for each cold join over a busy link.

**Tests.** `TestJoinGetsTheWholeWindowWhileTheLinkCarriesLiveVideo`, `TestPartBeforeAShortWindowIsUnavailable`.
