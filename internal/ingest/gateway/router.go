package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// maxHandoverWait is how far the other sources may advance during a handover while one sends nothing.
	maxHandoverWait = 500 * time.Millisecond
	// A source keeps its track until it has missed maxMissedCount frames beyond maxHandoverWait.
	maxMissedCount = 3
	// spareTrack records the pictures that no live track can carry during a handover.
	spareTrack = media.Track(media.TrackCount - 1)
	// minPictureDistance separates two pictures of a track whose sources give them the same or falling times.
	minPictureDistance = 100 * time.Microsecond
)

// renditionRouter maps sources, which are an encoder's tracks with fixed numbers, to the tracks of the show. Each
// source starts on the track with its number. A track changes its source at a keyframe of the new one, and has the
// old one's frames until then, so it has no gap. It changes only if another track has the old one by then, so no
// picture is lost. Sources whose keyframes do not coincide cannot exchange tracks that way, so one of them is
// also recorded on spareTrack until it has its own. Five sources leave no spare track: see placeSources.
// The zero value is ready to use.
type renditionRouter struct {
	sources [media.TrackCount]routedSource
	tracks  [media.TrackCount]routedTrack
	// lead is the largest decode time of any source, if hasFrames is true.
	lead      time.Duration
	hasFrames bool
	// released has the frames for the caller to take, with their tracks.
	released []configuredFrame
}

type routedSource struct {
	// target is the track on which the source belongs. It is 0 until setSource names the source.
	target media.Track
	// queue has the frames that wait for those of the other sources, during a handover.
	queue []configuredFrame
	// lastDecodeTime is valid if isExpected is true. Until hasFrames is, it is the router's lead at expectSource or setSource.
	lastDecodeTime        time.Duration
	isExpected, hasFrames bool
	// interval is the distance of its latest two frames, or 0.
	interval time.Duration
	history  keyframeInterval
}

type routedTrack struct {
	// source is 0 while the track has none. Its frames are only recorded until isLive is true.
	source media.Track
	isLive bool
	// lastDecodeTime is valid if hasFrames is true.
	lastDecodeTime time.Duration
	hasFrames      bool
}

func (t *routedTrack) accepts(frame configuredFrame) bool {
	return !t.hasFrames || frame.DecodeTime > t.lastDecodeTime
}

// isRerouted reports whether track has, is changing to or may get a source with another number.
func (r *renditionRouter) isRerouted(track media.Track) bool {
	startsLate := track.IsVideo() && r.hasFrames && !r.tracks[track].isLive
	return startsLate || cmp.Or(r.tracks[track].source, track) != track || cmp.Or(r.sources[track].target, track) != track
}

// expectSource makes the other sources wait for the first frame of source, which has arrived but is not complete.
func (r *renditionRouter) expectSource(source media.Track) {
	if state := &r.sources[source]; !state.isExpected {
		state.isExpected, state.lastDecodeTime = true, r.lead
	}
}

// setSource starts a handover of track to source.
func (r *renditionRouter) setSource(track, source media.Track) {
	state := &r.sources[source]
	if state.target == 0 {
		state.isExpected, state.lastDecodeTime = true, r.lead
	}
	state.target = track
}

func (r *renditionRouter) hasSpare() bool { return !r.sources[spareTrack].isExpected }

// isPlaced reports whether source is live on its target.
func (r *renditionRouter) isPlaced(source media.Track) bool {
	target := &r.tracks[r.sources[source].target]
	return target.source == source && target.isLive
}

// addFrame takes each frame of the source frame.Track in decode order, after setSource has named it.
func (r *renditionRouter) addFrame(frame configuredFrame) {
	source := &r.sources[frame.Track]
	if !frame.Track.IsVideo() {
		r.released = append(r.released, frame)
		return
	}
	if !r.hasFrames {
		r.lead, r.hasFrames = frame.DecodeTime, true
		for index := range r.sources {
			r.sources[index].lastDecodeTime = r.lead
		}
	}
	if own := &r.tracks[frame.Track]; !source.hasFrames && own.source == 0 && own.accepts(frame) && r.hasSpare() {
		own.source, own.isLive = frame.Track, true
	}
	if source.hasFrames {
		source.interval = frame.DecodeTime - source.lastDecodeTime
	}
	source.queue, source.lastDecodeTime, source.hasFrames = append(source.queue, frame), frame.DecodeTime, true
	r.lead = max(r.lead, frame.DecodeTime)
	r.releaseQueues(false)
}

// flush releases the frames that wait for another source.
func (r *renditionRouter) flush() { r.releaseQueues(true) }

// isSending reports whether source has a frame, has just had one, or has one that has just become due.
func (r *renditionRouter) isSending(source media.Track) bool {
	state := &r.sources[source]
	silence := r.lead - state.lastDecodeTime
	isDue := state.interval-media.TimestampTolerance <= silence && silence <= state.interval+maxHandoverWait
	return len(state.queue) > 0 || state.isExpected && (silence <= maxHandoverWait || isDue)
}

// needsTrack reports whether source is sending, or may be between two frames of a low frame rate.
// Without a spare track, on which it could continue after a pause, it always does.
func (r *renditionRouter) needsTrack(source media.Track) bool {
	state := &r.sources[source]
	return r.isSending(source) || state.hasFrames && (!r.hasSpare() || r.lead-state.lastDecodeTime <= maxHandoverWait+maxMissedCount*state.interval)
}

// mustWait reports whether a handover is in progress and the next frame of a source is unknown.
func (r *renditionRouter) mustWait() bool {
	var isHandingOver, lacksFrame bool
	for source := media.TrackVideo0; source <= spareTrack; source++ {
		if r.isSending(source) {
			isHandingOver = isHandingOver || !r.isPlaced(source)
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
	var uncarried []configuredFrame
	for _, frame := range frames {
		if r.isPlaced(frame.Track) {
			continue
		}
		isCarried := r.isCarried(frame.Track, nil)
		if !frame.Keyframe {
			if !isCarried {
				// The source has lost its track in a pause.
				r.recordHistory(frame.Track, nil)
			}
			continue
		} else if !isCarried {
			uncarried = append(uncarried, frame)
		}
		if r.tracks[r.sources[frame.Track].target].accepts(frame) {
			moving = append(moving, frame.Track)
		} else if !isCarried {
			blocked = append(blocked, frame.Track)
		}
	}
	displacesSource := func(source media.Track) bool { return r.findDisplaced(source, moving) != 0 }
	for index := slices.IndexFunc(moving, displacesSource); index >= 0; index = slices.IndexFunc(moving, displacesSource) {
		blocked = append(blocked, moving[index])
		moving = slices.Delete(moving, index, index+1)
	}
	if !r.hasSpare() && slices.ContainsFunc(uncarried, func(frame configuredFrame) bool { return !slices.Contains(moving, frame.Track) }) {
		r.placeSources(uncarried)
		return
	}
	for _, source := range moving {
		r.moveToTarget(source)
	}
	// Sources that start together may arrive apart. Their next keyframes coincide, and a fifth may yet need spareTrack.
	blocked = slices.DeleteFunc(blocked, func(source media.Track) bool { return r.tracks[source].source == source && !r.tracks[source].hasFrames })
	if spare := &r.tracks[spareTrack]; r.hasSpare() && len(blocked) > 0 && !r.needsTrack(spare.source) {
		spare.source = blocked[max(slices.IndexFunc(blocked, func(source media.Track) bool { return !r.isCarried(source, nil) }), 0)]
	}
}

// findDisplaced returns the source that has no track once source and those of moving have taken their targets, or 0.
func (r *renditionRouter) findDisplaced(source media.Track, moving []media.Track) media.Track {
	if displaced := r.tracks[r.sources[source].target].source; r.needsTrack(displaced) && !r.isCarried(displaced, moving) {
		return displaced
	}
	return 0
}

func (r *renditionRouter) moveToTarget(source media.Track) {
	for index := range r.tracks {
		if track := &r.tracks[index]; track.source == source && !track.isLive {
			track.source = 0
		}
	}
	target := &r.tracks[r.sources[source].target]
	target.source, target.isLive = source, true
}

// isCarried reports whether a track has source once the sources of moving have taken their targets.
func (r *renditionRouter) isCarried(source media.Track, moving []media.Track) bool {
	for track := range r.tracks {
		if r.tracks[track].source == source && !slices.ContainsFunc(moving, func(other media.Track) bool { return r.sources[other].target == media.Track(track) }) {
			return true
		}
	}
	return slices.Contains(moving, source)
}

func (r *renditionRouter) releaseFrame(frame configuredFrame) {
	r.sources[frame.Track].history.addFrame(frame)
	for track := media.TrackVideo0; track <= spareTrack; track++ {
		if r.tracks[track].source == frame.Track {
			r.writeFrame(track, frame)
		}
	}
}

func (r *renditionRouter) writeFrame(track media.Track, frame configuredFrame) {
	state := &r.tracks[track]
	if !state.accepts(frame) {
		delay := state.lastDecodeTime + minPictureDistance - frame.DecodeTime
		frame.DecodeTime, frame.CaptureTime = frame.DecodeTime+delay, frame.CaptureTime.Add(delay)
	}
	frame.Track, frame.isSpare, state.lastDecodeTime, state.hasFrames = track, !state.isLive, frame.DecodeTime, true
	r.released = append(r.released, frame)
}
