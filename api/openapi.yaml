openapi: 3.0.3
info:
  title: livedge management API
  version: "1"
  description: >-
    Every node except edges serves this API. A request must arrive within 10 s with
    a body of at most 64 KiB, and unknown keys are rejected. A request that withdraws
    access succeeds only once the change is in force.
    A 503 means that too few nodes answered; a change
    may or may not have been made, and the request can be repeated. A token that lacks
    the scope of a route gets 403.
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
servers: [{url: /}]
security: [{apiToken: []}]
paths:
  /v1/channels:
    get:
      summary: List channels with the state of their shows and viewers
      parameters:
        - {name: live, in: query, description: A channel in the state unknown matches both values., schema: {type: boolean}}
        - {name: known, in: query, description: "True excludes the channels in the state unknown, and false all others.", schema: {type: boolean}}
        - {name: search, in: query, description: Text that the ID contains in any case., schema: {type: string}}
        - {name: region, in: query, schema: {type: string}}
        - {name: sort, in: query, schema: {type: string, enum: [id, viewers, worst], default: id}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, description: The default is no limit., schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: One page of the matching channels.
          content:
            application/json:
              schema:
                type: object
                required: [channels, total, unknown_regions]
                properties:
                  channels:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/Channel"
                        - $ref: "#/components/schemas/Playback"
                        - type: object
                          required: [state]
                          properties:
                            state: {type: string, enum: [live, degraded, reconnecting, ended, unknown]}
                            origin: {type: string}
                  total: {type: integer, description: The matches on all pages.}
                  unknown_count: {type: integer, description: The channels in the state unknown that match search and region.}
                  unknown_regions: {type: array, items: {type: string}, description: Regions whose viewers are not counted because no controller answers.}
        default: {$ref: "#/components/responses/Error"}
    post:
      summary: Create a channel
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/ChannelSettings"
                - type: object
                  required: [id]
                  properties:
                    id: {$ref: "#/components/schemas/Name"}
                    stream_key: {$ref: "#/components/schemas/StreamKey"}
                    region: {type: string, description: The preferred origin region. The default spreads channels over all regions.}
      responses:
        "201": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: Get a channel
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      summary: Change a channel's settings
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ChannelSettings"}}}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a channel and make its recordings unreadable
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/end:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Disconnect the host and stop delivery at every site
      description: Recordings stay readable. PATCH with `"ended":false` opens the channel again.
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/show:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: Get the state of the channel's current show
      responses:
        "200":
          description: The origin's view of the show. Without an origin, only the state is known.
          content: {application/json: {schema: {$ref: "#/components/schemas/Show"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/stream-key:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Replace the stream key, which disconnects a host that uses the old one
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {stream_key: {$ref: "#/components/schemas/StreamKey"}}}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Revoke the stream key
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/playback-tokens:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Sign a playback token, for the `token` query parameter or the Bearer header of live URLs
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                ttl_seconds: {type: integer, minimum: 1, maximum: 604800, default: 14400}
                subject: {$ref: "#/components/schemas/Subject"}
      responses:
        "201":
          description: An HS256 JWT with the claims `sub` (the channel), `exp` and optionally `subject`. Its `generation` and `signed_at` keep it from opening a later channel with the same ID.
          content:
            application/json:
              schema:
                type: object
                required: [token, expires_at]
                properties: {token: {type: string}, expires_at: {$ref: "#/components/schemas/Time"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/revoked-subjects/{subject}:
    parameters:
      - $ref: "#/components/parameters/id"
      - {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Subject"}}
    put:
      summary: Refuse every playback token of a subject, and disconnect its viewers
      responses: &channelResponses
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
    delete: {summary: Accept the tokens of a subject again, responses: *channelResponses}
  /v1/channels/{id}/events:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Attach a timed event to the live timeline
      description: >-
        The response comes once the event is saved in two regions. It is not saved after 400, 409
        (no live show) or 429 (over the quota of its priority).
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [type]
              properties:
                id: {type: string, maxLength: 128, description: Makes a repeated request safe for five minutes. The default is random.}
                type: {type: string, minLength: 1, maxLength: 128, example: bid}
                priority: {$ref: "#/components/schemas/EventPriority"}
                data: {$ref: "#/components/schemas/EventData"}
      responses:
        "201":
          description: The saved event.
          content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}
        "503":
          description: The event may or may not be saved. Repeat the request with this id.
          content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}, id: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/parts/{track}/{index}:
    parameters:
      - $ref: "#/components/parameters/id"
      - {name: track, in: path, required: true, schema: {$ref: "#/components/schemas/Track"}}
      - {name: index, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}}
    get:
      summary: Read one saved part from any surviving replica
      description: 404 means that the part is not saved or is past retention. 503 means that too few replicas answered to tell, or that the part may have been saved and has lost every copy, as may any part that a sealed generation lacks.
      responses:
        "200":
          description: The part's canonical bytes, the same as at an edge. The index in an acknowledgement of late frames gives one fragment for each run of consecutive frames, with the publisher's timestamps.
          headers: &provisionalHeader
            Livedge-Provisional:
              description: Present if only one disk is known to hold a part as saved, or the file can gain frames although its range is over.
              schema: {type: string, enum: ["true"]}
          content: {video/iso.segment: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/shows:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: List the channel's shows, newest first, with their replays and audience figures
      description: The list has every show that was saved before the request. If too few replicas answer, the status is 503.
      responses:
        "200":
          description: The shows.
          content:
            application/json:
              schema: {type: object, required: [shows], properties: {shows: {type: array, items: {$ref: "#/components/schemas/ListedShow"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/recording.mp4:
    parameters: &recordingParameters
      - $ref: "#/components/parameters/id"
      - {name: from, in: query, description: The default is the oldest retained part., schema: {$ref: "#/components/schemas/Time"}}
      - {name: to, in: query, description: The default is now., schema: {$ref: "#/components/schemas/Time"}}
      - {name: rendition, in: query, description: The default is v0., schema: {$ref: "#/components/schemas/Track"}}
      - {name: absent_parts, in: query, description: "The field of an earlier recording.json. The file leaves these parts out, so it has the earlier checksum. The value none adds the frames that a lost node has returned since the file was final.", schema: {type: string}}
    get:
      summary: Export saved media as one fragmented MP4 file
      description: A node that is serving 24 recordings answers 429.
      responses:
        "200":
          description: >-
            The file starts at the last keyframe at or before `from`. It has Content-Length, ETag and Accept-Ranges,
            unless its export takes over 20 s or exceeds the node's spool. A failure then breaks the connection.
          headers: *provisionalHeader
          content: {video/mp4: {}}
        "206":
          description: The bytes that a Range header selects.
          headers: *provisionalHeader
          content: {video/mp4: {}, multipart/byteranges: {}}
        "416": {description: The Range header selects no byte of the file.}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/recording.json:
    parameters: *recordingParameters
    get:
      summary: Describe the file that recording.mp4 returns for the same parameters
      responses:
        "200":
          description: Events, gaps and checksums.
          content: {application/json: {schema: {$ref: "#/components/schemas/Recording"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/recording-links:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      summary: Sign a link at which a browser reads the recording for 10 minutes
      responses:
        "201":
          description: A path on any API address. It takes the parameters of recording.mp4 and needs no Authorization header.
          content:
            application/json:
              schema: {type: object, required: [path, expires_at], properties: {path: {type: string}, expires_at: {$ref: "#/components/schemas/Time"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhook:
    put:
      summary: Set the URL that receives show notifications, and generate its secret
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [url], properties: {url: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/Webhook"}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: Get the webhook's URL
      responses:
        "200": {$ref: "#/components/responses/Webhook"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Stop notifications
      responses:
        "204": {description: Stopped.}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      summary: List the members and ask each for its health
      responses:
        "200":
          description: Every member, ordered by name.
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
                  channels_missing_copies: {type: integer, description: Channels with a removed replica that is not yet replaced and repaired.}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      summary: Add a member, or change its addresses or capacity
      description: A draining member stays so. A new edge node takes a share of its site's backhaul and egress.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Node"
                - type: object
                  properties:
                    site_limits:
                      type: object
                      description: Limits of the whole edge site, which replace the shares of all its nodes.
                      properties:
                        backhaul_bits_per_second: {type: integer, format: int64, minimum: 0}
                        egress_bits_per_second: {type: integer, format: int64, minimum: 0}
                    round_trips:
                      type: array
                      description: Nominal round trips between the node's region and others. Each replaces the one between the same regions.
                      items:
                        type: object
                        required: [from, to, ms]
                        properties: {from: {type: string}, to: {type: string}, ms: {type: number, minimum: 0, maximum: 60000}}
                    secret_fingerprints:
                      type: array
                      description: Written by `livedge init`. A new or moved member with an API token or playback key that the cluster does not accept gets 409.
                      items: {type: string}
      responses:
        "200":
          description: The member.
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Remove a member
      description: A regional node that still stores a channel, has a connected host or has a deleted channel's undelivered webhooks answers 409. Drain it first. A draining replica that is unreachable and has no spare is removed if the other two replicas answer. A running registry member answers 409 unless a majority of the others is ready.
      parameters: [{$ref: "#/components/parameters/disk_lost"}]
      responses: &noContent
        "204": {description: Committed.}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/drain:
    parameters: [{$ref: "#/components/parameters/name"}]
    put: {summary: Move a node's work to other nodes, responses: *noContent}
    delete: {summary: Let a node take work again, responses: *noContent}
  /v1/sites/{site}:
    parameters: [{$ref: "#/components/parameters/site"}]
    delete: {summary: Remove every node of a site, parameters: [{$ref: "#/components/parameters/disk_lost"}], responses: *noContent}
  /v1/sites/{site}/drain:
    parameters: [{$ref: "#/components/parameters/site"}]
    put: {summary: Drain every node of a site, responses: *noContent}
    delete: {summary: Let every node of a site take work again, responses: *noContent}
  /v1/overview:
    get:
      summary: Get the state of regions, sites and links
      responses:
        "200":
          description: What the controllers measured in their last round.
          content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/timeline:
    get:
      summary: List failovers, steps to audio or hold, origin changes and moves
      parameters:
        - {name: channel, in: query, schema: {type: string}}
        - {name: since, in: query, schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema: {type: object, required: [events], properties: {events: {type: array, items: {$ref: "#/components/schemas/TimelineEvent"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/placement:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      summary: Get a channel's placement, measured delay and recent moves
      responses:
        "200":
          description: One element for each region and for each site that carries the channel.
          content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{id}/placement/pin:
    parameters: [{$ref: "#/components/parameters/id"}]
    put:
      summary: Pin a channel's placement
      requestBody: &pinBody
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Pin"}}}
      responses: &pinResponses
        "200":
          description: The pin, or null.
          content:
            application/json:
              schema: {type: object, properties: {pin: {anyOf: [{$ref: "#/components/schemas/Pin"}, {type: object, nullable: true, enum: [null]}]}}}
        default: {$ref: "#/components/responses/Error"}
    delete: {summary: Remove a channel's pin, responses: *pinResponses}
  /v1/channels/{id}/placement/reservation:
    parameters: [{$ref: "#/components/parameters/id"}]
    put:
      summary: Reserve edge capacity for a scheduled show
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Reservation"}}}
      responses: &policyResponses
        "200":
          description: The policy in force.
          content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}
        default: {$ref: "#/components/responses/Error"}
    delete: {summary: Cancel a reservation, responses: *policyResponses}
  /v1/placement:
    get: {summary: Get the placement policy, responses: *policyResponses}
  /v1/placement/pin:
    put: {summary: Pin every channel that has no pin of its own, requestBody: *pinBody, responses: *policyResponses}
    delete: {summary: Remove the pin of all channels, responses: *policyResponses}
  /v1/placement/freeze:
    put:
      summary: Stop or resume every move except those to a pin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [frozen], properties: {frozen: {type: boolean}}}}}
      responses: *policyResponses
  /v1/placement/strategy:
    put:
      summary: Replace the solver's cuts with those of a fixed strategy, for comparison
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {strategy: {$ref: "#/components/schemas/Strategy"}}}}}
      responses: *policyResponses
  /v1/placement/moves:
    get:
      summary: List recent moves
      parameters: [{name: since, in: query, schema: {$ref: "#/components/schemas/Time"}}]
      responses:
        "200":
          description: Newest first.
          content: {application/json: {schema: {type: object, required: [moves], properties: {moves: {$ref: "#/components/schemas/Moves"}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/placement/what-if:
    get:
      summary: Predict the placement after the loss of a site or a link
      parameters:
        - {name: site, in: query, description: An edge or regional site that is lost., schema: {type: string}}
        - {name: link, in: query, description: "A lost link, as a region, a comma and another site.", schema: {type: string}}
      responses:
        "200":
          description: The affected region's sites without and with the loss.
          content:
            application/json:
              schema:
                type: object
                required: [region, before, after, displaced_viewers]
                properties:
                  region: {type: string}
                  loss: {type: object}
                  before: {$ref: "#/components/schemas/SiteOutcomes"}
                  after: {$ref: "#/components/schemas/SiteOutcomes"}
                  displaced_viewers: {type: integer, description: Viewers with no site left in the region.}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    apiToken: {type: http, scheme: bearer}
  parameters:
    id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    site: {name: site, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    disk_lost: {name: disk_lost, in: query, description: Removes an unreachable node although replicas are searching for history that it may have., schema: {type: boolean, default: false}}
  responses:
    Error:
      description: The cause of the failure.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}}}}}
    Channel:
      description: The channel.
      content: {application/json: {schema: {$ref: "#/components/schemas/Channel"}}}
    Webhook:
      description: The secret is only in the response that generates it.
      content:
        application/json:
          schema: {type: object, required: [url], properties: {url: {type: string}, secret: {type: string}}}
  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$"}
    Subject: {type: string, maxLength: 255, description: "Names a viewer, in at most 255 bytes of UTF-8."}
    ListedShow:
      type: object
      additionalProperties: false
      required: [id, start, end, replay_url, watch_url, archive, peak_viewers, viewing_seconds, delay_ms, first_frame_ms, rung_shares]
      properties:
        id: {type: string}
        start: {$ref: "#/components/schemas/Time"}
        end: {type: string, nullable: true, format: date-time, description: The end of the last frame. It is null while the show runs.}
        replay_url:
          type: string
          nullable: true
          description: >-
            An HLS playlist whose path every edge serves. A private channel needs `?token=`.
            It is null once the show has expired without an archive.
        watch_url: {type: string, nullable: true, description: The watch page for the replay.}
        archive:
          type: object
          nullable: true
          required: [url, complete, gap_count]
          properties:
            url: {type: string, description: "The file:// or s3:// URL of the playlist."}
            complete: {type: boolean, description: The show has ended and the archive has all of it.}
            gap_count: {type: integer, description: The number of gaps that show.json lists.}
        peak_viewers: {type: integer}
        viewing_seconds: {type: integer, description: The time of all live viewers together.}
        delay_ms: &quantiles
          type: object
          nullable: true
          description: From the players' reports, or null without one. A value is at most 5% too high.
          required: [p50, p99]
          properties: {p50: {type: integer}, p99: {type: integer}}
        first_frame_ms: *quantiles
        rung_shares:
          type: object
          description: The share of viewing_seconds on v0 to v4, audio_only and hold.
          additionalProperties: {type: number}
    Names: {type: array, items: {type: string}}
    Time: {type: string, format: date-time}
    Track: {type: string, enum: [audio, v0, v1, v2, v3, v4], description: v0 is the top rendition.}
    StreamKey: {type: string, pattern: "^[A-Za-z0-9._~-]{16,128}$", description: The default is random. Only its hash is stored.}
    Release:
      type: string
      enum: [saved, immediate]
      description: >-
        When push viewers get a frame: once two regions have flushed it (the default), or
        on arrival. Direct RTMP, SRT and WHIP hosts cannot resend, and are always treated as saved.
    Transcode:
      type: string
      enum: [auto, always, "off"]
      description: >-
        When lower renditions are derived from the host's lowest: while viewers need them (the default), during every show, or never.
        always is refused with 501 if no regional node of the channel's region has ffmpeg and transcode_cores.
    Transcoding:
      type: object
      required: [mode, state, underserved_viewers]
      properties:
        mode: {$ref: "#/components/schemas/Transcode"}
        state: {type: string, enum: [idle, waiting, starting, running, failed, unknown]}
        reason: {type: string, description: Why the state is not running.}
        underserved_viewers: {type: integer, description: "Viewers who have only audio, are about to, or watch a derived rendition."}
        node: {type: string, description: The regional node that runs the transcoder.}
        cores: {type: number, description: Its estimated cost.}
        delay_ms: {type: number, description: The mean time from a picture's arrival at the origin until it has the derived ones.}
        renditions:
          type: array
          items: {type: object, properties: {width: {type: integer}, height: {type: integer}, bitrate: {type: integer}}}
    ChannelSettings:
      type: object
      properties:
        private: {type: boolean, description: Viewers need a playback token.}
        ended: {type: boolean}
        budget_ms: {type: integer, minimum: 300, maximum: 5000, description: The p99 delay that placement aims for. The default is 1500.}
        priority: {type: integer, minimum: 0, maximum: 100, description: Higher values get scarce edge capacity first.}
        release: {$ref: "#/components/schemas/Release"}
        transcode: {$ref: "#/components/schemas/Transcode"}
    Channel:
      type: object
      required: [id, has_stream_key, region, private, ended, budget_ms, priority, release, generation, replicas, rtmp_urls, rtmps_urls, publish_urls]
      properties:
        id: {type: string}
        stream_key: {type: string, description: "Only in the response that sets it, where the RTMP URLs include it too."}
        has_stream_key: {type: boolean}
        stream_key_suspended: {type: boolean, description: "True from a restore until the key is replaced or revoked. Hosts are refused meanwhile."}
        stream_key_id: {type: string, description: "Changes with the stream key, and with the first line of the playback-key file. Absent without a key."}
        region: {type: string}
        private: {type: boolean}
        revoked_subjects: {$ref: "#/components/schemas/Names"}
        ended: {type: boolean}
        budget_ms: {type: integer}
        priority: {type: integer}
        release: {$ref: "#/components/schemas/Release"}
        transcode: {$ref: "#/components/schemas/Transcode"}
        generation: {type: integer, description: The stream identity. Part indexes start at generation times 2^32.}
        replicas: {$ref: "#/components/schemas/Names"}
        rtmp_urls: {type: array, items: {type: string}, description: The preferred URL comes first.}
        rtmps_urls: {$ref: "#/components/schemas/Names"}
        publish_urls: {type: array, items: {type: string}, description: For the native protocol.}
        publish_url: {type: string, description: "The seller's page. In the response that sets the stream key, it ends with #key= and the key. Absent if no replica has an ingest_url."}
        socket_urls: {type: array, items: {type: string}, description: For the native protocol over WebSocket. Absent if no replica has an ingest_url.}
        srt_urls: {type: array, items: {type: string}, description: "For an MPEG transport stream. Each ends with the stream key, or where the key belongs. Absent if no replica has an srt_url."}
        whip_urls: {type: array, items: {type: string}, description: "WHIP endpoints, whose bearer token is the stream key. Absent if no replica has an ingest_url."}
        watch_url: {type: string}
    Show:
      type: object
      required: [state]
      properties:
        state: {type: string, enum: [live, degraded, reconnecting, ended]}
        warnings: {type: array, items: {type: string}, description: The cause of the state degraded.}
        origin: {type: string}
        host_connected: {type: boolean}
        part_index: {type: integer, format: int64, description: Of the latest saved entry.}
        capture_time: {$ref: "#/components/schemas/Time"}
        cut_delay_ms: {type: integer, description: From capture until the origin cut the part.}
        tracks: {type: array, items: {type: object}, description: "Each track's format, bitrate and keyframe interval, and optionally lag_ms (integer), derived (boolean) and warnings (strings)."}
        transcoding: {$ref: "#/components/schemas/Transcoding"}
    EventData:
      description: Any JSON value of at most 2048 bytes.
      anyOf: [{type: object, nullable: true}, {type: array, items: {}}, {type: string}, {type: number}, {type: boolean}]
    EventPriority:
      type: string
      enum: [normal, control]
      default: normal
      description: Each has its own quota a second. It is 100 events and 40 KiB of id, type and data for normal, and 10 events and 8 KiB for control.
    Event:
      type: object
      required: [id, type, time]
      properties:
        sequence:
          type: integer
          format: int64
          minimum: 1
          description: >-
            The order for every viewer and the recording. It is consecutive, except that a new generation
            continues at generation * 2^32 + 1. It is absent if an earlier release has saved the event.
        priority: {$ref: "#/components/schemas/EventPriority"}
        id: {type: string}
        type: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        offset: {type: number, description: "In a recording, seconds from the start of the file."}
        part_index: {type: integer, format: int64}
        data: {$ref: "#/components/schemas/EventData"}
    Recording:
      type: object
      additionalProperties: false
      required: [channel, from, to, size, sha256, events, gaps, parts]
      properties:
        channel: {type: string}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        size: {type: integer}
        sha256: {type: string}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        provisional: {type: boolean, description: "Present if only one disk is known to hold some of the content as saved, so that it can be lost with that disk."}
        absent_parts: {type: string, description: "Present if the file lacks parts that a returning node may supply, or frames that one has supplied. Pass it as the parameter to repeat this file."}
        audio_format_changes: {type: array, items: {$ref: "#/components/schemas/Time"}}
        gaps:
          type: array
          items:
            type: object
            required: [track, from, to, offset, cause]
            properties:
              track: {$ref: "#/components/schemas/Track"}
              from: {$ref: "#/components/schemas/Time"}
              to: {$ref: "#/components/schemas/Time"}
              offset: {type: number}
              cause: {type: string, enum: [host_outage, not_saved, no_keyframe, off_air, not_transcoded, interrupted]}
        parts:
          type: array
          items:
            type: object
            required: [track, index, time, offset, sha256]
            properties:
              track: {$ref: "#/components/schemas/Track"}
              index: {type: integer, format: int64}
              time: {$ref: "#/components/schemas/Time"}
              offset: {type: number}
              sha256: {type: string, description: Of the part's canonical bytes.}
    Node:
      type: object
      required: [role, region, site, peer_address]
      properties:
        name: {type: string}
        role: {type: string, enum: [regional, edge, controller, registry]}
        region: {type: string}
        site: {type: string}
        peer_address: {type: string}
        api_url: {type: string, description: Required except on edges.}
        rtmp_url: {type: string, description: Required on regional nodes.}
        rtmps_url: {type: string, description: Required on regional nodes.}
        publish_url: {type: string, description: Required on regional nodes.}
        srt_url: {type: string, description: Optional on regional nodes.}
        ingest_url: {type: string, description: "Optional on regional nodes. It serves the seller's page, its WebSocket, and WHIP with the media on the UDP port of the same number."}
        http_url: {type: string, description: Required on edges.}
        https_url: {type: string, description: Required on edges.}
        public_url: {type: string, description: The proxy or load balancer in front of an edge.}
        draining: {type: boolean}
        capacity:
          type: object
          properties:
            cpu_cores: {type: number}
            memory_bytes: {type: integer, format: int64}
            backhaul_bits_per_second: {type: integer, format: int64}
            egress_bits_per_second: {type: integer, format: int64}
            viewers: {type: integer}
    NodeStatus:
      allOf:
        - $ref: "#/components/schemas/Node"
        - type: object
          required: [name, state, replica_count, drained]
          properties:
            state: {type: string, enum: [ready, not_ready, unreachable]}
            problems: {type: object, additionalProperties: {type: string}}
            replica_count: {type: integer}
            unlisted_channel_count: {type: integer, description: "The channels of replica_count that no longer list the node, and may still fetch history from it, and deleted channels whose webhooks it has not delivered."}
            drained: {type: boolean, description: "The node is draining and has no replica, host or viewer left."}
            viewer_count: {type: integer}
            hosts:
              type: array
              items: {type: object, required: [channel, protocol], properties: {channel: {type: string}, protocol: {type: string, enum: [rtmp, native]}}}
            registry_leader: {type: boolean}
            version: {type: string}
    Assignment:
      type: object
      required: [cut]
      properties:
        cut: {type: integer, minimum: 0, maximum: 4, description: The number of stages that run on the regional node.}
        rendition_cap: {type: integer, minimum: 0, description: The best rendition that may cross the backhaul. 0 allows all.}
        chunk_ms: {type: integer, minimum: 0, maximum: 200, description: "How long frames are collected for push viewers. 0, the default, sends each at once, and 200 sends whole parts."}
    Pin:
      allOf:
        - $ref: "#/components/schemas/Assignment"
        - {type: object, properties: {sites: {$ref: "#/components/schemas/Names"}}}
    Reservation:
      type: object
      required: [start, end, viewers]
      properties:
        channel: {type: string}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        viewers: {type: integer, minimum: 1}
        sites: {$ref: "#/components/schemas/Names"}
        ladder_kbps: {type: array, maxItems: 5, items: {type: number, minimum: 0, exclusiveMinimum: true, maximum: 1000000}}
    Policy:
      type: object
      required: [frozen]
      properties:
        frozen: {type: boolean}
        strategy: {$ref: "#/components/schemas/Strategy"}
        pin: {$ref: "#/components/schemas/Pin"}
        reservations: {type: array, items: {$ref: "#/components/schemas/Reservation"}}
    Strategy: {type: string, enum: ["", all-edge, all-regional, most-popular-first, shortest-budget-first], description: Empty selects the solver.}
    Moves:
      type: array
      items:
        type: object
        required: [time, region, channel, site, from, to, reason]
        properties:
          time: {$ref: "#/components/schemas/Time"}
          region: {type: string}
          channel: {type: string}
          site: {type: string}
          from: {$ref: "#/components/schemas/Assignment"}
          to: {$ref: "#/components/schemas/Assignment"}
          reason: {type: string}
          viewers: {type: integer}
          predicted_from_ms: {type: number}
          predicted_to_ms: {type: number}
    TimelineEvent:
      type: object
      additionalProperties: false
      required: [id, time, kind, region]
      properties:
        id: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        kind: {type: string, enum: [nodes_lost, nodes_returned, controller_changed, origin_changed, audio_only, hold, recovered, move, site_degraded, site_healthy, viewers_left]}
        region: {type: string}
        site: {type: string}
        nodes: {$ref: "#/components/schemas/Names"}
        channels: {type: array, maxItems: 20, items: {type: string}}
        channel_count: {type: integer, description: Includes the channels that are not listed.}
        to: {$ref: "#/components/schemas/Assignment"}
        reason: {type: string}
        problems: {type: array, items: {type: string}, description: Those of a site that has become degraded.}
        viewer_count: {type: integer, description: The viewers that have left a degraded site.}
    Playback:
      type: object
      required: [viewers, late_viewers, delay_ms]
      properties:
        viewers: {type: object, additionalProperties: {type: integer}, description: "By rung. The keys are v0 to v4, audio_only and hold."}
        late_viewers: {type: integer, description: Viewers over their budget or without video.}
        late_by_cause:
          type: object
          description: late_viewers by where their media was lost or delayed. Only delivery degrades a site.
          properties: {host: {type: integer}, delivery: {type: integer}, last_mile: {type: integer}}
        delay_ms: {type: number, nullable: true, description: The p99 from capture to playout that players report. Null is unknown.}
    SiteState: {type: string, enum: [healthy, degraded, draining, unreachable, unknown]}
    Resources:
      type: object
      description: cpu in cores, memory in bytes, viewers, and backhaul and egress in bit/s. A limit of 0 is none.
      additionalProperties: {type: object, properties: {limit: {type: number}, used: {type: number}, base: {type: number}, reserve: {type: number}, price: {type: number}}}
    Placement:
      type: object
      required: [channel, budget_ms, priority, regions, moves]
      properties:
        channel: {type: string}
        budget_ms: {type: integer}
        priority: {type: integer}
        pin: {$ref: "#/components/schemas/Pin"}
        has_own_pin: {type: boolean, description: "True if pin is the channel's own, and not that of all channels."}
        reservation: {$ref: "#/components/schemas/Reservation"}
        transcoding: {$ref: "#/components/schemas/Transcoding"}
        moves: {$ref: "#/components/schemas/Moves"}
        regions:
          type: array
          items:
            type: object
            required: [name, controller, sites]
            properties:
              name: {type: string}
              controller: {type: string, description: Empty if none answers.}
              join_sites: {$ref: "#/components/schemas/Names"}
              unreachable_sites: {$ref: "#/components/schemas/Names"}
              sites: {type: array, items: {$ref: "#/components/schemas/Feed"}}
    Feed:
      allOf:
        - $ref: "#/components/schemas/Assignment"
        - $ref: "#/components/schemas/Playback"
        - type: object
          required: [site, active, reason, stages, waterfall, options]
          properties:
            site: {type: string}
            active: {$ref: "#/components/schemas/Assignment"}
            upstream: {type: string}
            reason: {type: string}
            dwell_ms: {type: integer, description: The time for which the controller will not change the cut.}
            hls_delay_ms: {type: number, nullable: true, description: An estimate for stock LL-HLS players.}
            prediction_error_ms: {type: number}
            gain: {$ref: "#/components/schemas/PlacementGain"}
            single_frames_gain: {$ref: "#/components/schemas/PlacementGain"}
            stages:
              type: array
              items:
                type: object
                required: [name, tier, delay_ms]
                properties: {name: {type: string}, tier: {type: string, enum: [regional, edge]}, delay_ms: {type: number}}
            waterfall:
              type: array
              items:
                type: object
                required: [name, delay_ms]
                properties:
                  name: {type: string}
                  delay_ms: {type: number}
                  includes: {type: array, items: {type: string}, description: Earlier hops that were not measured and are part of delay_ms.}
            options: {$ref: "#/components/schemas/PlacementOptions"}
            forms: {$ref: "#/components/schemas/PlacementOptions"}
    PlacementGain:
      type: object
      description: A predicted saving, or a cost if it is negative. gain compares the assignment with cut 4, whole parts and no rendition cap. single_frames_gain compares single frames with the assignment.
      properties:
        age_ms: {type: number}
        delay_ms: {type: number}
        edge_cpu_cores: {type: number}
        regional_cpu_cores: {type: number}
        backhaul_bits_per_second: {type: integer, format: int64}
    PlacementOptions:
      type: array
      description: Predictions under the current rendition cap. options has one for each cut at the current chunk_ms, and forms one for each choice of the controller.
      items:
        type: object
        required: [cut, predicted_delay_ms, within_budget]
        properties:
          cut: {type: integer}
          chunk_ms: {type: integer}
          predicted_delay_ms: {type: number}
          late_share: {type: number, description: The expected fraction of viewing time over the budget.}
          within_budget: {type: boolean}
          edge_cpu_cores: {type: number}
          memory_bytes: {type: integer, format: int64}
          backhaul_bits_per_second: {type: integer, format: int64}
    SiteOutcomes:
      type: array
      nullable: true
      items:
        type: object
        required: [name, viewers, late_viewers, moves]
        properties:
          name: {type: string}
          viewers: {type: integer}
          late_viewers: {type: integer}
          capped_viewers: {type: integer}
          audio_only_viewers: {type: integer}
          delay_ms: {type: number}
          feeds_by_cut: {type: array, items: {type: integer}}
          delayed_feeds: {type: integer}
          needed_cpu_cores: {type: number}
          moves: {type: integer}
          overloaded: {type: array, items: {type: string}, description: The resources whose limits no placement keeps.}
          resources: {$ref: "#/components/schemas/Resources"}
    Overview:
      type: object
      required: [time, budget_ms, policy, regions, links, moves]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        budget_ms: {type: integer}
        policy: {$ref: "#/components/schemas/Policy"}
        moves: {$ref: "#/components/schemas/Moves"}
        links:
          type: array
          items:
            type: object
            required: [from, to, round_trip_ms, congested]
            properties: {from: {type: string}, to: {type: string}, round_trip_ms: {type: number}, congested: {type: boolean}}
        regions:
          type: array
          items:
            type: object
            required: [name, controller, state, sites, history]
            properties:
              name: {type: string}
              controller: {type: string}
              state: {$ref: "#/components/schemas/SiteState"}
              problems: {$ref: "#/components/schemas/Names"}
              channel_count: {type: integer}
              pending_moves: {type: integer}
              braking: {type: boolean}
              solver_gap: {type: number}
              prediction_error_ms: {type: number}
              history:
                type: array
                items:
                  type: object
                  properties: {time: {$ref: "#/components/schemas/Time"}, delay_ms: {type: number, nullable: true}, viewers: {type: integer}, late_viewers: {type: integer}}
              sites:
                type: array
                items:
                  type: object
                  allOf: [{$ref: "#/components/schemas/Playback"}]
                  required: [name, state]
                  properties:
                    name: {type: string}
                    state: {$ref: "#/components/schemas/SiteState"}
                    problems: {$ref: "#/components/schemas/Names"}
                    round_trip_ms: {type: number}
                    congested: {type: boolean}
                    entry_rule:
                      type: object
                      description: Each node starts at most feeds_per_second new feeds at rendition_cap, and the others at the lowest rendition.
                      properties: {rendition_cap: {type: integer}, feeds_per_second: {type: number}}
                    entry_forms:
                      type: object
                      description: The form in which new feeds start while CPU is scarce, by origin region and from each budget on. The empty key stands for any other region.
                      additionalProperties: {type: array, items: {type: object, properties: {min_budget_ms: {type: integer}, cut: {type: integer}, chunk_ms: {type: integer}}}}
                    cpu_factor: {type: number, description: Measured CPU time over that of the controller's model.}
                    write_interval_ms: {type: number, description: The nodes' mean time between two writes that they impose on all channels for lack of CPU time.}
                    resources: {$ref: "#/components/schemas/Resources"}
