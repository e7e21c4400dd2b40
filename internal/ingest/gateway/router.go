package gateway

import (
	"bytes"
	"cmp"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// maxHandoverWait is how far one source of a handover may advance while the other sends nothing.
const maxHandoverWait = 500 * time.Millisecond

// renditionRouter maps sources, which are an encoder's tracks with fixed numbers, to the tracks of the show. Each
// source starts on the track with its number. A track changes its source at a keyframe of the new one, and has the
// old one's frames until then, so it has no gap. The zero value is ready to use.
type renditionRouter struct {
	routes [media.TrackCount]route
	// released has the frames for the caller to take, with their tracks.
	released []configuredFrame
}

// route is the state of one track of the show. During a handover it merges two sources by decode time.
type route struct {
	// current.source is 0 for the track's own number, and next.source is 0 unless a handover is in progress.
	current, next sourceQueue
	// lastDecodeTime is that of the latest released frame, if hasFrames is true.
	lastDecodeTime time.Duration
	hasFrames      bool
}

// sourceQueue holds the frames that one source of a handover has sent ahead of the other.
type sourceQueue struct {
	source media.Track
	frames []configuredFrame
	// waitStart is the decode time of the first frame since the other source's latest one, if isWaiting is true.
	waitStart time.Duration
	isWaiting bool
}

// isRerouted reports whether track has, or is changing to, a source with another number.
func (r *renditionRouter) isRerouted(track media.Track) bool {
	target := &r.routes[track]
	return cmp.Or(target.current.source, track) != track || target.next.source != 0
}

// setSource starts a handover of track to source, and cancels any other.
func (r *renditionRouter) setSource(track, source media.Track) {
	target := &r.routes[track]
	if target.next.source == source {
		return
	}
	r.releaseQueue(track, &target.current)
	if target.next = (sourceQueue{}); source != cmp.Or(target.current.source, track) {
		target.next.source = source
	}
}

// addFrame takes each frame of the source frame.Track in decode order.
func (r *renditionRouter) addFrame(frame configuredFrame) {
	for index := range r.routes {
		track, target := media.Track(index), &r.routes[index]
		switch isCurrent := frame.Track == cmp.Or(target.current.source, track); {
		case isCurrent && target.next.source == 0:
			r.releaseFrame(track, frame)
		case isCurrent:
			r.mergeFrame(track, frame, &target.current, &target.next)
		case frame.Track == target.next.source:
			r.mergeFrame(track, frame, &target.next, &target.current)
		}
	}
}

func (r *renditionRouter) mergeFrame(track media.Track, frame configuredFrame, own, other *sourceQueue) {
	if other.isWaiting = false; !own.isWaiting {
		own.waitStart, own.isWaiting = frame.DecodeTime, true
	}
	// Another track may have the same frame, and the writer owns the data of each.
	frame.Data = bytes.Clone(frame.Data)
	own.frames = append(own.frames, frame)
	r.advanceHandover(track, frame.DecodeTime-own.waitStart > maxHandoverWait)
}

// advanceHandover takes the queued frames in the order of their decode times. Unless isFinal is true, it stops at an empty queue.
func (r *renditionRouter) advanceHandover(track media.Track, isFinal bool) {
	target := &r.routes[track]
	current, next := &target.current, &target.next
	for len(next.frames) > 0 && (isFinal || len(current.frames) > 0) {
		switch first := next.frames[0]; {
		case len(current.frames) > 0 && current.frames[0].DecodeTime < first.DecodeTime-media.TimestampTolerance:
			r.releaseFrame(track, current.frames[0])
			current.frames = current.frames[1:]
		case first.Keyframe && (!target.hasFrames || first.DecodeTime > target.lastDecodeTime):
			target.current, target.next = *next, sourceQueue{}
			isFinal = true
		default:
			next.frames = next.frames[1:]
		}
	}
	if isFinal {
		r.releaseQueue(track, current)
	}
}

// flush releases the frames that wait for another source.
func (r *renditionRouter) flush() {
	for index := range r.routes {
		r.advanceHandover(media.Track(index), true)
	}
}

func (r *renditionRouter) releaseQueue(track media.Track, queue *sourceQueue) {
	for _, frame := range queue.frames {
		r.releaseFrame(track, frame)
	}
	queue.frames = nil
}

func (r *renditionRouter) releaseFrame(track media.Track, frame configuredFrame) {
	frame.Track, r.routes[track].lastDecodeTime, r.routes[track].hasFrames = track, frame.DecodeTime, true
	r.released = append(r.released, frame)
}
