package whip

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

const (
	// initialTime is the session's first decode time. It keeps the times of tracks with earlier captures positive.
	initialTime = time.Minute
	// maxTimestampError is how far a timestamp may move back, or ahead of real time, without being a step.
	maxTimestampError = 250 * time.Millisecond
	// For startDuration, the limit ahead is maxVideoLag, because a track's first frames may have waited for the connection.
	startDuration = 2 * time.Second
	// driftDivisor limits the growth of trackClock.minDelay to a fraction of the media time.
	driftDivisor = 1000
	// A track remembers the frames that arrived within historyDuration, and at most maxHistoryLength of them.
	historyDuration  = time.Second
	maxHistoryLength = 256
)

// sessionClock puts the tracks of one session on one clock. It does no I/O, and no later stage corrects its times.
//
// Arrival times decide where a track starts, and where it continues after its timestamps have stepped or paused.
// Sender reports decide the offset of the other tracks from the reference track, and the length of a short pause that the arrivals confirm.
type sessionClock struct {
	mutex     sync.Mutex // guards all fields, and those of every trackClock
	startedAt time.Time
	tracks    []*trackClock
	// reference is the audio track, whose samples must stay contiguous, or without audio the first track.
	reference *trackClock
}

type trackClock struct {
	session *sessionClock
	rate    uint32
	isAudio bool
	// The latest frame's mediaTime is offset plus ticks.
	offset time.Duration
	ticks  int64
	// frames are the recent ones, the oldest first. The last heldCount of them may follow a pause.
	frames    []timedFrame
	heldCount int
	// interval is the media time between the two latest released frames.
	interval time.Duration
	// startedAt is when the first frame arrived, and advancedAt when the timestamp last changed.
	startedAt, advancedAt time.Duration
	// usualDelay is the smallest delay of the recent frames that are not held, and minDelay the smallest of all.
	usualDelay, minDelay time.Duration
	// peerDelays has the usualDelay of each other track at this one's latest release.
	peerDelays map[*trackClock]time.Duration
	reports    reportFilter
	alignment  alignment
}

type timedFrame struct {
	timestamp uint32
	// mediaTime is the decode time without the track's alignment.
	mediaTime, arrivedAt time.Duration
}

func (f timedFrame) getDelay() time.Duration { return f.arrivedAt - f.mediaTime }

func findDelayRange(frames []timedFrame) (minDelay, maxDelay time.Duration) {
	compareDelays := func(a, b timedFrame) int { return cmp.Compare(a.getDelay(), b.getDelay()) }
	return slices.MinFunc(frames, compareDelays).getDelay(), slices.MaxFunc(frames, compareDelays).getDelay()
}

func (s *sessionClock) addTrack(rate uint32, isAudio bool) *trackClock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := &trackClock{session: s, rate: rate, isAudio: isAudio, peerDelays: map[*trackClock]time.Duration{}}
	if s.tracks = append(s.tracks, added); isAudio || s.reference == nil {
		s.reference = added
	}
	return added
}

func (s *sessionClock) convertArrival(arrivedAt time.Time) time.Duration {
	s.startedAt = cmp.Or(s.startedAt, arrivedAt)
	return initialTime + arrivedAt.Sub(s.startedAt)
}

func (c *trackClock) getLatestFrame() timedFrame { return c.frames[len(c.frames)-1] }

// addFrame returns the decode times of the track's next frames, in order. It holds frames that may follow a pause.
func (c *trackClock) addFrame(timestamp uint32, arrivedAt time.Time) (decodeTimes []time.Duration) {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	now := c.session.convertArrival(arrivedAt)
	previous := timedFrame{timestamp, now, now}
	if len(c.frames) == 0 {
		c.offset, c.startedAt, c.advancedAt = now, now, now
	} else {
		previous = c.getLatestFrame()
	}
	if c.ticks += int64(int32(timestamp - previous.timestamp)); timestamp != previous.timestamp {
		c.advancedAt = now
	}
	frame := timedFrame{timestamp, c.offset + media.TicksToDuration(c.ticks, c.rate), now}
	if c.isStep(previous, frame) {
		decodeTimes = c.endHold()
		frame.mediaTime = c.offset + media.TicksToDuration(c.ticks, c.rate)
		c.frames, c.heldCount = append(c.frames, frame), 1
		c.moveHeldFrames(frame.getDelay() - c.usualDelay)
		return append(decodeTimes, c.releaseFrames()...)
	}
	c.frames, c.heldCount = append(c.frames, frame), c.heldCount+1
	if c.heldCount == 1 && frame.getDelay()-previous.getDelay() <= c.getMinPause() || c.resolvePause() {
		return c.releaseFrames()
	}
	return nil
}

// flush returns the decode times of the held frames, for a track that has stopped.
func (c *trackClock) flush() []time.Duration {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	return c.endHold()
}

// isStep reports whether no delay explains the timestamp of frame: it has moved back, leads real time, or has stopped.
func (c *trackClock) isStep(previous, frame timedFrame) bool {
	maxLead := maxTimestampError
	if frame.arrivedAt-c.startedAt < startDuration {
		maxLead = maxVideoLag
	}
	return frame.mediaTime < previous.mediaTime-maxTimestampError || frame.getDelay() < c.minDelay-maxLead || frame.arrivedAt-c.advancedAt > retransmissionTimeout
}

// moveHeldFrames makes them and all further frames later by distance. The reports so far describe the timestamps before them.
func (c *trackClock) moveHeldFrames(distance time.Duration) {
	c.offset += distance
	for index := len(c.frames) - c.heldCount; index < len(c.frames); index++ {
		c.frames[index].mediaTime += distance
	}
	c.reports = reportFilter{changedAt: c.getLatestFrame().arrivedAt}
}

func (c *trackClock) releaseFrames() (decodeTimes []time.Duration) {
	for index := len(c.frames) - c.heldCount; index < len(c.frames); index++ {
		frame, progress := c.frames[index], time.Duration(0)
		if index > 0 {
			progress = max(frame.mediaTime-c.frames[index-1].mediaTime, 0)
		}
		c.minDelay, c.interval = min(frame.getDelay(), c.minDelay+progress/driftDivisor), progress
		decodeTimes = append(decodeTimes, c.alignFrame(frame, progress, index == 0))
	}
	oldest := c.getLatestFrame().arrivedAt - historyDuration
	c.frames, c.heldCount = c.frames[max(slices.IndexFunc(c.frames, func(f timedFrame) bool { return f.arrivedAt >= oldest }), len(c.frames)-maxHistoryLength):], 0
	c.usualDelay, _ = findDelayRange(c.frames)
	for _, peer := range c.session.tracks {
		if peer != c && len(peer.frames) > 0 {
			c.peerDelays[peer] = peer.usualDelay
		}
	}
	return decodeTimes
}

// timedWriter keeps each frame until its clock has released the decode time.
type timedWriter[T any] struct {
	clock *trackClock
	write func(decodeTime time.Duration, frame T)
	held  []T
}

func (w *timedWriter[T]) addFrame(timestamp uint32, arrivedAt time.Time, frame T) {
	w.held = append(w.held, frame)
	w.writeFrames(w.clock.addFrame(timestamp, arrivedAt))
}

func (w *timedWriter[T]) flush() { w.writeFrames(w.clock.flush()) }

func (w *timedWriter[T]) writeFrames(decodeTimes []time.Duration) {
	for index, decodeTime := range decodeTimes {
		w.write(decodeTime, w.held[index])
	}
	w.held = slices.Delete(w.held, 0, len(decodeTimes))
}
