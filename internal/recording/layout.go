package recording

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
}

func (r fileRecord) getStart() time.Duration { return r.Entry.Start + r.shift }
func (r fileRecord) getEnd() time.Duration   { return r.Entry.End() + r.shift }
func (r fileRecord) getGeneration() uint32   { return media.GenerationOf(r.Entry.Index) }

// layOutRecords puts records, which are in index order, on one timeline and returns them in
// its order. Only records of different generations overlap there. scanned also has the records around the range.
func layOutRecords(records, scanned []*media.IndexRecord) (layout []fileRecord) {
	// latest is the record that ends last.
	var previous, latest fileRecord
	// earlier is the records of the generations before the current one.
	var earlier []fileRecord
	for index, record := range records {
		next := fileRecord{IndexRecord: record, shift: previous.shift}
		if index > 0 {
			outage := next.Entry.CaptureTime.Sub(getEndTime(&previous.Entry))
			isContinuous := next.Entry.Index == previous.Entry.Index+1 && !previous.Entry.EndOfShow
			if next.getGeneration() != previous.getGeneration() {
				earlier = layout
			}
			if isContinuous && next.Entry.DiscontinuitySequence == previous.Entry.DiscontinuitySequence {
				outage = 0
			} else if start, isResent := findResentStart(earlier, record, scanned); isResent {
				next.shift, isContinuous, outage = start-next.Entry.Start, true, 0
			}
			switch {
			case isContinuous && outage < minOutage:
			case isContinuous && outage <= maxOutage:
				layout = appendOutage(layout, previous, outage)
				next.shift += outage
			default:
				next.shift, next.offAirSince = latest.getEnd()-next.Entry.Start, getEndTime(&latest.Entry)
			}
		}
		if index == 0 || next.getEnd() > latest.getEnd() {
			latest = next
		}
		layout, previous = append(layout, next), next
	}
	slices.SortStableFunc(layout, func(a, b fileRecord) int { return cmp.Compare(a.getStart(), b.getStart()) })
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
