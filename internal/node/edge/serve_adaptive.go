package edge

import (
	"bytes"
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/delivery/adaptation"
	"github.com/sobel-market/livedge/internal/delivery/httpserver"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	// samplingInterval is the period at which a response measures a connection that limits it, if no chunk wakes it.
	samplingInterval = 10 * time.Millisecond
	// A rendition takes framingRatio times its bitrate, plus the headers of its parts or chunks in bit/s.
	framingRatio       = 1.02
	partHeaderBitrate  = 12_000
	chunkHeaderBitrate = 75_000
	// defaultKeyframeInterval applies until the edge has seen two keyframes.
	defaultKeyframeInterval = 4 * time.Second
)

var paddingMessages = bytes.Repeat(push.AppendPadding(nil), 512)

// sampler wakes the responses that wait for their connection.
type sampler struct {
	signal      httpserver.Signal
	isScheduled atomic.Bool
}

func (s *sampler) wait(output *httpserver.Output) {
	if !s.isScheduled.Load() && !s.isScheduled.Swap(true) {
		time.AfterFunc(samplingInterval, func() {
			s.isScheduled.Store(false)
			s.signal.Broadcast(httpserver.AllTopics)
		})
	}
	output.Wait(&s.signal, 0)
}

// adaptiveStream is the state of a response whose rendition the edge chooses.
type adaptiveStream struct {
	socket httpserver.Socket
	// controller is nil until the response has a position.
	controller *adaptation.Controller
	// hasStarted is true once the first video track is announced.
	hasStarted bool
	// window is how many bytes this Poll may write, apart from entries and audio parts.
	window int
	// hasBytesInFlight is that of this Poll's sample.
	hasBytesInFlight bool
	// isSampleSkipped is true if window is what earlier Polls have left of theirs.
	isSampleSkipped bool
	// A Poll before skipDeadline needs no sample, and skipTime is that of the latest such Poll. Both count from the
	// request. They spare those Polls the controller, whose memory has left the CPU's caches since the last frame.
	skipDeadline, skipTime time.Duration
	// absenceStart is the time since which only renditions above the requested one are offered, or zero.
	absenceStart time.Time
}

// finishPoll leaves the rest of the window to the next Poll.
func (a *adaptiveStream) finishPoll(output *httpserver.Output) { a.window -= output.Size() }

// skipSample reports whether this Poll can do without adapt, whose system call is a large share of a frame's cost.
func (e *exchange) skipSample(output *httpserver.Output, now time.Time) bool {
	adaptive, elapsed := e.push.adaptive, now.Sub(e.startTime)
	adaptive.isSampleSkipped = adaptive.hasStarted && adaptive.window > output.Size() && e.push.substitute == e.track && elapsed < adaptive.skipDeadline
	if adaptive.isSampleSkipped {
		adaptive.skipTime = elapsed
		output.SetFastPath()
	}
	return adaptive.isSampleSkipped
}

func toRendition(track media.Track) int {
	if track.IsVideo() {
		return track.Rendition()
	}
	return adaptation.AudioOnly
}

func toTrack(rendition int) media.Track {
	if rendition == adaptation.AudioOnly {
		return media.TrackIndex
	}
	return media.VideoTrack(rendition)
}

// findLowestRendition returns TrackIndex if f has no video.
func (f *formats) findLowestRendition() media.Track {
	for rendition := media.MaxRenditions - 1; rendition >= 0; rendition-- {
		if track := media.VideoTrack(rendition); f[track] != nil {
			return track
		}
	}
	return media.TrackIndex
}

// estimateBitrate returns what track takes on a connection. A path that is too slow
// for the chunks of the lowest rendition gets its parts.
func (e *exchange) estimateBitrate(formats *formats, track media.Track, now time.Time) float64 {
	if formats[track] == nil {
		return partHeaderBitrate + float64(cmp.Or(formats[media.TrackAudio], &format{}).bitrate)
	}
	bitrate := framingRatio * float64(formats.getTotalBitrate(track))
	if track != formats.findLowestRendition() && e.isStreaming(now) {
		return bitrate + chunkHeaderBitrate
	}
	return bitrate + partHeaderBitrate
}

func (e *exchange) isStreaming(now time.Time) bool {
	return e.acceptsChunks() && (e.channel.chunks[e.track].isFlowing(now) || e.channel.chunks[media.TrackAudio].isFlowing(now))
}

func (e *exchange) buildLadder(formats *formats, now time.Time) (ladder adaptation.Ladder) {
	// The lowest rendition that is offered passes the viewer's limit.
	for rendition, hasLower := media.MaxRenditions-1, false; rendition >= 0; rendition-- {
		if track := media.VideoTrack(rendition); e.push.offered.Contains(track) && formats[track] != nil && (track >= e.push.request.MaxRendition || !hasLower) {
			ladder[rendition], hasLower = e.estimateBitrate(formats, track, now), true
		}
	}
	return ladder
}

// findDeclaredFormats returns the formats of the last entry that the response has sent. A player closes a response that switches to another track.
func (e *exchange) findDeclaredFormats(current *view) *formats {
	newest := current.newest().formats
	if sent := current.find(e.push.nextEntry - 1); sent != nil && e.push.adaptive.hasStarted && !e.push.adaptive.controller.IsJoining() {
		if sent.formats.findLowestRendition() < newest.findLowestRendition() {
			return sent.formats
		}
	}
	return newest
}

// adapt measures the connection and applies the controller's decision.
func (e *exchange) adapt(output *httpserver.Output, current *view, now time.Time) {
	stream, adaptive, elapsed := e.push, e.push.adaptive, now.Sub(e.startTime)
	newest, formats, sample := current.newest().entry, current.newest().formats, adaptation.Sample(adaptive.socket.Measure())
	ladder := e.buildLadder(e.findDeclaredFormats(current), now)
	if adaptive.controller == nil {
		adaptive.controller = adaptation.New(elapsed, sample, toRendition(e.track), stream.request.IsJoin || !stream.request.Resume)
	}
	video := adaptation.Video{
		Rendition: toRendition(e.track), Bitrate: e.estimateBitrate(formats, e.track, now), Backlog: e.measureVideoBacklog(current, now),
		Age:           now.Sub(newest.CaptureTime) - (stream.video.cursor.end - newest.Start),
		SinceKeyframe: stream.video.cursor.end - stream.video.keyframeStart, KeyframeInterval: current.keyframeInterval,
	}
	adaptive.controller.ObserveSkippedSample(adaptive.skipTime)
	e.reportOversizedKeyframes(current, now)
	decision := adaptive.controller.Update(elapsed, sample, &ladder, video)
	adaptive.controller.TuneSocket(elapsed, adaptive.socket)
	switch preferred := toTrack(decision.Rendition); {
	case !adaptive.hasStarted:
		// A fast path shows itself at once, so the site need not fetch a low rendition for it.
		if !adaptive.controller.IsJoining() || current.demandedTracks.Contains(preferred) || elapsed >= samplingInterval {
			e.startVideo(output, current, preferred, now)
		}
	case preferred != stream.preferred:
		if stream.preferred, stream.switchReason = preferred, push.SwitchCongestion; decision.Rendition < toRendition(e.track) {
			stream.switchReason = push.SwitchHeadroom
		}
		e.planSubstitute(current, now)
		stream.settledSerial = 0
	case !adaptive.absenceStart.IsZero() && !stream.offered.Contains(stream.substitute):
		// The result of canCarry changes with time, without a new status.
		if e.planSubstitute(current, now); stream.substitute != e.track {
			stream.settledSerial = 0
		}
	}
	if adaptive.hasStarted {
		e.applyMethod(output, current, decision.Method, now)
	}
	bitrate := e.estimateBitrate(formats, e.track, now)
	// A busy node writes the chunks of a whole interval at once.
	adaptive.window = adaptive.controller.GetWindow(elapsed, bitrate) + int(bitrate/8*e.service.admission.getWriteInterval().Seconds())
	e.observeShortfall(current, now)
	stream.isVideoWithheld = e.track == media.TrackIndex && formats.findLowestRendition() != media.TrackIndex
	if adaptive.skipDeadline = math.MinInt64; adaptive.controller.IsSteady(elapsed) {
		adaptive.skipDeadline = elapsed + adaptation.SteadySampleInterval
		output.SetFastPath()
	}
	adaptive.hasBytesInFlight = sample.WrittenBytes > sample.DeliveredBytes
}

func (e *exchange) startVideo(output *httpserver.Output, current *view, track media.Track, now time.Time) {
	stream := e.push
	if track != e.track {
		stream.gapCause, stream.video = push.CauseKeyframe, trackOutput{}
		e.setVideoTrack(track)
	}
	stream.adaptive.hasStarted, stream.preferred, stream.substitute, stream.switchReason = true, track, track, push.SwitchStart
	stream.backlogStart, stream.settledSerial = now, 0
	e.announceTrack(output, stream.nextVideo, now)
	e.planSubstitute(current, now)
}

// measureVideoBacklog returns how long the oldest unsent frame that the edge has has waited for this response.
func (e *exchange) measureVideoBacklog(current *view, now time.Time) (backlog time.Duration) {
	stream := e.push
	if e.track == media.TrackIndex || stream.gapCause != 0 {
		return 0
	}
	if unsent := e.channel.chunks[e.track].findUnsent(&stream.video.cursor); len(unsent) > 0 && unsent[0].FirstFrame <= stream.video.cursor.nextFrame && e.acceptsChunks() {
		backlog = now.Sub(unsent[0].arrivalTime)
	}
	if slot := current.find(stream.nextVideo); slot != nil && e.measureCoverage(&stream.video, slot, e.track) != coverageFull {
		if part := slot.loadPart(e.track); part != nil {
			backlog = max(backlog, now.Sub(part.arrivalTime))
		}
	}
	return max(0, min(backlog, now.Sub(stream.backlogStart))-e.service.admission.getWriteInterval())
}

// applyMethod makes the changes of track that do not wait for a keyframe.
func (e *exchange) applyMethod(output *httpserver.Output, current *view, method adaptation.Method, now time.Time) {
	stream := e.push
	switch {
	case stream.substitute == media.TrackIndex && e.track != media.TrackIndex:
		e.switchTrack(output, media.TrackIndex, stream.nextVideo, now)
	case e.track == media.TrackIndex && stream.substitute != media.TrackIndex:
		e.restartAt(output, e.findResumeIndex(current, now), now)
	case method == adaptation.Rewind && stream.substitute != e.track:
		e.restartAt(output, e.findRewindIndex(current), now)
	case method == adaptation.Skip && e.track != media.TrackIndex:
		keyframe := current.window[current.findKeyframe(stream.substitute, len(current.window)-1)]
		if index := keyframe.entry.Index; keyframe.startsVideo(stream.substitute) && index > stream.nextVideo && index <= stream.nextEntry &&
			keyframe.entry.Start > stream.video.cursor.end+stream.video.cursor.getTolerance() {
			e.omitVideo(output, index, push.CauseSlowReader)
			stream.video.cursor.hasPassedIndex, stream.settledSerial = false, 0
		}
	}
}

// restartAt continues the video with the substitute's first keyframe from index on.
func (e *exchange) restartAt(output *httpserver.Output, index uint64, now time.Time) {
	stream := e.push
	e.switchTrack(output, stream.substitute, index, now)
	stream.nextVideo, stream.gapCause, stream.backlogStart, stream.shedBefore, stream.settledSerial = index, push.CauseKeyframe, now, 0, 0
}

// findRewindIndex returns the index of the substitute's keyframe from which the response's next frame can be decoded, or an earlier one without a part.
func (e *exchange) findRewindIndex(current *view) uint64 {
	stream := e.push
	position, found := current.search(stream.nextVideo - 1)
	if next := current.find(stream.nextVideo); !found || stream.gapCause != 0 || next != nil && next.startsVideo(stream.substitute) ||
		stream.video.keyframeStart > current.window[position].entry.End()-stream.video.cursor.getTolerance() {
		return stream.nextVideo
	}
	return current.window[current.findKeyframe(stream.substitute, position)].entry.Index
}

// findResumeIndex returns where video returns after audio only: at the last keyframe if it catches up before the next.
func (e *exchange) findResumeIndex(current *view, now time.Time) uint64 {
	stream, newest := e.push, current.newest()
	keyframe := current.window[current.findKeyframe(stream.substitute, len(current.window)-1)]
	speed := float64(stream.adaptive.controller.GetCapacity(now.Sub(e.startTime))) / e.estimateBitrate(newest.formats, stream.substitute, now)
	elapsed := newest.entry.End() - keyframe.entry.Start
	if keyframe.startsVideo(stream.substitute) && keyframe.entry.Index > stream.nextVideo && float64(elapsed) < (speed-1)*float64(current.keyframeInterval-elapsed) {
		return keyframe.entry.Index
	}
	return max(stream.nextEntry, stream.nextVideo+1)
}

// listStandbyTracks returns the renditions that a step down may need at once.
func (e *exchange) listStandbyTracks(current *view, now time.Time) (tracks media.TrackSet) {
	if adaptive := e.push.adaptive; adaptive != nil && adaptive.controller.IsConstrained(now.Sub(e.startTime)) {
		formats := current.newest().formats
		for track := range e.push.offered.All() {
			if track.IsVideo() && formats[track] != nil && (track > e.track && e.track != media.TrackIndex || track == formats.findLowestRendition()) {
				tracks = tracks.With(track)
			}
		}
	}
	return tracks
}

// getVideoLimit returns the size of the Poll's output below which another video message may start.
func (e *exchange) getVideoLimit() int {
	switch adaptive := e.push.adaptive; {
	case adaptive == nil:
		return maxPushBatchBytes
	case adaptive.hasStarted:
		return min(maxPushBatchBytes, adaptive.window)
	}
	return 0
}

// isCongested reports whether the connection was full before this Poll. Parts then replace chunks, which have more headers.
func (e *exchange) isCongested() bool { return e.push.adaptive != nil && e.push.adaptive.window <= 0 }

// isWindowFull reports whether the connection has all the data that it should.
func (e *exchange) isWindowFull(output *httpserver.Output) bool {
	return e.push.adaptive != nil && !e.push.adaptive.isSampleSkipped && (output.Size() >= e.push.adaptive.window || !e.push.adaptive.hasStarted)
}

// finishAdaptivePoll adds padding, and reports whether the next Poll is independent of the channel.
func (e *exchange) finishAdaptivePoll(output *httpserver.Output, now time.Time) bool {
	adaptive, elapsed := e.push.adaptive, now.Sub(e.startTime)
	if adaptive.isSampleSkipped {
		return false
	}
	controller := adaptive.controller
	paddingSize := controller.GetPadding(output.Size())
	if output.Write(paddingMessages[:min(len(paddingMessages), paddingSize-paddingSize%push.PaddingSize)]); controller.IsJoining() && paddingSize >= push.PaddingSize {
		return true // A near viewer may have acknowledged this by the next Poll, which follows at once.
	}
	isLimited := controller.IsProbing() || e.isWindowFull(output) || controller.IsConstrained(elapsed) && (adaptive.hasBytesInFlight || output.Size() > 0)
	// Without video, the chunks of audio are too far apart for the padding to reach a probe's bitrate.
	if controller.IsJoining() || isLimited && !e.isStreaming(now) || controller.IsProbing() && !adaptive.absenceStart.IsZero() {
		e.service.sampler.wait(output)
		return true
	}
	return false
}

// isAudioLimited reports whether a response without video has filled its window with audio.
func (e *exchange) isAudioLimited(output *httpserver.Output) bool {
	adaptive := e.push.adaptive
	return e.push.isVideoWithheld && adaptive.hasStarted && !adaptive.controller.IsProbing() && e.isWindowFull(output)
}
