package replay

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/catalog"
)

// Positions follow capture time only within a period, so each conversion uses the nearest frames.

// anchor is the positions from first to last, of which first has the capture time start.
type anchor struct {
	session     uint64
	first, last time.Duration
	start       time.Time
}

// maxAnchorDistance is how far from its frames an event still belongs to the session of its entry.
const maxAnchorDistance = time.Second

// listAnchors returns one for each run of the segment, and last one for its start.
func (i *Input) listAnchors() []anchor {
	anchors := make([]anchor, 0, len(i.runs)+1)
	for _, run := range i.runs {
		period := i.plan.Periods.Find(&run)
		// Under the rules of an earlier release, late frames beyond the limit of their period all have its time.
		if first := i.plan.Periods.GetPresentationTime(period, run.FirstDecodeTime); first != i.plan.Periods.GetPresentationTime(period, run.FirstDecodeTime+1) {
			anchors = append(anchors, anchor{run.Session, first, i.plan.Periods.GetPresentationTime(period, run.LastDecodeTime), run.GetStartTime()})
		}
	}
	return append(anchors, anchor{first: i.plan.Presentation.Start, last: i.plan.Presentation.Start, start: i.plan.Presentation.Time})
}

func (a anchor) getDistance(position time.Duration) time.Duration {
	return max(a.first-position, position-a.last, 0)
}

func (a anchor) getPosition(captureTime time.Time) time.Duration {
	return a.first + captureTime.Sub(a.start)
}

// findPosition returns the position of captureTime. Where two hosts overlap, it takes that in session.
func findPosition(anchors []anchor, captureTime time.Time, session uint64) time.Duration {
	getCost := func(a anchor) time.Duration {
		if a.session != session {
			return a.getDistance(a.getPosition(captureTime)) + maxAnchorDistance
		}
		return a.getDistance(a.getPosition(captureTime))
	}
	return slices.MinFunc(anchors, func(a, b anchor) int { return cmp.Compare(getCost(a), getCost(b)) }).getPosition(captureTime)
}

// findEventPosition is findPosition, except that a time before the session that starts the segment is one of the previous session, which may overlap it.
func (i *Input) findEventPosition(anchors []anchor, eventTime time.Time, session uint64) time.Duration {
	position, periods := findPosition(anchors, eventTime, session), i.plan.Periods
	first := slices.IndexFunc(periods, func(period catalog.Period) bool { return period.Start == i.plan.Start })
	if position >= i.plan.Presentation.Start || first < 1 || periods[first-1].Session == periods[first].Session {
		return position
	}
	previous := &periods[first-1]
	return periods.GetPresentationTime(first-1, eventTime.Sub(media.GetSessionStart(previous.Session))-previous.CaptureOffset)
}

// findCaptureTime returns the capture time of position.
func findCaptureTime(anchors []anchor, position time.Duration) time.Time {
	nearest := slices.MinFunc(anchors, func(a, b anchor) int { return cmp.Compare(a.getDistance(position), b.getDistance(position)) })
	return nearest.start.Add(position - nearest.first).UTC()
}
