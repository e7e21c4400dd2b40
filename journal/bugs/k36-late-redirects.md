# K36: a starved edge redirects after more than 1 s

**Found by.** `slow-edge.yaml`.

**Symptom.** In the 3 s after a node falls to a third of its CPU time, some redirects take 1.0 to 1.5 s. With `--scale-payload 0.1` on three cores, four runs had 0, 2, 4 and 10 of them. None broke P2 to P4. Five of six later runs did, with or without `cpu_cores` (K70); one had silences of up to 4.5 s. The load generator was itself late in those, so they do not show how much of that the edge caused.

**Cause.** The node then has about 50 ms of CPU time a second. In a trace, 76 connections were accepted late in one second, up to 39 waited for their TLS handshake, and the longest waited 1.5 s. Before its handshake, a join looks like any other connection.

**Failed attempt.** Completing every handshake that has waited 200 ms before serving any viewer left 1, 3, 7 and 11 late redirects in four runs, and was undone. [edge-admission.md](../edge-admission.md) has earlier attempts. Not tried: finding which of those connections present viewers open, and avoiding them.

**Tests.** The expected failures `TestStarvedEdgeRedirectsWithinOneSecond` and, for K70, `TestStarvedEdgeWithoutAStatedCPULimitRedirectsWithinOneSecond`. They run the scenario, which fails in most runs but not in all.
