package gateway

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxHandoverWait is how far the other sources may advance during a handover while one sends nothing.
	maxHandoverWait = 500 * time.Millisecond
	// spareTrack records the pictures that no live track can carry during a handover.
	spareTrack = media.Track(media.TrackCount - 1)
)

// renditionRouter maps sources, which are an encoder's tracks with fixed numbers, to the tracks of the show. Each
// source starts on the track with its number. A track changes its source at a keyframe of the new one, and has the
// old one's frames until then, so it has no gap. It changes only if another track has the old one by then, so no
// picture is lost. Sources whose keyframes do not coincide cannot exchange tracks that way, so one of them is
// also recorded on spareTrack until it has its own. The zero value is ready to use.
type renditionRouter struct {
	sources [media.TrackCount]routedSource
	tracks  [media.TrackCount]routedTrack
	// spared is the source that is recorded on spareTrack, or 0.
	spared media.Track
	// lead is the largest decode time of any source.
	lead time.Duration
	// released has the frames for the caller to take, with their tracks.
	released []configuredFrame
}

type routedSource struct {
	// target is the track on which the source belongs. It is 0 until setSource names the source.
	target media.Track
	// queue has the frames that wait for those of the other sources, during a handover.
	queue []configuredFrame
	// lastDecodeTime is valid if hasFrames is true.
	lastDecodeTime time.Duration
	hasFrames      bool
}

type routedTrack struct {
	// source is 0 until the track has a live one.
	source media.Track
	// lastDecodeTime is valid if hasFrames is true.
	lastDecodeTime time.Duration
	hasFrames      bool
}

func (t *routedTrack) accepts(frame configuredFrame) bool {
	return !t.hasFrames || frame.DecodeTime > t.lastDecodeTime
}

// isRerouted reports whether track has, or is changing to, a source with another number.
func (r *renditionRouter) isRerouted(track media.Track) bool {
	return cmp.Or(r.tracks[track].source, track) != track || cmp.Or(r.sources[track].target, track) != track
}

// setSource starts a handover of track to source.
func (r *renditionRouter) setSource(track, source media.Track) {
	if r.sources[source].target = track; track == spareTrack {
		r.spared = 0
	}
}

// addFrame takes each frame of the source frame.Track in decode order.
func (r *renditionRouter) addFrame(frame configuredFrame) {
	source := &r.sources[frame.Track]
	if !frame.Track.IsVideo() {
		r.released = append(r.released, frame)
		return
	}
	if own := &r.tracks[frame.Track]; !source.hasFrames && own.source == 0 && own.accepts(frame) {
		own.source = frame.Track
	}
	source.target = cmp.Or(source.target, frame.Track)
	source.queue, source.lastDecodeTime, source.hasFrames = append(source.queue, frame), frame.DecodeTime, true
	r.lead = max(r.lead, frame.DecodeTime)
	r.releaseQueues(false)
}

// flush releases the frames that wait for another source.
func (r *renditionRouter) flush() { r.releaseQueues(true) }

func (r *renditionRouter) isSending(source media.Track) bool {
	state := &r.sources[source]
	return len(state.queue) > 0 || state.hasFrames && r.lead-state.lastDecodeTime <= maxHandoverWait
}

// mustWait reports whether a handover is in progress and the next frame of a source is unknown.
func (r *renditionRouter) mustWait() bool {
	var isHandingOver, lacksFrame bool
	for source := media.TrackVideo0; source <= spareTrack; source++ {
		if r.isSending(source) {
			isHandingOver = isHandingOver || r.tracks[r.sources[source].target].source != source
			lacksFrame = lacksFrame || len(r.sources[source].queue) == 0
		}
	}
	return isHandingOver && lacksFrame
}

// releaseQueues takes the queued frames in the order of their decode times. Unless isFinal is true, it stops where mustWait.
func (r *renditionRouter) releaseQueues(isFinal bool) {
	for isFinal || !r.mustWait() {
		var buffer [media.MaxRenditions]configuredFrame
		frames := buffer[:0]
		for source := range r.sources {
			if queue := r.sources[source].queue; len(queue) > 0 {
				frames = append(frames, queue[0])
			}
		}
		if len(frames) == 0 {
			return
		}
		earliest := slices.MinFunc(frames, func(a, b configuredFrame) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) }).DecodeTime
		frames = slices.DeleteFunc(frames, func(frame configuredFrame) bool { return frame.DecodeTime > earliest+media.TimestampTolerance })
		r.handOverTracks(frames)
		for _, frame := range frames {
			r.sources[frame.Track].queue = slices.Delete(r.sources[frame.Track].queue, 0, 1)
			r.releaseFrame(frame)
		}
	}
}

// handOverTracks gives each source that has a keyframe among frames, which are of one instant, its target if that loses no picture.
func (r *renditionRouter) handOverTracks(frames []configuredFrame) {
	var moving, blocked []media.Track
	for _, frame := range frames {
		if target := r.tracks[r.sources[frame.Track].target]; !frame.Keyframe || target.source == frame.Track {
			continue
		} else if target.accepts(frame) {
			moving = append(moving, frame.Track)
		} else if !r.isCarried(frame.Track, nil) {
			blocked = append(blocked, frame.Track)
		}
	}
	// With five sources there is no spare track, and the displaced source waits for its keyframe on none.
	hasSpare := r.sources[spareTrack].target == 0
	displacesSource := func(source media.Track) bool {
		displaced := r.tracks[r.sources[source].target].source
		return displaced != 0 && r.isSending(displaced) && !r.isCarried(displaced, moving)
	}
	for index := slices.IndexFunc(moving, displacesSource); hasSpare && index >= 0; index = slices.IndexFunc(moving, displacesSource) {
		blocked = append(blocked, moving[index])
		moving = slices.Delete(moving, index, index+1)
	}
	if slices.Contains(moving, r.spared) || !r.isSending(r.spared) {
		r.spared = 0
	}
	for _, source := range moving {
		r.tracks[r.sources[source].target].source = source
	}
	if hasSpare && r.spared == 0 && len(blocked) > 0 {
		r.spared = blocked[max(slices.IndexFunc(blocked, func(source media.Track) bool { return !r.isCarried(source, nil) }), 0)]
	}
}

// isCarried reports whether a track has source once the sources of moving have taken their targets.
func (r *renditionRouter) isCarried(source media.Track, moving []media.Track) bool {
	for track := range r.tracks {
		if r.tracks[track].source == source && !slices.ContainsFunc(moving, func(other media.Track) bool { return r.sources[other].target == media.Track(track) }) {
			return true
		}
	}
	return source == r.spared || slices.Contains(moving, source)
}

func (r *renditionRouter) releaseFrame(frame configuredFrame) {
	source, first := frame.Track, len(r.released)
	for track := media.TrackVideo0; track <= spareTrack; track++ {
		if frame.isSpare = track == spareTrack && source == r.spared; r.tracks[track].source != source && !frame.isSpare {
			continue
		} else if len(r.released) > first {
			// The writer owns the data of each frame.
			frame.Data = bytes.Clone(frame.Data)
		}
		frame.Track, r.tracks[track].lastDecodeTime, r.tracks[track].hasFrames = track, frame.DecodeTime, true
		r.released = append(r.released, frame)
	}
}
