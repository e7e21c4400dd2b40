package client

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/playback/ladder"
	"github.com/sobel-market/livedge/internal/playback/playout"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// outageBacklog is the audio that fills the buffer after an outage. Older audio would only delay it.
const outageBacklog = 500 * time.Millisecond

// maxLateStreams in a row without a timely part show that the link carries a rendition's mean bitrate, but not its keyframes.
const maxLateStreams = 3

func (p *viewerPosition) observeKeyframe(index uint64) {
	const maxInterval = 100
	if index > p.keyframeIndex {
		p.keyframeIndex, p.keyframeInterval = index, min(index-p.keyframeIndex, maxInterval)
	}
}

// newPlanner returns the planner for the viewer's present position.
func (v *Viewer) newPlanner(now time.Duration) ladder.Planner {
	planner := ladder.Planner{
		Keyframe: int64(v.keyframeIndex), KeyframeInterval: int64(v.keyframeInterval),
		Newest: int64(v.audioChunk.findNext(v.nextAudio)) - 1, Next: int64(v.videoChunk.findNext(v.nextVideo)),
		HasStarted: v.buffer.HasStarted(), RoundTrip: v.clock.RoundTrip(),
	}
	var index uint64
	var isPlaying bool
	switch index, planner.Progress, isPlaying = v.buffer.FindPlayhead(now); {
	case isPlaying:
		planner.Playhead = int64(index)
	case planner.HasStarted:
		// Elapsed time does not predict an index: a paused origin writes no entries.
		planner.Playhead = int64(v.nextAudio)
	default:
		// The join's audio may wait behind its video, so the clock predicts both indexes, for as long as audio can be late.
		planner.Newest = max(planner.Newest, int64(v.joinIndex)+int64(min(now-v.joinTime, ladder.MaxDelay)/ladder.PartDuration))
		oldest := math.Floor(float64(now-ladder.MaxTarget-v.joinCaptured) / float64(ladder.PartDuration))
		planner.Playhead = min(int64(v.joinIndex)+int64(oldest), planner.Newest)
	}
	return planner
}

// measureSpeed returns the throughput as a multiple of track's bitrate.
func (v *Viewer) measureSpeed(track Track) float64 {
	if v.ladder.Bandwidth() == 0 {
		return math.Inf(1)
	}
	return float64(v.ladder.Bandwidth()) / float64(v.bitrates[track]+v.bitrates[media.TrackAudio])
}

// abandonLateVideo closes stream if the next keyframe brings video sooner than
// it does: after a step down, or when it has fallen behind the playhead.
func (v *Viewer) abandonLateVideo(now time.Duration, stream *viewerStream) {
	selected, incomplete := v.selectVideo(), max(stream.nextVideo, stream.request.VideoFrom)
	next := stream.videoChunk.findNext(incomplete)
	switch {
	case stream.closed || v.isDelegated(now, stream) || selected != noVideo && stream.video > selected && (v.buffer.HasStarted() || stream.isInterim):
		return
	case stream.video == selected:
		if v.newPlanner(now).KeepsLateStream(int64(next), v.measureSpeed(selected), stream.lateCount) {
			return
		}
		if v.lateStreamCount++; v.lateStreamCount >= maxLateStreams && v.buffer.HasStarted() && v.ladder.IsConstrained(now) {
			v.lateStreamCount = 0
			v.ladder.ObserveCongestion(now, v.ladder.Bandwidth())
		}
	case selected != noVideo && stream.video == v.videoTrack:
		if v.newPlanner(now).KeepsPredecessor(int64(next), v.measureSpeed(stream.video), v.measureSpeed(selected)) {
			return
		}
	}
	v.reportGap(ViewerGap{Track: stream.video, From: incomplete, To: math.MaxUint64, Cause: ViewerGapLadderStep})
	v.streams.close(func(other *viewerStream) bool { return other.video == stream.video })
	v.restartJoin()
}

// restartJoin drops the video of a join that has not started to play.
func (v *Viewer) restartJoin() {
	if !v.buffer.HasStarted() {
		v.buffer.RestartJoin()
		v.videoTrack, v.firstVideoTime = noVideo, 0
	}
}

// observeBacklog passes the progress of stream's video to the ladder, and abandons it if it is too slow.
func (v *Viewer) observeBacklog(now time.Duration, stream *viewerStream, lag time.Duration, progress transfer) {
	switch selected := v.selectVideo(); {
	case stream.video != selected:
		// A predecessor that was expected to keep up may have slowed further.
		if progress.duration < 3*ladder.MinBacklogDuration {
			return
		}
	case !v.ladder.ObserveBacklog(now, lag, progress.byteCount, progress.duration):
		return
	case progress.byteCount == 0:
		v.streams.close(func(other *viewerStream) bool { return other == stream })
	}
	v.abandonLateVideo(now, stream)
}

// isDelegated reports whether the edge selects the video of stream.
func (v *Viewer) isDelegated(now time.Duration, stream *viewerStream) bool {
	return stream.maxVideo != 0 && v.ladder.IsDelegated(now)
}

// checkStalledTransfer judges a slow transfer again without a further read, since a link
// that has collapsed drops packets, and then delivers nothing for a while. It reports whether there is one.
func (v *Viewer) checkStalledTransfer(now time.Duration) bool {
	stream := v.streams.find(func(stream *viewerStream) bool {
		return stream.role == roleActive && stream.progress.duration > 0 && v.isDelegated(now, stream)
	})
	if stream != nil {
		progress := stream.progress
		progress.duration += min(stream.measureSilence(now), maxReadGap)
		v.observeBacklog(now, stream, 0, progress)
	}
	return stream != nil
}

// leaveCollapsedStream closes the stream whose rendition the edge selects, if the ladder has left that rendition,
// which it does only when audio waits behind it. The replacement gets that link to itself.
func (v *Viewer) leaveCollapsedStream(now time.Duration) {
	stream := v.streams.find(func(stream *viewerStream) bool {
		return stream.role == roleActive && v.isDelegated(now, stream) && stream.video != v.selectVideo()
	})
	if stream == nil {
		return
	}
	if stream.hasVideoPart && stream.video != noVideo {
		v.reportGap(ViewerGap{Track: stream.video, From: max(stream.nextVideo, stream.request.VideoFrom), To: math.MaxUint64, Cause: ViewerGapLadderStep})
	}
	v.streams.close(func(other *viewerStream) bool { return other == stream || isHedge(other) })
	v.hedger.ObserveReconnect(now)
	v.restartJoin()
}

// handleSwitch follows the edge, which continues stream on another track. A stream that the ladder has left ends there.
func (v *Viewer) handleSwitch(now time.Duration, stream *viewerStream, message push.Switch) {
	track, rendition := noVideo, ladder.AudioOnly
	if message.Track.IsVideo() {
		track, rendition = message.Track, message.Track.Rendition()
	}
	isFollowed := stream.role == roleActive && stream.video == v.selectVideo() && (track != noVideo || stream.maxVideo != 0) && v.ladder.Follow(now, rendition)
	// A stream that is being replaced still has the audio.
	if !isFollowed && (stream.maxVideo == 0 || stream.role == roleActive) {
		v.streams.close(func(other *viewerStream) bool { return other == stream })
		return
	}
	previous, next := stream.video, max(stream.nextVideo, stream.request.VideoFrom)
	if stream.video, stream.hasSwitch, stream.progress = track, true, (transfer{}); stream.maxVideo == 0 || track == previous && message.Index == next {
		return
	}
	if previous != noVideo && stream.hasVideoPart && (track == noVideo || message.Index > next) {
		v.reportGap(ViewerGap{Track: previous, From: next, To: math.MaxUint64, Cause: ViewerGapLadderStep, FromEdge: true})
	}
	if previous == noVideo && stream.hasVideoPart && message.Index > v.nextVideo {
		// Another stream may have delivered parts since the open-ended gap began.
		v.reportGap(ViewerGap{Track: track, From: v.nextVideo, To: message.Index - 1, Cause: ViewerGapLadderStep, FromEdge: true})
	}
	if isFollowed && stream.hasVideoPart && !v.buffer.HasStarted() {
		v.restartJoin()
		v.buffer.StartTime, v.joinSwitchTime, stream.isVideoLive, stream.hasJoinSwitch = 0, 0, false, true
	}
	if track != noVideo {
		stream.request.VideoFrom, stream.request.AlignToKeyframe = message.Index, true
		stream.nextVideo, stream.videoChunk, stream.isDecoded, stream.ends[track] = 0, chunkPosition{}, false, playout.Point{}
		v.abandonReportedVideo(track, message.Index)
	}
}

// checkAdaptation stops waiting for an edge that ignores the request to select the rendition.
func (v *Viewer) checkAdaptation(now time.Duration, stream *viewerStream) {
	if stream.maxVideo != 0 && stream.role == roleActive && !stream.hasSwitch && (stream.hasVideoPart || now-stream.roleTime > answerTimeout) {
		v.ladder.SetEdgeAdapts(false)
	}
}

// abandonReportedVideo signals that the parts of track from the index from on, which were not decodable, arrive again.
func (v *Viewer) abandonReportedVideo(track Track, from uint64) {
	if next := v.reported[track].findNext(); from < next {
		v.reportGap(ViewerGap{Track: track, From: from, To: next - 1, Cause: ViewerGapLadderStep})
		v.reported[track].removeFrom(from)
	}
}

// buildRequest returns the request that continues tracks from the viewer's position.
func (v *Viewer) buildRequest(now time.Duration, tracks streamTracks) push.Request {
	request := push.Request{Resume: true, From: v.nextAudio, AllowsChunks: !tracks.isWhole, MaxRendition: tracks.maxVideo}
	request.IsJoin = tracks.maxVideo != 0 && !v.buffer.HasStarted() && !v.ladder.IsMeasured()
	if tracks.audio {
		if request.AllowsChunks {
			request.AudioAfter = v.audioChunk.findResumePosition(request.From)
		}
		request.Tracks, request.AllowsSilence = request.Tracks.With(media.TrackAudio), true
		if now-v.audioTime >= outageTimeout || v.path.IsBehind() {
			request.MaxBacklog = outageBacklog
		}
	}
	track := tracks.video
	if track == noVideo {
		return request
	}
	transition := ladder.TransitionRestart
	switch {
	case track == v.videoTrack:
		transition = ladder.TransitionSameTrack
	case v.videoTrack == noVideo || v.streams.find(func(stream *viewerStream) bool { return stream.video == v.videoTrack }) == nil:
	case track < v.videoTrack:
		transition = ladder.TransitionStepUp
	default:
		transition = ladder.TransitionStepDown
	}
	from, needsKeyframe := v.newPlanner(now).FindStart(transition, v.measureSpeed(track))
	isCurrent := v.videoChunk.End > 0 && v.lastAudio.EndPoint().Sub(v.videoEnd) < ladder.PartDuration
	if transition == ladder.TransitionSameTrack && (isCurrent || !needsKeyframe) {
		from, needsKeyframe = int64(v.nextVideo), false
		request.VideoAfter = v.videoChunk.findResumePosition(v.nextVideo)
	}
	if v.streams.find(func(stream *viewerStream) bool { return stream.isInterim && stream.video != track }) != nil && !v.buffer.HasStarted() {
		from, needsKeyframe, request.VideoAfter = v.newPlanner(now).Newest+1, true, push.FramePosition{}
	}
	request.Tracks, request.AlignToKeyframe, request.AllowsSubstitute = request.Tracks.With(track), needsKeyframe, true
	v.ladder.ObserveRequest()
	request.VideoFrom = uint64(max(from, int64(media.FirstIndex(media.GenerationOf(v.keyframeIndex)))))
	request.IsVideoFromZero = request.VideoFrom == 0
	if needsKeyframe {
		v.abandonReportedVideo(track, request.VideoFrom)
	}
	return request
}
