# Late viewers by cause

## Problem

A site was `degraded` if over 1% of its viewers were late, and `LivedgeViewersOverBudget` fired for any late viewer. One shopper on 700 kbit/s, or one host who lost a connection, therefore degraded a site and its region. The adoption tester, a model, found it. `TestOnlyAFaultOfTheDeliveryDegradesASite` reproduces it with one viewer at 0.2 Mbit/s beside one at 20 Mbit/s.

## Options

| Option | Result |
|---|---|
| A higher share, or a least number of late viewers | Not built. Any share hides a real fault of a small channel, and a mobile audience exceeds any share at times |
| Infer the cause in the controller from the existing reports | Not possible. A silent host and a cut backhaul both gave `hold` and no ages. A viewer on audio requests no video, so the reports of a slow last mile and of a shed rendition were equal |
| The edge reports what it had to offer | Chosen. `view.findShortfall` reads the entries and parts that reached the node, which no viewer's connection affects |

A late viewer is attributed to the site's shortfall of the last 5 s, the lifetime of a player's report, and to its last mile if there was none. Parts that are too old for the budget with an ideal last mile go to the uplink or the delivery, whichever adds more of the age.

The first version blamed the delivery for any second without entries. A host's stop then degraded the site for 0.8 s, before the origin wrote hold entries, and a slow viewer who opened a cold channel did for 2.5 s. A silence now counts once it exceeds the origin's hold delay.

The new fields follow the last channel of a report, where 65ef63e ignores them. A report without them counts as a shortfall of the delivery, which is the old behaviour.

## What it cannot see

A fault between a site and the internet looks like many slow last miles. `LivedgeMostLastMilesSlow` covers it by comparing the late viewers with the others. That is a threshold, so it changes no state.

## Related wrong answers

- **A capped site read healthy.** Congestion is demand above the rate, so it ended when the viewers had left. On `livedge up` with madrid capped at 600 kbit/s, they left after 7 s. A congestion now counts until the backhaul carries as much again, or has served viewers for 60 s. The first version expired after 60 s of any kind, and the empty site then read healthy under its cap. Viewers now return to the site of their join, which supplies the evidence without probing traffic.
- **A save of 0.00 ms.** Only a region's relay measures the save. Without one, the estimate was clamped. An unmeasured hop now joins the next one: with us-east stopped, miami shows 247 ms for the save and both links. The hops use smoothed maxima instead of extrapolated p99s, whose variance terms can put them out of order.
- **No hops at a degraded site.** The site measured only watched video. It now also reports the age of entries.
- **`unreachable` after a controller's restart.** Each node changes its controller by itself, and the API used one controller's answer. It now takes each site from the controller that hears it. Delaying the new controller's first round was rejected: it would delay every takeover after a site's loss by 3 s. In 3 restarts, polled every 100 ms, no site was `unreachable`. The fault had shown in 1 of 4.

## Shedding at the origin

The control tester, a model, limited every regional node to 0.03 cores, and 11 to 15 of 15 late viewers were attributed to their hosts: a shed rendition and one that the host fails to send gave the same entry. An entry now states that its origin sheds, which counts as `delivery` and gives the show the cause `overload`.
