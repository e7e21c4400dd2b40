# When a withdrawal of access is in force

## Problem

The API waited 1 s for a channel's replicas to poll a change and then answered 200 whatever had happened. With the origin cut off from the registry, a revoked key started a show in 4 of 4 tries. Separately, an edge had a lower bound on the generations that it served and no upper one. After a partition, the media of a private channel overtook the record that said so, and went to the viewers of a deleted public channel with the same ID in 7 of 19 rounds.

The constraint is that a running channel never waits for the registry.

## Options for hosts

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A lease from the registry, without which a node refuses hosts | Shows could not start or fail over while the registry is down |
| Wait for all three replicas, else 503 | A key could not be revoked while one site is lost |
| Wait for two | The third can be an origin that the API node cannot reach and that still saves through a follower |
| **Two on disk, which forward to the third; and a read of a second replica before a new session** | Chosen |

A third replica that neither of the two can reach cannot save anything. When it returns, or starts from an old disk, its read of one other replica intersects the two that were written. The read costs one round trip to the nearest replica at the start of a session. At first a session that resumed after a failover did not wait, to keep that round trip out of the 2 s for audio. A replica that had just returned and at once become the origin then saved a revoked host's media, under the old access version, until the answer came. Making every new origin wait for its read closed that, but added up to a round trip to each failover and handover. Now a vote carries the revision of the voter's record. Voter and candidate are a majority, so a candidate that is not behind has every confirmed withdrawal and starts at once. One that is behind writes nothing before its read.

The answer for "committed, not confirmed" is 503 and not 202, because clients treat every 2xx as done, and 503 already meant "repeat it". A repeated DELETE finds a tombstone, so it confirms that before it answers 404.

## Options for viewers

An edge serves only the generations of its record. It defers up to 200 calls of the feed for a later one and does not drop them: after a lost quorum the new generation is legitimate, and its first entry has the codec configurations.

Making a live channel private has no new generation to hang on. Starting one would interrupt every viewer. Stamping each index entry with the record's revision would close the gap without contacting any edge, but changes a stored format and the push protocol. At first the request waited for every edge and regional node instead, and said 503 while one was missing. In a large cluster that is always, so the stamp was built after all ([status.md](status.md#making-a-channel-private)).

## Rotation and `init`

`init` copied the top-level secret over each node's copy. Never overwriting would break rotation by editing the top-level file, and modification times do not survive copying. It now keeps the digest of each copy as written, so it knows which were edited. A directory from an earlier version has no digests: equal copies pass, and different ones stop `init`. A rotation made only on the hosts is [caught at registration](bugs/sec-3-init-and-fault-routes.md).
