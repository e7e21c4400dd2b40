package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/client/internal/scan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/eventqueue"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// maxUnlistedParts is how far before a playlist's first part a join's keyframe may be.
	maxUnlistedParts = 8
	// Playlists carry no server time, so a request for it follows several early ones,
	// and then every clockInterval playlists. It is not reported.
	clockInterval                   = 60
	clockRequest  ViewerRequestKind = "time"
)

// playlistPosition is the value of _HLS_msn and _HLS_part.
type playlistPosition struct {
	segment uint64
	part    int
}

func (p playlistPosition) isBefore(other playlistPosition) bool {
	return p.segment < other.segment || p.segment == other.segment && p.part < other.part
}

// hlsReader follows one media playlist on one connection. After each playlist it
// pipelines the requests for the listed parts that it lacks, the next blocking
// reload and the hinted part, so it keeps up at any round-trip time.
type hlsReader struct {
	viewer *Viewer
	stream *viewerStream
	conn   *httpconn.Conn
	track  Track
	// pending has the requests whose responses are outstanding, oldest first.
	pending       []hlsRequest
	playlist      *scan.Playlist
	playlistCount int
	// position is the end of the last playlist, or at first the viewer's position.
	position playlistPosition
	// nextPart is the first part that has not been requested.
	nextPart      uint64
	needsKeyframe bool
	// lacksKeyframe is true if the last video part was a fallback for an independent one.
	lacksKeyframe bool
	// The viewer needs no event of the entries before eventsFrom. hasAddedEvents is true once it takes those of each playlist.
	eventsFrom     uint64
	hasAddedEvents bool
	// initVersion is the last requested initialization section, if hasInit.
	hasInit                bool
	initVersion, timescale uint32
}

type hlsRequest struct {
	kind   ViewerRequestKind
	index  uint64
	hinted bool
	// isSuperseded marks a part that is requested again after its initialization section.
	isSuperseded bool
	target       []string
	// requested is zero until the request is sent.
	requested time.Time
	// captureTime is zero for a part that was not listed when it was requested.
	captureTime time.Time
}

// run returns errShowEnded after the last part of a show.
func (r *hlsReader) run(ctx context.Context) error {
	r.nextPart, r.timescale = r.stream.request.From, media.VideoTimescale
	if r.track.IsVideo() {
		r.nextPart, r.needsKeyframe = r.stream.request.VideoFrom, r.stream.request.AlignToKeyframe
	}
	if r.eventsFrom = hls.NoEventsIndex; r.stream.audio {
		r.eventsFrom = r.nextPart
	}
	r.requestPlaylist(r.position)
	for len(r.pending) > 0 {
		r.sendRequests()
		request := r.pending[0]
		r.pending = slices.Delete(r.pending, 0, 1)
		if request.kind == clockRequest {
			if err := r.readServerTime(); err != nil {
				return err
			}
			continue
		}
		report := ViewerResponse{
			EdgeURL: r.stream.edge.URL, Kind: request.kind, Track: r.track, Index: request.index,
			Hinted: request.hinted, Reconnect: true, Requested: request.requested,
		}
		response, err := r.viewer.requester.readResponse(ctx, r.conn, &report)
		if err != nil {
			return err
		}
		if request.kind == ViewerRequestPart {
			r.stream.meter.begin()
		}
		if request.kind == ViewerRequestInit {
			r.viewer.update(r.stream, func(time.Duration) { r.viewer.clock.ObserveRoundTrip(report.Started.Sub(request.requested)) })
		}
		consume := func(body []byte) error { return r.handleResponse(request, response, body) }
		if response.ContentLength >= 0 {
			err = readBody(response, uint64(response.ContentLength), consume)
		} else {
			var body []byte
			if body, err = io.ReadAll(io.LimitReader(response, push.MaxMessageSize)); err == nil {
				err = consume(body)
			}
		}
		if err != nil {
			return err
		}
	}
	return errShowEnded
}

func (r *hlsReader) readServerTime() error {
	response, err := r.conn.ReadResponse()
	if err != nil {
		return err
	}
	body, err := io.ReadAll(io.LimitReader(response, maxSessionSize))
	var sample push.Session // GET /time has the same field.
	if err == nil && json.Unmarshal(body, &sample) == nil && sample.ServerTimeMicroseconds > 0 {
		r.viewer.update(r.stream, func(now time.Duration) {
			r.viewer.clock.ObserveServerTime(now, time.UnixMicro(sample.ServerTimeMicroseconds))
		})
	}
	return err
}

func (r *hlsReader) queueRequest(request hlsRequest, target ...string) {
	request.target = append([]string{r.viewer.requester.channelPath}, target...)
	r.pending = append(r.pending, request)
}

// sendRequests sends the pending requests, up to the viewer's limit on those that are outstanding.
func (r *hlsReader) sendRequests() {
	for index := range min(len(r.pending), cmp.Or(int(r.viewer.pipelineLimit.Load()), len(r.pending))) {
		if request := &r.pending[index]; request.requested.IsZero() {
			request.requested = time.Now()
			r.conn.QueueGet(request.target...)
		}
	}
}

func (r *hlsReader) requestPlaylist(position playlistPosition) {
	query := hls.EventsFromParameter + "=" + strconv.FormatUint(r.eventsFrom, 10) + "&"
	if r.stream.audio {
		query += formatTLSQuery(r.stream.edge.URL) + push.MoveParameter + "=1&"
	}
	r.queueRequest(hlsRequest{kind: ViewerRequestPlaylist},
		hls.MediaPlaylistURI(r.track), "?", query, "_HLS_msn=", strconv.FormatUint(position.segment, 10), "&_HLS_part=", strconv.Itoa(position.part))
}

func (r *hlsReader) requestNextPart(hinted bool, captureTime time.Time) {
	request := hlsRequest{kind: ViewerRequestPart, index: r.nextPart, hinted: hinted, captureTime: captureTime}
	query := hls.GetListedQuery(r.track)
	if r.track.IsVideo() {
		query += "&" + hls.NoSubstituteQuery // The ladder selects the rendition.
	}
	r.queueRequest(request, hls.PartURI(r.track, r.nextPart), query)
	r.nextPart++
}

func (r *hlsReader) handleResponse(request hlsRequest, response *httpconn.Response, body []byte) (err error) {
	switch request.kind {
	case ViewerRequestInit:
		if r.track != media.TrackSlate {
			r.viewer.reportInit(r.stream, r.track, body)
		}
		r.timescale, err = scan.ReadTimescale(body)
		return err
	case ViewerRequestPart:
		if request.isSuperseded {
			r.stream.meter.finish(len(body))
			return nil
		}
		return r.handlePart(request, response, body)
	}
	playlist, err := scan.DecodePlaylist(body, response.IsGzip)
	if err != nil {
		return fmt.Errorf("read the playlist of track %s: %w", r.track, err)
	}
	if r.viewer.isLaterShow(playlist.ShowStartIndex) {
		return errShowEnded
	}
	r.playlist = &playlist.Playlist
	gap := r.requestParts()
	r.viewer.update(r.stream, func(now time.Duration) {
		r.handlePlaylist(now, playlist.Text)
		if gap.Cause != "" {
			r.viewer.reportGap(gap)
		}
		if response.IsHandoverDue {
			r.viewer.handoverEnd = now + ladder.HandoverMemory
		}
		if response.IsWithdrawn && r.viewer.available.Contains(r.track) {
			r.viewer.available = r.viewer.available.Without(r.track)
			r.viewer.updateRenditions(now)
		}
		r.viewer.observeState(now, r.stream, push.Status{Degraded: response.State == push.StateDegraded})
		if response.MoveURL != "" {
			r.viewer.handleMove(r.stream, push.Move{URL: response.MoveURL})
		}
	})
	return nil
}

// requestParts queues the requests that follow from the playlist. It returns a gap with a cause if it omits parts.
func (r *hlsReader) requestParts() (gap ViewerGap) {
	first, last, from := r.playlist.Parts[0], r.playlist.Parts[len(r.playlist.Parts)-1], r.nextPart
	if hinted, ok := r.playlist.Find(r.nextPart - 1); ok && len(r.pending) > 0 && hinted.InitVersion != r.initVersion {
		// The hinted part is already requested, and needs another initialization section first.
		r.nextPart--
		r.pending[0].isSuperseded = true
	}
	cause := ViewerGapLadderStep
	backlogCount := uint64(r.stream.request.MaxBacklog / ladder.PartDuration)
	switch {
	case r.playlistCount == 0 && backlogCount > 0 && r.stream.audio && r.nextPart+backlogCount < last.Index:
		r.nextPart, cause = max(last.Index-backlogCount, first.Index), ViewerGapViewerOutage
	case r.nextPart >= first.Index:
	case r.needsKeyframe && r.nextPart+maxUnlistedParts >= first.Index:
		// Only a join asks for a keyframe this old, and the session named it.
		r.needsKeyframe = false
	default:
		r.nextPart, r.needsKeyframe, cause = first.Index, r.track.IsVideo(), ViewerGapViewerOutage
	}
	for ; r.needsKeyframe && r.nextPart <= last.Index; r.nextPart++ {
		if part, _ := r.playlist.Find(r.nextPart); part.Independent {
			r.needsKeyframe = false
			break
		}
	}
	if r.nextPart > from {
		gap = ViewerGap{Track: r.track, From: from, To: r.nextPart - 1, Cause: cause}
	}
	for r.nextPart <= last.Index {
		part, isListed := r.playlist.Find(r.nextPart)
		if !isListed {
			part = first
		}
		if !r.hasInit || part.InitVersion != r.initVersion {
			r.hasInit, r.initVersion = true, part.InitVersion
			r.queueRequest(hlsRequest{kind: ViewerRequestInit}, hls.InitURI(r.track, part.InitVersion))
		}
		r.requestNextPart(false, part.CaptureTime)
	}
	if r.playlistCount++; r.stream.audio && (r.playlistCount%clockInterval == 2 || r.playlistCount < clockInterval/2 && r.playlistCount%5 == 0) {
		r.pending = append(r.pending, hlsRequest{kind: clockRequest, target: []string{"/time"}})
	}
	if r.hasAddedEvents {
		r.eventsFrom = max(r.eventsFrom, last.Index+1)
	}
	if !r.playlist.Ended {
		r.requestPlaylist(playlistPosition{last.Segment, last.PartInSegment + 1})
		if r.hasInit && !r.needsKeyframe && r.nextPart == last.Index+1 {
			r.requestNextPart(true, time.Time{})
		}
	}
	return gap
}

func (r *hlsReader) handlePlaylist(now time.Duration, text []byte) {
	viewer, stream, last := r.viewer, r.stream, r.playlist.Parts[len(r.playlist.Parts)-1]
	nextListed := &viewer.nextListed[min(stream.video, 1)]
	// A playlist that trails another stream's is reported only if it goes backward on its own connection.
	position := playlistPosition{last.Segment, last.PartInSegment}
	if viewer.options.Trace.OnPlaylist != nil && (last.Index+1 >= *nextListed || position.isBefore(r.position)) {
		viewer.options.Trace.OnPlaylist(stream.edge.URL, r.track, text)
	}
	r.position, *nextListed = position, max(*nextListed, last.Index+1)
	if viewer.listedPosition.isBefore(position) {
		viewer.listedPosition, stream.wasAhead = position, stream.wasAhead || !stream.answered
	}
	if !stream.audio {
		// Filler is independent too, so a run of independent parts says nothing.
		for position, part := range r.playlist.Parts[1:] {
			if part.Independent && !r.playlist.Parts[position].Independent {
				viewer.observeKeyframe(part.Index)
			}
		}
	}
	if stream.audio {
		r.addEvents(now)
	}
}

// addEvents queues the events of the last playlist. Their positions on the timeline need a part first.
func (r *hlsReader) addEvents(now time.Duration) {
	viewer, last := r.viewer, r.playlist.Parts[len(r.playlist.Parts)-1]
	if viewer.lastAudio.End == 0 {
		return
	}
	r.hasAddedEvents = true
	var events []queuedEvent
	for _, event := range r.playlist.Events {
		captured := viewer.clock.ToLocal(event.CaptureTime)
		eventTime := viewer.lastAudio.Start + captured - viewer.lastAudio.Captured
		events = append(events, newQueuedEvent(TimedEvent{Sequence: event.Sequence, ID: event.ID, Type: event.Type, Time: eventTime, Data: event.Data}, captured))
	}
	position := eventqueue.Position{Index: last.Index, CaptureTime: last.CaptureTime, EndsShow: r.playlist.Ended, NextSequence: r.playlist.NextEventSequence}
	viewer.observeEntries(now, r.stream, position, events)
}

func (r *hlsReader) handlePart(request hlsRequest, response *httpconn.Response, body []byte) error {
	viewer, stream := r.viewer, r.stream
	part := receivedPart{Part: push.Part{Track: r.track, Index: request.index, Data: body}, isFallback: response.IsFallback}
	part.transfer = stream.meter.finish(len(body))
	if err := part.readTiming(r.timescale); err != nil {
		return err
	}
	if r.track.IsVideo() {
		listed, isListed := r.playlist.Find(request.index)
		// Filler is independent too, so only a dependent part shows that the host sent a keyframe.
		isKeyframeLate := r.lacksKeyframe && isListed && !listed.Independent
		r.lacksKeyframe = part.isFallback && listed.Independent
		viewer.update(stream, func(now time.Duration) {
			viewer.observeVideoSize(now, &part)
			viewer.handleVideo(now, stream, &part)
			if isKeyframeLate && stream.video == viewer.selectVideo() && viewer.ladder.ObserveLateKeyframe(now) {
				viewer.streams.close(func(other *viewerStream) bool { return other == stream })
			}
		})
		return nil
	}
	if r.track == media.TrackSlate {
		// The slate stands for an entry, which is too small to limit a probe.
		part.Data, part.timing.Track, part.transfer = nil, media.TrackIndex, transfer{byteCount: push.MaxMessageSize}
	}
	listed, isListed := r.playlist.Find(request.index)
	if isListed {
		request.captureTime = listed.CaptureTime
	} else if request.hinted {
		return fmt.Errorf("hinted audio part %d is not in the playlist that followed the hint", request.index)
	}
	viewer.update(stream, func(now time.Duration) {
		if isListed && part.Index >= viewer.nextAudio {
			if viewer.lastAudio.End > 0 && listed.DiscontinuitySequence != viewer.discontinuitySequence {
				viewer.trackChange = &trackChange{index: part.Index, time: now}
			}
			viewer.discontinuitySequence = listed.DiscontinuitySequence
		}
		part.timing.Captured = viewer.clock.ToLocal(request.captureTime)
		isFirstPart := viewer.lastAudio.End == 0
		if viewer.handleAudio(now, stream, &part); isFirstPart {
			r.addEvents(now)
		}
	})
	return nil
}
