# Journal

Each entry records a design decision: the problem, the options with their numbers, and what failed. Entries describe their own time, and [docs/](../docs) describes the present. [bugs/](bugs) has an entry for each bug, named by its ID where it has one.

## Ingest

| Entry | Result |
|---|---|
| [Cutting the timeline](timeline.md) | The origin cuts from audio and the headers of video, so an entry never waits for video data |
| [Frame identity](frame-identity.md) | The publisher fixes each frame's number and times, and late frames are appended. The origin infers nothing |
| [Track clocks](track-clock.md) | One estimator predicts each track's timestamps, and ignores single steps |
| [RTMP pings](rtmp-pings.md) | Their answers tell a backlog from a pause |
| [Repairing encoders' streams](ingest-repair.md) | The gateway repairs a stream once. Before, 16 of 27 inputs from public bug reports lost media or the connection |
| [The host's uplink](host-uplink.md) | Separate connections do not keep audio timely, so the publisher limits its own video |
| [SRT and WHIP](srt-and-whip.md) | One source interface. SRT needs a latency of 300 ms to lose nothing at 5% loss |
| [CPU cost of ingest](ingest-cpu.md) | Batching saves about 3%, and reusing buffers 8% of memory |
| [The cost of a host's wake-ups](ingest-wake-ups.md) | One wake-up handles a host's frames, notices, tick and replies, which saves 7 to 16%. Reading all hosts in rounds does not pay |
| [Show state, events and webhooks](show-records.md) | An event over the rate is refused, not queued |
| [Event sequence numbers](event-sequence.md) | Players order and recover events by number |
| [Streaming from the origin](streaming-at-the-origin.md) | Each frame leaves as a chunk, and a short log saves it before its part exists |
| [The browser publisher](browser-publisher.md) | The page encodes AAC itself, so a resent frame has one content |
| [The target bitrate](target-bitrate.md) | The origin tells each native host what its uplink carries |
| [Transcoding](transcoding.md) | Derived renditions are ordinary tracks that nothing waits for, and their demand travels with the subscriptions |

## Storage

| Entry | Result |
|---|---|
| [Replication](replication.md) | The origin flushes before it sends, so every record on a follower is saved |
| [Bulk transfers](bulk-progress.md) | Timeouts stand still while a link carries the message |
| [Export by identity](export-by-identity.md) | Recordings merge frames by session and number. A frozen reader handles earlier data |
| [A replica's history](replica-history.md) | What a replica may answer after losses and replacements |
| [Starved machines](starved-machines.md) | Each node judges its own machine by evidence that outlasts its load, and all its work leaves on that verdict |
| [Replication under overload](replica-load.md) | One copy of the audio crosses a cap, and repair yields to live media |
| [Recovery from overload](overload-recovery.md) | Hosts send their backlog against credit, and moves need room. Origin starts after a partition fall from 22 to 2 for a channel |
| [Measuring overload](overload-measurement.md) | Lag is the age of the oldest live work. Without steal, the longest silence of `regional-degradation` falls from 63 s to 1 s, and it still misses its delay limits |
| [Sharding a regional node](replica-shards.md) | One replication machine takes concurrent calls for different streams. Its CPU time fell by 15%, where the aim was half |
| [Priority on the disk](disk-priority.md) | The disk queue has the order of the links |
| [The part log's CPU](part-log.md) | Commits that are 5 and 10 ms apart save about 8% of regional CPU |
| [Memory of a regional node](regional-memory.md) | The collector's headroom follows the memory that it scans |
| [The cost of saving and streaming](saving-and-streaming-cost.md) | Huge pages, fewer commits and state by value save about 15%. Memory is the window |
| [Clocks and retention](clocks-and-retention.md) | Each region has one vote on cluster time |
| [Bulk repair](bulk-repair.md) | Ranges from all peers, paced by their effect on live media. Full payload missed the target |
| [Replay and the archive](replay-and-archive.md) | A fold over the log gives shows and segments, in MPEG-TS because ffmpeg 5.1 cannot seek in fMP4 |
| [The archive only grows](archive-only-grows.md) | Writers compare content, recover entries from the source files, and split a show that two logs continue |

## Links and distribution

| Entry | Result |
|---|---|
| [The datagram link](datagram-link.md) | Encrypted UDP with one order of priorities replaces five kinds of TCP connection |
| [Transport](transport.md), [rate control](link-rate-control.md) | The TCP link that it replaced, and failure detection |
| [Distribution](distribution.md) | One hub serves every hop |
| [Verdicts, leases and probes](distribution-trials.md) | A route is tried with real media, at a priority that yields |
| [The cuts on one backhaul](distribution-cuts.md) | On a healthy link they differ by about 1 ms |
| [Distributing chunks](chunk-distribution.md) | Hubs rebuild parts from chunks, so media crosses each link once |

## Edges

| Entry | Result |
|---|---|
| [The HTTP server](edge-http-server.md) | Event loops carry three to seven times the viewers of `net/http` |
| [The edge's CPU](edge-cpu.md) | System calls are at their minimum. The kernel takes about 40% and the cipher 20% |
| [Viewers per core on a site's mix](edge-loop-groups.md), [on 20 channels](edge-capacity.md) | A real mix costs about five times the benchmark of 20 channels |
| [Admission](edge-admission.md) | An edge admits by the load of its event loops |
| [Playlists and age limits](edge-playlists.md) | Entries are unlisted at 4.5 s, since 4.8 s broke the limit of 5 s |
| [Stock players](stock-players.md) | Segments stay at 1 s |
| [Withdrawal of access](access-withdrawal.md) | It is in force once two replicas have it on disk |
| [Chunks at the edge](chunks-at-the-edge.md) | Each response gets each frame once, from chunks or from its part |
| [The edge chooses the rendition](edge-adaptation.md) | From the socket's delivery rate, in one response with the audio |
| [Adaptation over real TCP](adaptation-over-real-tcp.md) | The edge paces slow links and probes with a ramp |
| [The cost of an edge](edge-cost.md) | Own record framing with Go's cipher, and threads that follow the load |
| [The cost of a frame](cost-of-a-frame.md) | A replica calls its own relay, and unsubscribed streams are dormant. No option gains an edge over about 3% |
| [Wake-ups and copies](edge-wake-ups.md) | Fewer of both, and no rendition that nobody watches. `io_uring` gains nothing |

## Players

| Entry | Result |
|---|---|
| [Audio as the master clock](audio-clock.md) | No stage and no player re-times audio |
| [The ladder](viewer-ladder.md) | The steps from a first ladder that failed on mobile links |
| [The playout target](playout-target.md) | The target follows the path, above a floor that was later removed |
| [One push response or two](push-responses.md) | Two, unless the edge chooses the rendition |
| [Failover](viewer-failover.md) | Hedges are bounded, so they do not amplify an overload |
| [Return to the join's site](return-to-the-join-site.md) | A viewer that a fault has moved goes back |
| [Distant viewers](distant-viewers.md) | A request's timeout starts after the handshakes |
| [A playout buffer without a floor](playout-buffer.md) | The target is the recent arrivals plus a margin |
| [Joins, returning routes and detours](joins-returns-and-detours.md) | A fast backlog is awaited, a returning route carries chunks, and a relay can bypass its own replica |
| [Chunks in the Go viewer](chunks-in-the-viewer.md) | The viewer and the checker follow frame numbers |
| [Streaming in the browser](browser-streaming.md) | Chromium needs 75 ms of audio ahead, and 45 ms more at any other rate |

## Control

| Entry | Result |
|---|---|
| [The registry](registry.md) | etcd's Raft library, with a recovery step at every start |
| [The restore command](restore-command.md) | A restore writes a new cluster ID, which every handshake checks |
| [The solver](placement-solver.md) | Dantzig-Wolfe decomposition, compared with an exact solver |
| [Stability](placement-stability.md) | The gain of each safeguard against stampedes and flapping |
| [The cuts, as viewers see them](placement-cuts.md) | They differ little in delay |
| [Scarce capacity](placement-scarcity.md), [its runs](placement-runs.md) | Rendition caps and steering bring the gain |
| [Fair baselines](placement-baselines.md) | Fixed strategies with the same caps and steering come close to the controller |
| [Placement buys delay](placement-buys-delay.md) | The first version won at middle capacities of the input that it was tuned to, and lost with flatter popularity |
| [Placement under a burst of joins](placement-bursts.md) | A small site starts its feeds in the forms that their budgets need. On a held-out input the controller leads or ties at every capacity, and meets the target at one |
| [Status](status.md) | The status follows what players report |
| [Late viewers by cause](late-viewers-by-cause.md) | Only a fault of the delivery degrades a site |
| [The cost of a directory change](directory-cost.md) | It no longer grows with the directory. Memory still does |

## Testing

| Entry | Result |
|---|---|
| [The promises as checks](promise-checks.md) | Delay and health come from the frames and the fault schedule, never from the system's reports |
| [The audit](audit.md) | A second checker, written from the docs |
| [The emulator](emulator.md) | A TCP proxy by default, and real packets as an option |
| [The load generator](load-generator.md) | Schedules are functions of the seed, so shards need no communication |
| [The cluster simulation](cluster-simulation.md) | The decision packages run together in virtual time |
| [1,000 processes on one machine](wake-ups.md) | The number of threads follows the load |
| [The cost of idle nodes and of links](idle-cost.md) | Idle links pinged for ever, and took old heartbeats for loss. The cost of a busy link is mostly the kernel and the cipher |
| [Separate machines](scale.md) | How 1.5 million viewers were fitted on them |
| [Separate machines with streaming](scale-with-streaming.md) | The questions for small clusters, and their answers |
| [Separate machines with starved ones](scale-with-starved-machines.md) | Real steal leaves a node's lag low. Moving work on a verdict cut a rehearsal's violations to a quarter, on other machines |
| [The speed targets](speed-targets.md) | Each target beside the last release, and what stands in its way |
| [Where the time goes](where-the-time-goes.md) | At full size, the median delay is 1.55 times its limit, and the tail is a few starved machines |
| [Browser tests on slow machines](browser-tests-on-slow-machines.md) | They waited for the disk as much as for the CPU |
| [Chance failures](chance-failures.md) | One product race, and tests that did not wait or that measured the machine |
| [The baseline](baseline.md), [full-size runs with streaming](full-size-runs-with-streaming.md), [early scenario runs](scenario-runs.md), [changed tests](changed-tests.md) | Records of runs and reviews |
