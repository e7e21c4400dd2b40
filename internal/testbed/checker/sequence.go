package checker

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/history"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

const (
	// reorderTime is how long a missing part may take to arrive after a later
	// one, or its gap to be signalled.
	reorderTime = 3 * time.Second
	// maxSignalCount bounds the gap signals that a session remembers.
	maxSignalCount = 256
)

// sequence is the state of the P3 checks of one session.
type sequence struct {
	parts [media.TrackCount]*[ringSize]receivedPart
	// next is the index after the highest received one, or 0 before the first.
	next    [laneCount]uint64
	holes   []hole
	signals []gapSignal
}

// receivedPart is what later checks need of a part. Filler has no frames.
type receivedPart struct {
	index                 uint64
	firstFrame, nextFrame uint64
	// captureOffset is the capture time minus the position on the timeline.
	captureOffset        time.Duration
	mediaStart, mediaEnd time.Duration
	// isAbandoned is true if the viewer has signalled that it leaves the part out.
	isAbandoned bool
	// isChunked is true if chunks delivered the part. frameSequence then has its frames.
	isChunked bool
}

func (p *receivedPart) hasFrames() bool { return p != nil && p.nextFrame > p.firstFrame }

// hole is a range of indexes that a lane has skipped so far.
type hole struct {
	lane        int
	first, last uint64
	at          time.Duration
}

type gapSignal struct {
	track       media.Track
	first, last uint64
	cause       string
	// isUnexplained is true once the gap has been counted as one without a fault.
	isUnexplained bool
}

func (g gapSignal) String() string {
	return fmt.Sprintf("%s/%d to %d (%s)", g.track, g.first, g.last, g.cause)
}

// addSignal returns the stored signal, and false if signal only extends an
// earlier one. An edge signals a long gap one part at a time.
func (q *sequence) addSignal(signal gapSignal) (stored *gapSignal, isNew bool) {
	for index, earlier := range q.signals {
		if earlier.track == signal.track && earlier.cause == signal.cause && earlier.last+1 == signal.first {
			q.signals[index].last = signal.last
			return &q.signals[index], false
		}
	}
	if len(q.signals) == maxSignalCount {
		q.signals = slices.Delete(q.signals, 0, 1)
	}
	q.signals = append(q.signals, signal)
	return &q.signals[len(q.signals)-1], true
}

func (q *sequence) findPart(track media.Track, index uint64) *receivedPart {
	// A slot holds its index plus 1, so that an unused slot matches nothing.
	if ring := q.parts[track]; ring != nil && ring[index%ringSize].index == index+1 {
		return &ring[index%ringSize]
	}
	return nil
}

func (s *session) checkPart(event *history.Event) {
	q, frames := &s.sequence, event.Frames
	s.checkReceived(event)
	s.checker.checkContent(event)
	part := s.addPart(event)
	if part == nil {
		return
	}
	if frames.Count > 0 {
		part.firstFrame, part.nextFrame, part.captureOffset = frames.First, frames.Last+1, frames.Capture-frames.MediaStart
		part.mediaStart, part.mediaEnd = frames.MediaStart, frames.MediaEnd
		if previous := q.findPart(event.Track, event.Index-1); previous.hasFrames() {
			s.checkFrames(event, previous.nextFrame, part.firstFrame, "before")
		}
		if following := q.findPart(event.Track, event.Index+1); following.hasFrames() {
			s.checkFrames(event, part.nextFrame, following.firstFrame, "after")
		}
		s.addFrames(event)
	}
	s.resolveHoles(event, event.Time)
	q.endOpenSignals(event)
}

func (s *session) checkPartEnd(event *history.Event) {
	s.checkCount[promiseSequence]++
	if part := s.addPart(event); part != nil {
		part.isChunked = true
		s.resolveHoles(event, event.Time)
		s.sequence.endOpenSignals(event)
	}
}

// checkReceived counts a part or a chunk, and checks its age.
func (s *session) checkReceived(event *history.Event) {
	s.checkCount[promiseSequence]++
	s.pending[countBytes] += int64(event.Size)
	s.useNode(event.Node)
	if age := s.findResponseStart(event) - event.Frames.Capture; event.Frames.Count > 0 && age > maxContentAge {
		s.checker.report(RuleContentAge, event, "part %s/%d is served at age %s", event.Track, event.Index, round(age))
	}
}

// addPart records the index of a complete part. It returns nil for a duplicate.
func (s *session) addPart(event *history.Event) *receivedPart {
	q := &s.sequence
	s.pending[countParts]++
	if earlier := q.findPart(event.Track, event.Index); earlier != nil && !earlier.isAbandoned {
		s.checker.report(RuleDuplicate, event, "part %s/%d arrived twice", event.Track, event.Index)
		return nil
	}
	if q.parts[event.Track] == nil {
		q.parts[event.Track] = new([ringSize]receivedPart)
	}
	part := &q.parts[event.Track][event.Index%ringSize]
	*part = receivedPart{index: event.Index + 1}
	lane := getLane(event.Track)
	if next := q.next[lane]; next != 0 && event.Index > next {
		q.holes = append(q.holes, hole{lane, next, event.Index - 1, event.Time})
	}
	q.next[lane] = max(q.next[lane], event.Index+1)
	return part
}

// checkFrames compares the host's frame indexes on both sides of a boundary.
func (s *session) checkFrames(event *history.Event, expected, actual uint64, position string) {
	switch {
	case actual == expected:
	case s.hasHostEvent(scenario.HostDuplicate, event.Frames.Capture):
		// The second publisher counts its frames from 0.
	case actual > expected && s.hasHostEvent(scenario.HostSuspend, event.Frames.Capture):
		// The host did not send the frames.
	case actual < expected:
		s.checker.report(RuleDuplicate, event, "%d host frames repeat %s part %s/%d, which starts at frame %d",
			expected-actual, position, event.Track, event.Index, event.Frames.First)
	default:
		s.checker.report(RuleSkip, event, "%d host frames are missing %s part %s/%d, which starts at frame %d, with no filler and no signal",
			actual-expected, position, event.Track, event.Index, event.Frames.First)
	}
}

func (s *session) hasHostEvent(action scenario.HostAction, capture time.Duration) bool {
	for _, event := range s.channel.Group.Events {
		if event.Action == action && event.At-time.Second <= capture && capture <= event.At+event.For+recoveryTime {
			return true
		}
	}
	return false
}

// endOpenSignals ends a gap "until further notice" when its lane has a later part.
func (q *sequence) endOpenSignals(event *history.Event) {
	for index := range q.signals {
		signal := &q.signals[index]
		if signal.last == math.MaxUint64 && getLane(signal.track) == getLane(event.Track) && event.Index >= signal.first {
			signal.last = event.Index - 1
		}
	}
}

// resolveHoles drops the holes that parts or signals cover, and reports those
// that are older than reorderTime.
func (s *session) resolveHoles(event *history.Event, now time.Duration) {
	s.resolveFrameHoles(event, now)
	q := &s.sequence
	q.holes = slices.DeleteFunc(q.holes, func(open hole) bool {
		missing, isMissing := q.findMissing(open)
		if isMissing && now-open.at >= reorderTime {
			s.checker.report(RuleSkip, s.locate(event, open.at), "%s parts %d to %d were skipped, and no signal covers part %d; the latest signals are %v",
				[laneCount]string{"audio", "video"}[open.lane], open.first, open.last, missing, q.signals[max(len(q.signals)-6, 0):])
			return true
		}
		return !isMissing
	})
}

func (q *sequence) findMissing(open hole) (index uint64, isMissing bool) {
	for index = open.first; index <= open.last; {
		coveredUntil := index
		for _, signal := range q.signals {
			// A gap in the entries is a gap in every track.
			if (signal.track == media.TrackIndex || getLane(signal.track) == open.lane) && signal.first <= index && index <= signal.last {
				coveredUntil = max(coveredUntil, min(signal.last, open.last)+1)
			}
		}
		for track := range media.Track(media.TrackCount) {
			if getLane(track) == open.lane && q.findPart(track, index) != nil {
				coveredUntil = max(coveredUntil, index+1)
			}
		}
		if coveredUntil == index {
			return index, true
		}
		index = coveredUntil
	}
	return 0, false
}

func (s *session) checkGap(event *history.Event) {
	q := &s.sequence
	signal, isNew := q.addSignal(gapSignal{track: event.Track, first: event.Index, last: event.LastIndex, cause: event.Text})
	s.resolveHoles(event, event.Time)
	if ring := q.parts[event.Track]; ring != nil && !event.Flags.Has(history.FlagFromEdge) {
		for slot := range ring {
			ring[slot].isAbandoned = ring[slot].isAbandoned || ring[slot].index > event.Index && ring[slot].index-1 <= event.LastIndex
		}
	}
	if !event.Flags.Has(history.FlagFromEdge) {
		s.frames.abandon(event.Track, event.Index, event.LastIndex)
	}
	if isNew {
		s.checker.mutex.Lock()
		s.checker.result.GapCauses[event.Text]++
		s.checker.mutex.Unlock()
		s.pending[countGaps]++
	}
	// Every extension is checked, because a gap can outlast the fault that explains its start.
	if !signal.isUnexplained {
		signal.isUnexplained = !s.checkGapCause(event)
	}
}

// checkGapCause accepts a ladder step at any time, because its samples count as
// infinite. Any other cause needs a fault in the schedule that can produce it. It
// returns false if it counted or reported the gap.
func (s *session) checkGapCause(event *history.Event) (isExplained bool) {
	c, from, hostNetwork := s.checker, event.Time-maxContentAge, s.channel.Group.Network
	isPathImpaired := s.path.unhealthy.overlaps(from, event.Time) || s.path.findBestRendition(event.Time) > 0 ||
		slices.ContainsFunc(s.sites, func(site int) bool { return c.health.sites[site].egressBusy.overlaps(from, event.Time) })
	isHostImpaired, isViewerImpaired := hostNetwork.Loss+hostNetwork.Kbps > 0, !s.isLastMileClean(from, event.Time)
	switch event.Text {
	case "keyframe":
		// The viewer asked to start a track at a keyframe.
		return true
	case "ladder-step", "upstream", "expired", "catch-up":
		isExplained = isPathImpaired || isHostImpaired || isViewerImpaired || s.path.followerUnhealthy.overlaps(from, event.Time)
	case "host", "new_generation":
		// The end of a derived rendition is a ladder step, for a viewer whose path may be too slow for the host's.
		isLadderStep := event.Text == "host" && s.channel.Group.IsDerived(event.Track) && (isPathImpaired || isViewerImpaired)
		isExplained = s.path.unhealthy.overlaps(from, event.Time) || isHostImpaired || isLadderStep
	case "slow_reader", "viewer-outage":
		isExplained = isPathImpaired || isViewerImpaired
	default:
		c.report(RuleGapCause, s.locate(event, event.Time), "the gap %s/%d to %d has cause %q, which is not a permitted cause",
			event.Track, event.Index, event.LastIndex, event.Text)
		return false
	}
	if isExplained {
		return true
	}
	s.pending[countHealthyGaps]++
	if event.Text != "ladder-step" {
		c.report(RuleGapCause, s.locate(event, event.Time), "the gap %s/%d to %d has cause %q, but the schedule has no fault on this path that explains it",
			event.Track, event.Index, event.LastIndex, event.Text)
	}
	return false
}
