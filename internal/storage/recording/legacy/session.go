package legacy

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording/source"
)

// A session that starts in an outage has a backlog from the time of the previous session's
// hold entries. The origin saves it in those, in later entries, or in both across generations.

// overlaySessions returns the indexes of the records that start at their capture time within such hold entries,
// and of the hold entries that records of their own generation replace. It moves the events of the latter.
func (e *Export) overlaySessions(ctx context.Context, records []*media.IndexRecord) (startsInHolds, isReplaced map[uint64]bool, err error) {
	startsInHolds, isReplaced = map[uint64]bool{}, map[uint64]bool{}
	for end, next := range records {
		start := end
		for start > 0 && getEndTime(&records[start-1].Entry).Sub(next.Entry.CaptureTime) > frameTolerance {
			start--
		}
		holds := records[start:end]
		if err := e.addTakeover(ctx, holds, records[end:]); err != nil {
			return nil, nil, err
		}
		if len(holds) == 0 || slices.ContainsFunc(holds, func(hold *media.IndexRecord) bool { return !isHoldOfOtherSession(hold, next) }) {
			continue
		}
		if media.GenerationOf(records[end-1].Entry.Index) != media.GenerationOf(next.Entry.Index) {
			isFilled, err := e.isFilledByOwnSession(ctx, records[:start+1], next)
			if err != nil {
				return nil, nil, err
			}
			startsInHolds[next.Entry.Index] = !isFilled
		} else if emptyCount, err := e.countEmptyHolds(ctx, holds); err != nil {
			return nil, nil, err
		} else if emptyCount == len(holds) {
			for _, hold := range slices.Backward(holds) {
				startsInHolds[next.Entry.Index], isReplaced[hold.Entry.Index] = true, true
				moveEvents(&hold.Entry, records[end:])
			}
		}
	}
	return startsInHolds, isReplaced, nil
}

// takeover is a time that two hosts have captured. Its events belong to the replaced one, which was on air until the end of last.
type takeover struct {
	overlapStart, overlapEnd time.Time
	last                     *media.IndexRecord
}

// addTakeover takes the records before later that end after its start. If later starts
// with another host, it also moves the events of the time for which only that host has media.
func (e *Export) addTakeover(ctx context.Context, overlapped, later []*media.IndexRecord) error {
	if len(overlapped) == 0 {
		return nil
	}
	last, next := overlapped[len(overlapped)-1], later[0]
	lastSession, _ := findHostTime(last)
	if nextSession, _ := findHostTime(next); lastSession == nextSession || last.Entry.Index+1 != next.Entry.Index || last.Entry.EndOfShow {
		return nil
	}
	var holds []*media.IndexRecord
	for index := len(overlapped) - 1; index >= 0 && isHoldOfOtherSession(overlapped[index], next); index-- {
		holds = append(holds, overlapped[index])
	}
	emptyCount, err := e.countEmptyHolds(ctx, holds)
	if err != nil || emptyCount == len(overlapped) {
		return err
	}
	for _, hold := range holds[:emptyCount] {
		moveEvents(&hold.Entry, later)
	}
	last = overlapped[len(overlapped)-emptyCount-1]
	e.takeovers = append(e.takeovers, takeover{next.Entry.CaptureTime, getEndTime(&last.Entry), last})
	return nil
}

// isHoldOfOtherSession reports whether record is a hold entry that names no frame and lacks the decode times of next's session.
func isHoldOfOtherSession(record, next *media.IndexRecord) bool {
	session, _ := findHostTime(record)
	nextSession, _ := findHostTime(next)
	return record.Entry.Hold && session != nextSession &&
		!slices.ContainsFunc(record.Entry.Tracks, func(track media.TrackEntry) bool { return findFrameEnd(record, track.Track) > 0 })
}

// isFilledByOwnSession reports whether the hold entries at the end of records have
// media without a discontinuity since their session's last entry, which is then not that of next.
func (e *Export) isFilledByOwnSession(ctx context.Context, records []*media.IndexRecord, next *media.IndexRecord) (bool, error) {
	start := len(records)
	for start > 0 && isHoldOfOtherSession(records[start-1], next) {
		start--
	}
	for parts, err := range e.readParts(ctx, records[start:]) {
		if errors.Is(err, source.ErrRemoved) {
			return false, nil
		} else if err != nil || parts[0].Payload == nil && parts[1].Payload == nil {
			return false, err
		}
	}
	return start > 0, nil
}

// moveEvents moves each event of entry to the last of records that starts at or before it, or to the first.
func moveEvents(entry *media.IndexEntry, records []*media.IndexRecord) {
	for _, event := range slices.Backward(entry.Events) {
		eventTime, index := getEventTime(entry, event), 0
		for index+1 < len(records) && !records[index+1].Entry.CaptureTime.After(eventTime) {
			index++
		}
		target := &records[index].Entry
		event.Time = target.Start + eventTime.Sub(target.CaptureTime)
		target.Events = slices.Insert(target.Events, 0, event)
	}
	entry.Events = nil
}
