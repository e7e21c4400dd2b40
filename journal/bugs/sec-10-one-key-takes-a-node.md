# SEC-10: one stream key took unbounded memory and processes, which outlasted it

**Found by** the tester of sources, a model. 100 WHIP sessions without media held 100 ffmpeg processes and 1,070 MiB, also 60 s after the key was revoked. Such a session published after an end and a reopening. RTCP for unknown SSRCs added 300 MiB in 28 s.

**Cause.** Only a session's publisher learned of a withdrawal, and only when it wrote a frame. Nothing counted sessions, native connections or SSRCs. ffmpeg started with the offer.

**Fix.**
- The gateway registers each RTMP, SRT and WHIP connection once it is authorized. 4 for each key and 1,024 for each node may be without a frame, for 30 s, and a new one evicts the oldest. 4 for each key may be past their first frame.
- Each session checks its key and the channel's `EndedAt` twice a second, and at its first frame. It compares `EndedAt` with the value at its start, so no clock is involved.
- A node keeps 16 native connections of a channel. They get no timeout for a first frame, because standby lanes never send one.
- A WHIP session ends at its 33rd SSRC. The library's search for the track of an SSRC, which keeps every padding packet, ends after 256.
- ffmpeg starts with the first audio packet. A node converts 32 channels for each core, and always admits one that it already converts.

| Option | Why not |
|---|---|
| Refuse beyond the limit | A seller's own abandoned connections would keep the seller out |
| Limit only sessions without a frame | Replaced sessions wait for each other's publisher, up to 1 s each, so that queue grows |
| Push withdrawals to the sessions | It races with the authorization. Polling costs two directory lookups a second |

**After.** The 100 offers add 5 MiB and no process, and none outlasts the key. The RTCP adds 1 MiB.

**Cost.** An encoder that connects over 30 s before its first frame is disconnected.

**Limits.** The rate of new connections is not limited. The native connections of one key can hold 16 × 5 incomplete frames of 4 MiB, and those of a node are limited only for each channel.

**Tests.** `TestStalledSessionsOfOneKeyAreBoundedAndEndWithIt`, `TestFullNodeEvictsFromTheKeyWithMostPendingSessions`, `TestIdleNativeConnectionsAreBoundedAndKeepNoHostOut`, `TestAccessCheckFailsAfterAWithdrawalEvenIfTheChannelIsReopened`, `TestSessionEndsAtItsLimitOfSSRCs`, `TestSSRCWithoutATrackIsReadOnlyForAProbe`, `TestNodeAtItsLimitOfConvertersAdmitsOnlyAReconnect`.
