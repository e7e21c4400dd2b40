package catalog

import (
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
)

// Where two hosts overlap, late frames have the position of their period's limit, so that they move no frame to another segment.
// That segment then plays for longer. A presentation time is a position plus the overlaps before it.

// maxOverlap bounds the effect of a wrong timestamp.
const maxOverlap = media.BacklogReach

// addOverlap extends the period at index to the frames of run.
func (t *Timeline) addOverlap(index int, run *recording.Run) {
	period := &t.Periods[index]
	if underrun := min(period.Start-run.FirstDecodeTime-period.Shift, maxOverlap); underrun > period.Underrun {
		period.Underrun = underrun
		t.reviseFrom(period.Start)
	}
	if last := run.LastDecodeTime + period.Shift; index+1 < len(t.Periods) && last >= t.Periods[index+1].Start {
		if overrun := min(last+defaultFrameDuration-t.Periods[index+1].Start, maxOverlap); overrun > period.Overrun {
			period.Overrun = overrun
			t.reviseFrom(t.Periods.getLastPosition(index))
		}
	}
}

// cutAtSessionStart keeps an overlap at the ends of two segments, within each of which capture times then follow presentation times.
func (t *Timeline) cutAtSessionStart(position time.Duration, index uint64) {
	if t.extendTo(position, index, true); position > t.getOpenSegment().Start {
		t.cut(position, index)
	}
}

// reviseFrom revises the segment of position and all later ones.
func (t *Timeline) reviseFrom(position time.Duration) {
	for index := t.findSegment(position); index < len(t.Segments); index++ {
		t.Segments[index].Revision++
	}
}

// getLastPosition returns the position of the frames beyond the end of the period at index, which is not the last.
func (p Periods) getLastPosition(index int) time.Duration {
	return max(p[index+1].Start-time.Microsecond, p[index].Start)
}

// GetPresentationTime returns when the replay plays decodeTime of the period at index.
func (p Periods) GetPresentationTime(index int, decodeTime time.Duration) time.Duration {
	period := &p[index]
	result := decodeTime + period.Shift
	if index+1 < len(p) {
		result = min(result, p[index+1].Start+period.Overrun-time.Microsecond)
	}
	result = max(result+period.Underrun, period.Start)
	for _, earlier := range p[:index] {
		result += earlier.Underrun + earlier.Overrun
	}
	return result
}

// convertBoundary returns the presentation time of a segment that starts at position.
func (p Periods) convertBoundary(position time.Duration) time.Duration {
	result := position
	for index, period := range p {
		if period.Start < position {
			result += period.Underrun
		}
		if period.Overrun > 0 && p.getLastPosition(index) < position {
			result += period.Overrun
		}
	}
	return result
}

// Presentation is the presentation times of a segment, from Start to before End. Time is the capture time of Start.
type Presentation struct {
	Start, End time.Duration
	Time       time.Time
}

// GetPresentation returns that of the segment at index in t.Segments.
func (t *Timeline) GetPresentation(index int) Presentation {
	segment := &t.Segments[index]
	presentation := Presentation{t.Periods.convertBoundary(segment.Start), t.Periods.convertBoundary(t.getSegmentEnd(index)), segment.Time}
	if first := slices.IndexFunc(t.Periods, func(period Period) bool { return period.Start == segment.Start && period.Underrun > 0 }); first >= 0 {
		period := &t.Periods[first]
		presentation.Time = media.GetSessionStart(period.Session).Add(period.Start - period.Underrun - period.Shift + period.CaptureOffset).UTC()
	}
	return presentation
}

// addReplacedSession gives the session of run to the show in which it was replaced, if run is its backlog and no show has frames of it.
func (c *Catalog) addReplacedSession(run *recording.Run) {
	if !run.IsBacklog || run.Session >= run.Record.FindSession() || len(c.listShowsOf(run.Session)) > 0 {
		return
	}
	var successor *Timeline
	for _, show := range slices.Backward(c.Shows) {
		if show.Timeline == nil {
			break
		} else if slices.ContainsFunc(show.Timeline.Periods, func(period Period) bool { return period.Session > run.Session }) {
			successor = show.Timeline
		}
	}
	if successor != nil && successor.RuleVersion >= 2 {
		successor.requirePeriod(run)
	}
}
