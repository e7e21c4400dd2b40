package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/client/internal/httpconn"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	noVideo = media.TrackIndex
	// maxRetiredDuration closes a stream whose replacement does not catch up.
	maxRetiredDuration = 5 * time.Second
	// A link with spare capacity keeps the streams of the previous edge for minMoveOverlap. The new
	// edge may deliver its first chunks in time, and then pause while it fetches the channels of other viewers.
	minMoveOverlap = time.Second
	// minReplacementMargin is the buffer at which a slower stream can replace a faster one.
	minReplacementMargin = 50 * time.Millisecond
)

// streamRole says why a stream is open. Streams overlap, and the first copy of a
// part to arrive is played, so every change of streams is make-before-break.
type streamRole uint8

const (
	// roleActive streams are those that the ladder and the route select.
	roleActive streamRole = iota
	// roleHedge streams carry audio from an edge that may replace the serving one.
	roleHedge
	// roleRetired streams continue until active ones have caught up with them.
	roleRetired
)

// streamTracks is what one stream carries.
type streamTracks struct {
	audio bool
	video Track
	// isWhole excludes chunks.
	isWhole bool
	// maxVideo, unless 0, is the highest track that the edge may select in place of video.
	maxVideo Track
}

// viewerStream is one connection: a push response, or one track of LL-HLS.
type viewerStream struct {
	streamTracks
	edge    push.Edge
	request push.Request
	// clockTrack is the result of selectClockTrack when the stream opened.
	clockTrack Track
	cancel     context.CancelFunc
	// meter belongs to the stream's goroutine. Viewer.mutex guards the remaining fields.
	meter transferMeter
	role  streamRole
	// hasPendingMove is true once the edge has sent the viewer to another node behind
	// the same URL, and hasMoved once the viewer has followed.
	closed, hasPendingMove, hasMoved bool
	// roleTime is when the stream got its role, and messageTime when its last message was complete.
	roleTime, messageTime time.Duration
	// answered is true once the edge has sent a state. degraded, isolated and
	// available are its last one.
	answered, degraded, isolated bool
	available                    media.TrackSet
	// A hedge has been ahead of the serving edge since leadTime, unless that is 0.
	// isInBackoff is true if it opened during a backoff, and wasAhead if its first playlist had a new part.
	leadTime              time.Duration
	isInBackoff, wasAhead bool
	// Each next field is one more than the last index of its kind on this stream, or 0.
	nextEntry, nextAudio, nextVideo uint64
	// ends has the end of each track's latest media on this stream, and videoChunk is its last chunk of video.
	ends       [media.TrackCount]playout.Point
	videoChunk chunkPosition
	// audioAge and videoAge are those of the first sample of the latest part or chunk when it arrived.
	audioAge, videoAge time.Duration
	// hasSwitch is true once the edge has named a video track, and hasJoinSwitch once it has replaced that before playback.
	hasSwitch, hasJoinSwitch bool
	// hasFrameNumbers is true if the edge numbers frames, and so omits those that the request names.
	hasFrameNumbers bool
	// isDecoded is true while the viewer plays the stream's video.
	isDecoded bool
	// isLive is true once the backlog of the stream's audio has arrived, and isVideoLive once that of its video has.
	isLive, isVideoLive, hasVideoPart bool
	// isInterim marks the stream of openInterimStream.
	isInterim bool
	// progress is the latest measurement of the video transfer that is under way, if that has taken long.
	progress transfer
	// lateCount counts the latest video parts that arrived after they were due.
	lateCount int
	// skipCause explains the video that request leaves out.
	skipCause string
}

func (s *viewerStream) measureSilence(now time.Duration) time.Duration {
	return now - time.Duration(s.meter.readTime.Load())
}

func (s *viewerStream) retire(now time.Duration) { s.role, s.roleTime = roleRetired, now }

// activate makes a hedge the serving stream.
func (s *viewerStream) activate() {
	s.role = roleActive
	s.meter.isServed.Store(true)
}

// selectVideo returns the track that the ladder requests.
func (v *Viewer) selectVideo() Track {
	if rendition := v.ladder.Rendition(); rendition != ladder.AudioOnly {
		return media.VideoTrack(rendition)
	}
	return noVideo
}

// acceptsChunks reports whether the protocol has chunks, and the caller misses no media with them.
func (v *Viewer) acceptsChunks() bool {
	return v.options.Protocol != ProtocolHLS && (v.options.Trace.OnPart == nil || v.options.Trace.OnChunk != nil)
}

// selectAudioTracks returns the stream for audio alone. A link that is too slow for video gets whole
// parts: the headers of chunks would add half of the bitrate, and their single packets measure nothing.
func (v *Viewer) selectAudioTracks() streamTracks {
	hasLeftVideo := v.selectVideo() == noVideo && v.findDeclaredVideo() != 0
	return streamTracks{audio: true, isWhole: !v.acceptsChunks() || hasLeftVideo && v.audioChunk.End != 0}
}

// hasTimelyAudio reports whether stream alone delivers audio in time.
func (v *Viewer) hasTimelyAudio(stream *viewerStream) bool {
	isLevel := stream.ends[media.TrackAudio].Sub(v.lastAudio.EndPoint()) >= 0 || v.lastAudio.Track != media.TrackAudio
	return stream.nextAudio >= v.nextAudio && isLevel || stream.nextAudio+1 >= v.nextAudio && stream.isLive && v.isTimely(stream.audioAge)
}

// hasTimelyVideo reports whether stream alone delivers the video that plays in time.
func (v *Viewer) hasTimelyVideo(stream *viewerStream) bool {
	isLevel := stream.ends[stream.video].Sub(v.videoEnd) >= 0 || v.videoChunk.End == 0
	return v.videoTrack == stream.video && (stream.nextVideo >= v.nextVideo && isLevel || stream.nextVideo+1 >= v.nextVideo && stream.isVideoLive && v.isTimely(stream.videoAge))
}

// isTimely reports whether the buffer has grown to cover media that arrives at age.
func (v *Viewer) isTimely(age time.Duration) bool {
	return age > 0 && age+minReplacementMargin <= v.buffer.Delay() && v.buffer.Pacer.OverdueAge() > age
}

// streamSet has a viewer's open streams.
type streamSet []*viewerStream

func (s streamSet) find(matches func(*viewerStream) bool) *viewerStream {
	if position := slices.IndexFunc(s, matches); position >= 0 {
		return s[position]
	}
	return nil
}

func (s *streamSet) close(matches func(*viewerStream) bool) {
	*s = slices.DeleteFunc(*s, func(stream *viewerStream) bool {
		if stream.closed = matches(stream); stream.closed {
			stream.cancel()
		}
		return stream.closed
	})
}

// reconcileStreams opens the streams that the ladder and the route select, and
// closes the others once they are replaced.
func (v *Viewer) reconcileStreams(now time.Duration) {
	video := v.selectVideo()
	if v.isInOutage || v.path.IsBehind() || v.path.ExcludesVideo() && v.options.Protocol != ProtocolPushSingle {
		video = noVideo
	}
	audio := v.selectAudioTracks()
	required := []streamTracks{{video: video, isWhole: !v.acceptsChunks()}, audio}
	if v.ladder.IsDelegated(now) && !v.isInOutage {
		required = []streamTracks{{audio: true, video: video, isWhole: !v.acceptsChunks(), maxVideo: media.VideoTrack(v.ladder.Highest())}}
	} else if video == noVideo {
		required = []streamTracks{audio}
	} else if v.options.Protocol == ProtocolPushSingle {
		required = []streamTracks{{audio: true, video: video, isWhole: audio.isWhole}}
	}
	v.leaveCollapsedStream(now)
	for _, stream := range v.streams {
		if stream.role == roleActive && (stream.edge.URL != v.route.edge.URL || !slices.Contains(required, stream.streamTracks)) {
			stream.retire(now)
		}
	}
	hasAudio, hasVideo := false, video == noVideo
	for _, tracks := range required {
		stream := v.streams.find(func(stream *viewerStream) bool { return stream.role == roleActive && stream.streamTracks == tracks })
		if stream == nil && now >= v.route.retryTime {
			stream = v.resumeStream(now, tracks)
		}
		if stream != nil {
			hasAudio = hasAudio || tracks.audio && v.hasTimelyAudio(stream)
			hasVideo = hasVideo || tracks.video != noVideo && v.hasTimelyVideo(stream)
		}
	}
	v.streams.close(func(stream *viewerStream) bool {
		isReplaced := (hasAudio || !stream.audio) && (hasVideo || stream.video == noVideo)
		since := stream.roleTime
		if v.hasChunks && stream.edge.URL != v.route.edge.URL && now-since < minMoveOverlap && !v.ladder.IsConstrained(now) {
			isReplaced = false
		}
		if video != noVideo && stream.video != noVideo && stream.video == v.videoTrack && video != v.videoTrack {
			// The replacement waits for a keyframe, which may be any time away.
			since = max(since, v.videoTime)
		}
		return stream.role == roleRetired && (isReplaced || now-since > maxRetiredDuration)
	})
}

// resumeStream makes a stream for tracks active. It reuses a retired one, as after a failed step up.
func (v *Viewer) resumeStream(now time.Duration, tracks streamTracks) *viewerStream {
	stream := v.streams.find(func(stream *viewerStream) bool {
		return stream.role == roleRetired && !stream.hasMoved && stream.streamTracks == tracks && stream.edge.URL == v.route.edge.URL &&
			tracks.video == v.videoTrack && now-stream.messageTime < idleTickInterval
	})
	if stream == nil {
		v.openInterimStream(now, tracks)
		return v.openStream(now, v.route.edge, tracks, roleActive)
	}
	stream.role = roleActive
	return stream
}

// openInterimStream opens the lowest rendition if a join would wait long for a keyframe
// of tracks. It is retired from the start, so that keyframe replaces it.
func (v *Viewer) openInterimStream(now time.Duration, tracks streamTracks) {
	if tracks.audio {
		return
	}
	lowest := media.VideoTrack(v.ladder.Lowest())
	if v.streams.find(func(stream *viewerStream) bool { return stream.video == lowest }) == nil &&
		v.newPlanner(now).NeedsInterimRendition(v.measureSpeed(tracks.video), v.measureSpeed(lowest)) {
		v.openStream(now, v.route.edge, streamTracks{video: lowest, isWhole: tracks.isWhole}, roleRetired).isInterim = true
	}
}

func (v *Viewer) openStream(now time.Duration, edge push.Edge, tracks streamTracks, role streamRole) *viewerStream {
	ctx, cancel := context.WithCancel(v.ctx)
	stream := &viewerStream{
		streamTracks: tracks, edge: edge, request: v.buildRequest(now, tracks), cancel: cancel, role: role, roleTime: now, messageTime: now,
		clockTrack: v.selectClockTrack(),
	}
	if stream.skipCause = ViewerGapLadderStep; v.buffer.HasStarted() && v.buffer.IsEmpty() {
		stream.skipCause = ViewerGapViewerOutage
	}
	if after := stream.request.AudioAfter; after.End > 0 {
		stream.ends[media.TrackAudio] = playout.Point{Generation: uint64(media.GenerationOf(stream.request.From)), Position: after.End}
	}
	if after := stream.request.VideoAfter; after.End > 0 {
		stream.ends[tracks.video] = playout.Point{Generation: uint64(media.GenerationOf(stream.request.VideoFrom)), Position: after.End}
	}
	stream.meter.viewer, stream.meter.stream = v, stream
	stream.meter.readTime.Store(int64(now))
	stream.meter.isServed.Store(role != roleHedge)
	v.streams = append(v.streams, stream)
	position := v.listedPosition
	var conn *httpconn.Conn
	if role == roleActive {
		if conn = v.requester.takeIdleConn(ctx, edge.URL); conn != nil {
			v.spareTime = 0
		}
	}
	v.goroutines.Go(func() {
		err := v.runStream(ctx, stream, conn, position)
		v.update(stream, func(now time.Duration) { v.handleStreamEnd(now, stream, err) })
	})
	return stream
}

func (v *Viewer) runStream(ctx context.Context, stream *viewerStream, conn *httpconn.Conn, position playlistPosition) (err error) {
	report := ViewerResponse{
		EdgeURL: stream.edge.URL, Kind: ViewerRequestPush, Track: stream.video, Index: stream.request.From, Reconnect: true, Requested: time.Now(),
	}
	if stream.video == noVideo {
		report.Track = stream.clockTrack
	}
	if v.options.Protocol == ProtocolHLS {
		report.Kind = ViewerRequestPlaylist
	}
	if conn == nil {
		if conn, err = v.requester.dial(ctx, report); err != nil {
			return err
		}
		// The handshake's reply is the first byte from the edge. After an outage it may have taken most of answerTimeout.
		stream.meter.readTime.Store(int64(v.readClock()))
		if err := v.requester.completeHandshake(ctx, conn, report); err != nil {
			return err
		}
		stream.meter.readTime.Store(int64(v.readClock()))
	}
	defer conn.Close()
	conn.OnRead = stream.meter.observeRead
	if v.options.Protocol == ProtocolHLS {
		return (&hlsReader{viewer: v, stream: stream, conn: conn, track: report.Track, position: position}).run(ctx)
	}
	return v.readPush(ctx, stream, conn, report)
}

func (v *Viewer) handleStreamEnd(now time.Duration, stream *viewerStream, err error) {
	v.streams.close(func(other *viewerStream) bool { return other == stream })
	if status, isStatus := errors.AsType[*statusError](err); isStatus && status.Status == http.StatusNotFound && stream.role == roleActive && v.trackChange == nil {
		v.trackChange = &trackChange{index: v.nextAudio, time: now}
	}
	switch {
	case errors.Is(err, ErrViewerUnauthorized) && v.route.isRejectionFinal(now, stream.edge.URL):
		v.stop(err)
	case errors.Is(err, errShowEnded) && stream.audio && stream.role != roleRetired:
		// The origin confirms an end, so that of a hedge counts.
		v.observeShowEnd(now, stream)
	case stream.role != roleActive:
	case stream.audio || stream.edge.URL != v.route.edge.URL:
		v.handleEdgeFailure(now, stream.edge)
	default:
		v.route.handleVideoFailure(now)
	}
}
