package client

import (
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/ladder"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// A rendition starts at a keyframe: the next one, or the previous one, from which
// the viewer decodes forward to the playhead. This file estimates which is sooner.

// speedMargin allows for parts that are larger than the declared bitrate.
const speedMargin = 0.88

func (v *Viewer) observeKeyframe(index uint64) {
	const maxInterval = 100
	if index > v.keyframeIndex {
		v.keyframeIndex, v.keyframeInterval = index, min(index-v.keyframeIndex, maxInterval)
	}
}

// findKeyframe predicts the last keyframe at or before index.
func (v *Viewer) findKeyframe(index uint64) uint64 {
	if index >= v.keyframeIndex {
		return index - (index-v.keyframeIndex)%v.keyframeInterval
	}
	distance := (v.keyframeIndex - index + v.keyframeInterval - 1) / v.keyframeInterval * v.keyframeInterval
	return v.keyframeIndex - min(distance, v.keyframeIndex-media.FirstIndex(media.GenerationOf(v.keyframeIndex)))
}

// findPlayhead returns the index of the part that is playing, or that would without a stall.
func (v *Viewer) findPlayhead(now time.Duration) uint64 {
	if index, ok := v.buffer.FindPlayingIndex(); ok {
		return index
	}
	if !v.buffer.HasStarted() {
		return max(v.keyframeIndex, max(v.nextAudio, joinAudioParts+1)-joinAudioParts-1)
	}
	return v.nextAudio + uint64(max(0, now-v.lastAudio.Captured-ladder.MaxDelay)/nominalPartDuration)
}

// measureSpeed returns the throughput as a multiple of track's bitrate.
func (v *Viewer) measureSpeed(track Track) float64 {
	if v.ladder.Bandwidth() == 0 {
		return math.Inf(1)
	}
	return speedMargin * float64(v.ladder.Bandwidth()) / float64(v.bitrates[track]+v.bitrates[media.TrackAudio])
}

// canDeliver reports whether the parts [from, until) of track arrive before the playhead reaches until.
func (v *Viewer) canDeliver(track Track, from, until, playhead uint64) bool {
	return until > playhead && float64(until-from)/v.measureSpeed(track) < float64(until-playhead)
}

// canCatchUp reports whether track, received from the index from on, reaches the
// playhead before the playhead reaches the next keyframe.
func (v *Viewer) canCatchUp(track Track, from, playhead uint64) bool {
	return from > playhead || v.canDeliver(track, from, v.findKeyframe(playhead)+v.keyframeInterval, playhead)
}

// abandonLateVideo closes stream if the next keyframe brings video sooner than
// it does: after a step down, or when it has fallen behind the playhead.
func (v *Viewer) abandonLateVideo(now time.Duration, stream *viewerStream) {
	selected, playhead := v.selectVideo(), v.findPlayhead(now)
	next := max(stream.nextVideo, stream.request.VideoFrom)
	switch {
	case stream.closed || selected != noVideo && stream.video > selected:
		return
	case stream.video == selected:
		if next >= playhead || !v.buffer.HasStarted() && next+2 >= playhead || v.canCatchUp(selected, next, playhead-1) {
			return
		}
	case selected != noVideo && stream.video == v.videoTrack && v.buffer.HasStarted() && next > playhead:
		// It continues if its parts before the keyframe arrive in time, beside the first ones of its successor.
		keyframe := v.findKeyframe(next-1) + v.keyframeInterval
		overlap := uint64(float64(v.nextAudio-playhead) / v.measureSpeed(selected))
		if v.canDeliver(stream.video, next, keyframe, playhead+1+overlap) ||
			v.canDeliver(stream.video, next, keyframe, playhead+1) && !v.canDeliver(selected, v.findKeyframe(next), next+1, playhead+2) {
			return
		}
	}
	v.reportGap(ViewerGap{Track: stream.video, From: next, To: math.MaxUint64, Cause: ViewerGapLadderStep})
	v.closeStreams(func(other *viewerStream) bool { return other.video == stream.video })
	if !v.buffer.HasStarted() {
		v.buffer.RestartJoin()
		v.videoTrack = noVideo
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
		v.closeStreams(func(other *viewerStream) bool { return other == stream })
	}
	v.abandonLateVideo(now, stream)
}

// buildRequest returns the request that continues tracks from the viewer's position.
func (v *Viewer) buildRequest(now time.Duration, tracks streamTracks) push.Request {
	request := push.Request{Resume: true, From: v.nextAudio}
	if tracks.audio {
		request.Tracks = request.Tracks.With(media.TrackAudio)
	}
	track := tracks.video
	if track == noVideo {
		return request
	}
	request.Tracks, request.AlignToKeyframe = request.Tracks.With(track), true
	playhead := v.findPlayhead(now)
	needed := max(v.nextVideo, playhead+1)
	isFed := v.findStream(func(stream *viewerStream) bool { return stream.video == v.videoTrack && v.videoTrack != noVideo }) != nil
	previous := v.findKeyframe(needed)
	switch {
	case track == v.videoTrack && v.nextVideo >= previous && v.canCatchUp(track, v.nextVideo, playhead):
		request.VideoFrom, request.AlignToKeyframe = v.nextVideo, false
		return request
	case !v.buffer.HasStarted() && (v.videoTrack == noVideo && v.ladder.Bandwidth() == 0 || v.canCatchUp(track, v.keyframeIndex, playhead)):
		request.VideoFrom = v.keyframeIndex
	case isFed && track < v.videoTrack:
		// A step up leaves the site time to subscribe to the rendition.
		request.VideoFrom = max(needed, v.nextAudio+1)
	case !isFed && v.buffer.HasStarted() && v.measureSpeed(track) < 1:
		// With no capacity to catch up, video that starts near the playhead is late again at once.
		request.VideoFrom = max(needed, max(v.nextAudio, 1)-1)
	case !isFed && v.canCatchUp(track, previous, playhead+1): // One part's time passes before the first byte.
		request.VideoFrom = previous
	default:
		request.VideoFrom = needed
	}
	if next := v.nextReceived[track]; request.VideoFrom < next {
		// These parts arrived but were not decodable then, and are requested again.
		v.reportGap(ViewerGap{Track: track, From: request.VideoFrom, To: next - 1, Cause: ViewerGapLadderStep})
		v.nextReceived[track] = request.VideoFrom
	}
	return request
}
