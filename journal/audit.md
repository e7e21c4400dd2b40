# Audit

`test/audit` checks the promises from outside. It was written from the docs, without any of livedge's code except the public `client.Publisher`. It has its own push and LL-HLS viewers, MP4 parser and checker. Judgements that come from reading are model-labelled.

```sh
go test ./test/audit                                                   # six faults, no time limits
go test ./test/audit -run Promises -v -timing -faults single -seed 4   # each fault within the model
go test ./test/audit -run Promises -v -faults all -spare-region        # also those beyond it
go test ./test/audit -run Promises -v -timing -cluster DIR/cluster.json -duration 100s
```

Rules that hold on a machine of any speed are always on. `-timing` adds the time limits, and the rules that rest on a deadline or on cluster time.

## Workload

- Native hosts at 15, 24, 30 and 60 frames a second, with keyframes every 1 to 4 s, audio at 16 to 48 kHz, two renditions, and clocks that are up to an hour wrong. Each frame's bytes follow from its number.
- One ffmpeg host over RTMP, with B-frames.
- Push and LL-HLS viewers over HTTP/1.1 and HTTP/2, which change their edge every 1 to 9 s.
- API clients that read acknowledged parts and recordings through random nodes, and repeat events after short timeouts, all during the faults.
- At the end the hosts leave, one site is killed, and everything is read back.

## Promises

| Promise | Check |
|---|---|
| P1: a saved part survives the loss of a site, and reads back identically within 10 s | Every acknowledgement, during and after the faults |
| A node with an old, empty, torn or corrupt disk catches up first. Beyond one loss there is no wrong answer | A read is right or 503. A recording is complete or 503 |
| A failover loses no frame of a native host | No frame is reported as discarded |
| P2: the newest listed part never decreases, and a listed entry never changes | Each viewer, across edges, with and without a position |
| P2: a listed URI answers 200 until 5.5 s, and nothing is listed at 5 s | Every part, segment and initialization section of the viewer's playlist |
| P2: a part URL has one content | One hash across edges, protocols, the API and recordings |
| P3: no skip or duplicate, and each gap has a signal and a cause | Part indexes and the host's frame numbers |
| P4: no silence over 2 s, and no audio older than 2 s | Arrival times, not playout |
| P4: audio and video align within one frame | Decode times against the host's |
| P4: video returns within a keyframe interval plus 5 s | From the end of each repair |
| P5: nothing older than 6 s, a state on every response, no refusal of a reconnect | Push parts, playlists, push requests |
| P5: p99 delay under 1.5 s; redirects within 1 s, at most two | Not checked: these viewers have no playout clock, and no edge is full |
| Live channels and failover go on without controllers and registry | Fault `control-plane-and-origin` |
| Replacement, drain and SIGTERM lose nothing | Faults `replacement`, `drain`, `stop` |
| An event is saved once, also when it is repeated across a failover | API responses, push entries, recordings |
| A recording has every saved part and matches its manifest | `recording.json`, `recording.mp4` |
| Playlists follow the HLS draft, and parts CMAF | Target durations, the 85% rule, independence, segment equals parts, box layout |
| A private channel needs its token, the API needs its own, and no log or metric has a secret | `TestPrivateMediaAndSecretsStayPrivate` |
| Bad input is refused with a message | Tried once with curl and ffmpeg; not in the test |
| Webhooks, key rotation, retention, connection limits, secret reloading, placement stability, F1 to F3, capacity | Not checked |
