# WRONG-6: the API answered from a stale or empty directory

Found by the API, operator and storage testers, all models. A restarted member without a quorum listed no channels and no webhook. A cut-off site described a deleted channel.

**Cause.** A member applied its log only after recovery and followed no other source, and handlers ignored a failed refresh.

**Fix.** A member loads its committed log at once, and follows other nodes while it has no quorum. Reads of a channel, the list, the webhook and the placement policy answer 503 unless the directory is current. `drained` needs a current directory too.

**Cost.** Those reads are unavailable without a registry quorum.

**The first seconds of a cut.** The history tester, a model, still got 200 with a superseded record for about 7 s, because a failed refresh was ignored while the directory counted as current. A read now repeats the refresh until it succeeds or that status lapses. During an election it waits for the new leader. `TestReadAfterACutDoesNotTrustAnEarlierConfirmation` shows it.

**Parts, recordings and tokens.** These must work while the registry is down, and a site cannot tell that from being cut off, so at first it went on serving a deleted channel. But a deletion is confirmed only when a majority of the channel's replicas has it. A node without a current directory now reads the record from such a majority, and answers 503 if it cannot. That costs a round trip for each request while the registry is down. After the loss of two of three sites, the last one serves no part until another returns, since it cannot tell that from a partition.

A directory counts as current for up to 6 s after a cut, so a deletion in that time was still missed. Every such request now needs a confirmation that began after it arrived (`TestNodeServesNoDeletedChannelInTheFirstSecondsOfACut`). That costs a round trip to the second nearest replica, or two, because concurrent requests for a channel share one. `TestPinDoesNotSurviveDeletion` relied on a stale node's 200 for a deleted channel. It now requires 404 there, and commits the late pin directly.

A checking tester, a model, saw the same for a deleted channel's placement, which now needs the same confirmation (`TestStaleNodeDoesNotDescribeThePlacementOfADeletedChannel`).

**Tests.** `TestStaleDirectoryGivesNoDefiniteAnswer`, `TestStaleNodeDoesNotFindADeletedChannel`, `TestStaleNodeServesMediaOnlyIfTheReplicasConfirmTheChannel`.

**A changed test.** `TestStatusFollowsTheViewers` kills two of three regions and reads only site rows afterwards, but its helper fetched the channel list with every overview and required 200. It failed on the 503. A list with a `stale` flag would have passed it, but a member cannot tell two dead peers from a partition, and existing clients would take that list as complete. The helper now fetches the list, still requiring 200, only when a channel's row is expected, and the test also requires the 503.

**Cost under load.** A client with a fixed number of requests in flight reads fewer parts a second. With 96, the read-back of `flapping-link.yaml` took 394 s, and the whole of `random-faults.yaml` 212 s against 108 s before. The generator now keeps 768 in flight, and the read-back of `regional-degradation.yaml` takes 44 s, against about four minutes. Each figure is from one run, some on a busy machine.
