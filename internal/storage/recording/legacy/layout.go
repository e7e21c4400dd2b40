package legacy

import (
	"cmp"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// Between minOutage and maxOutage, the capture time that a show's timeline leaves out becomes filler.
const (
	minOutage = 100 * time.Millisecond
	maxOutage = time.Minute
)

// fileRecord is an index record on the file's timeline.
type fileRecord struct {
	*media.IndexRecord
	// shift maps the record's timeline to the file's.
	shift time.Duration
	// offAirSince is the capture time at which the previous record ends, if the file leaves out the time after it.
	offAirSince time.Time
	// followsLoss is true if entries of the time since offAirSince are missing.
	followsLoss bool
	// startsShow is true if the record continues neither the show of the previous index nor the frames of an earlier generation.
	startsShow bool
	// videoDelay is the longest delay of a picture that another generation may have too, from this record's time or across it.
	videoDelay time.Duration
}

func (r fileRecord) getStart() time.Duration { return r.Entry.Start + r.shift }
func (r fileRecord) getEnd() time.Duration   { return r.Entry.End() + r.shift }
func (r fileRecord) getGeneration() uint32   { return media.GenerationOf(r.Entry.Index) }

func (r fileRecord) continuesShow(previous fileRecord) bool {
	return r.Entry.Index == previous.Entry.Index+1 && !previous.Entry.EndOfShow
}

// hasMappingOf reports whether r and other map the decode times of one session to the same positions of one generation.
func (r fileRecord) hasMappingOf(other fileRecord) bool {
	session, decodeTime := findHostTime(r.IndexRecord)
	otherSession, otherTime := findHostTime(other.IndexRecord)
	return r.getGeneration() == other.getGeneration() && session != 0 && session == otherSession && decodeTime-otherTime == r.Entry.Start-other.Entry.Start
}

// layOutRecords puts records, which are in index order, on one timeline that includes the time off air, because a later
// generation may have media for it. A record overlaps only other generations there, unless it is in startsInHolds.
// scanned also has the records around the range.
func layOutRecords(records, scanned []*media.IndexRecord, startsInHolds map[uint64]bool) (layout []fileRecord) {
	// latest is the record that ends last.
	var previous, latest fileRecord
	// earlier is the records of the generations before the current one.
	var earlier []fileRecord
	followsLoss := findLosses(scanned)
	for index, record := range records {
		next := fileRecord{IndexRecord: record, shift: previous.shift, followsLoss: followsLoss[record.Entry.Index]}
		if index > 0 {
			outage := next.Entry.CaptureTime.Sub(getEndTime(&previous.Entry))
			isContinuous := next.continuesShow(previous)
			if next.getGeneration() != previous.getGeneration() {
				earlier = layout
			}
			if isContinuous && next.Entry.DiscontinuitySequence == previous.Entry.DiscontinuitySequence {
				outage = 0
			} else if start, isResent := findResentStart(earlier, record, scanned); isResent {
				next.shift, isContinuous, outage = start-next.Entry.Start, true, 0
			} else if startsInHolds[next.Entry.Index] {
				next.shift, isContinuous, outage = previous.getEnd()+outage-next.Entry.Start, true, 0
			}
			switch {
			case isContinuous && outage < minOutage:
			case isContinuous && outage <= maxOutage:
				next.shift += outage
			case next.hasMappingOf(previous):
				next.startsShow = true
			case next.getGeneration() == previous.getGeneration() && latest.getGeneration() != next.getGeneration() && isHoldOfOtherSession(latest.IndexRecord, record):
				// The earlier origin was still waiting for the previous session when this one started.
				next.shift, next.startsShow = previous.getEnd()+max(outage, 0)-next.Entry.Start, true
			default:
				offAirDuration := max(next.Entry.CaptureTime.Sub(getEndTime(&latest.Entry)), 0)
				next.shift, next.startsShow = latest.getEnd()+offAirDuration-next.Entry.Start, true
			}
		}
		if index == 0 || next.getEnd() > latest.getEnd() {
			latest = next
		}
		layout, previous = append(layout, next), next
	}
	return layout
}

// joinRecords returns those of records that are in exported, in the order of the timeline. Both are in index order.
// The time that no generation covers becomes filler within a show, and is removed between shows.
func joinRecords(records []fileRecord, exported []*media.IndexRecord) (layout []fileRecord) {
	isExported, hasSuccessor := map[uint64]bool{}, map[uint64]bool{}
	for _, record := range exported {
		isExported[record.Entry.Index] = true
	}
	for index := 1; index < len(records); index++ {
		previous, next := records[index-1], records[index]
		hasSuccessor[previous.Entry.Index] = isExported[next.Entry.Index] && next.continuesShow(previous) && next.shift == previous.shift
	}
	slices.SortStableFunc(records, func(a, b fileRecord) int { return cmp.Compare(a.getStart(), b.getStart()) })
	// latest is the record that ends last.
	var latest fileRecord
	var removedDuration time.Duration
	var hasShowEnded, hasLoss bool
	// continuingGenerations has those whose last record in layout has a successor.
	continuingGenerations := map[uint32]bool{}
	for _, next := range records {
		hasLoss = hasLoss || next.followsLoss
		if hasShowEnded = hasShowEnded || next.startsShow; !isExported[next.Entry.Index] {
			hasShowEnded = hasShowEnded || next.Entry.EndOfShow
			continue
		}
		if len(layout) > 0 && len(continuingGenerations) == 0 {
			_, isResent := findResentPosition(latest.IndexRecord, next.IndexRecord)
			switch outage := next.getStart() - removedDuration - latest.getEnd(); {
			case outage < -frameTolerance, outage < minOutage && isResent, outage < edgeTolerance && !hasShowEnded:
			case outage <= maxOutage && !hasShowEnded:
				layout = appendOutage(layout, latest, outage)
			default:
				removedDuration, next.offAirSince, next.followsLoss = removedDuration+outage, getEndTime(&latest.Entry), hasLoss
			}
		}
		if next.shift -= removedDuration; len(layout) == 0 || next.getEnd() > latest.getEnd() {
			latest = next
		}
		if continuingGenerations[next.getGeneration()] = true; !hasSuccessor[next.Entry.Index] {
			delete(continuingGenerations, next.getGeneration())
		}
		layout, hasShowEnded, hasLoss = append(layout, next), latest.Entry.EndOfShow, false
	}
	return layout
}

// appendOutage restores the time in which a host reconnected and the origin wrote no hold entry.
func appendOutage(layout []fileRecord, previous fileRecord, outage time.Duration) []fileRecord {
	count, entry := outage/media.MaxPartDuration+1, &previous.Entry
	for index := range count {
		start, end := outage*index/count, outage*(index+1)/count
		layout = append(layout, fileRecord{shift: previous.shift, IndexRecord: &media.IndexRecord{Entry: media.IndexEntry{
			Index: entry.Index + uint64(index) + 1, Start: entry.End() + start, Duration: end - start, CaptureTime: getEndTime(entry).Add(start), Hold: true,
		}}})
	}
	return layout
}
