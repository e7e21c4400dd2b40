package gateway

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A source whose keyframe interval exceeds these limits is not displaced in the middle of it.
const (
	maxHistoryBytes    = 16 << 20
	maxHistoryDuration = 30 * time.Second
)

// keyframeInterval has a source's released frames from its latest keyframe on, or none. It shares their data with the writer.
type keyframeInterval struct {
	frames []configuredFrame
	size   int
}

func (k *keyframeInterval) addFrame(frame configuredFrame) {
	if frame.Keyframe {
		clear(k.frames)
		k.frames, k.size = k.frames[:0], 0
	} else if len(k.frames) == 0 {
		return
	}
	k.frames, k.size = append(k.frames, frame), k.size+len(frame.Data)
	if k.size > maxHistoryBytes || frame.DecodeTime-k.frames[0].DecodeTime > maxHistoryDuration {
		*k = keyframeInterval{}
	}
}

// placeSources gives a track to the source of each of keyframes, which has none, in a show with five sources.
//
// From then on every track has another source, so only sources whose keyframes coincide can exchange tracks. A late source's
// keyframes need not coincide with any, so it takes its target now. The source that it displaces is recorded on a track that
// has been unused since that source's keyframe, and is live again at the next keyframe that it shares with those below it.
func (r *renditionRouter) placeSources(keyframes []configuredFrame) {
	var remaining []configuredFrame
	for _, frame := range keyframes {
		// A muxer may send another source's picture of the same instant first. If that is a keyframe, their next ones coincide too.
		target := &r.tracks[r.sources[frame.Track].target]
		isInTime := target.accepts(frame) || frame.DecodeTime >= target.lastDecodeTime-media.TimestampTolerance && len(r.sources[target.source].history.frames) != 1
		if displaced := r.findDisplaced(frame.Track, []media.Track{frame.Track}); isInTime && (displaced == 0 || r.recordHistory(displaced, keyframes)) {
			r.moveToTarget(frame.Track)
		} else {
			remaining = append(remaining, frame)
		}
	}
	for _, frame := range remaining {
		r.tracks[r.selectFreeTrack(frame)].source = frame.Track
	}
}

// recordHistory records source on a track that has been unused since its latest keyframe,
// and is not the target of a source of keyframes. It reports whether there is such a track.
func (r *renditionRouter) recordHistory(source media.Track, keyframes []configuredFrame) bool {
	history := r.sources[source].history.frames
	for track := spareTrack; track.IsVideo() && len(history) > 0; track-- {
		isTarget := slices.ContainsFunc(keyframes, func(frame configuredFrame) bool { return r.sources[frame.Track].target == track })
		if state := &r.tracks[track]; state.source == 0 && !isTarget && state.accepts(history[0]) {
			state.source = source
			for _, frame := range history {
				r.writeFrame(track, frame)
			}
			return true
		}
	}
	return false
}

// selectFreeTrack returns a track that no source needs. There is one, because the source of frame has none. It prefers
// one that has not passed the time of frame, and then one that is not live, where a wrong rank does not mislead viewers.
func (r *renditionRouter) selectFreeTrack(frame configuredFrame) (selected media.Track) {
	minCost := -1
	for track := media.TrackVideo0; track <= spareTrack; track++ {
		state, carrierCount := &r.tracks[track], 0
		for _, other := range r.tracks {
			if other.source == state.source {
				carrierCount++
			}
		}
		if state.source != 0 && carrierCount == 1 {
			continue
		}
		cost := 0
		for _, hasDrawback := range []bool{!state.accepts(frame), state.isLive, r.sources[state.source].target == track} {
			if cost *= 2; hasDrawback {
				cost++
			}
		}
		if minCost < 0 || cost < minCost {
			selected, minCost = track, cost
		}
	}
	return selected
}
