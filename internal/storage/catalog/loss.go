package catalog

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/storage/recording"
	"github.com/sobel-market/livedge/internal/storage/recording/legacy"
)

// A segment detects a loss between two of its own frames by their numbers. Only the timeline detects one that crosses a boundary.

// NamedRange is frames of one track and session that entries name. Between two ranges, frames are lost.
// A range also includes the losses within a closed segment, so a session usually has one for each track.
type NamedRange struct {
	Session uint64      `json:"session"`
	Track   media.Track `json:"track"`
	// The frame numbers are from First to before Next.
	First         uint64        `json:"first"`
	Next          uint64        `json:"next"`
	FirstPosition time.Duration `json:"first_position"`
	LastPosition  time.Duration `json:"last_position"`
	// HasLegacyFrames is true if an origin of release 5237dcef has named some of the frames. It did not number late ones.
	HasLegacyFrames bool `json:"legacy,omitempty"`
}

// Loss classifies the time between two ranges.
type Loss uint8

const (
	// NoLoss also stands for a loss of over media.BacklogReach, before which no segment is revised.
	NoLoss Loss = iota
	// ShortLoss lasts less than MinSegmentDuration.
	ShortLoss
	// LongLoss can cover whole segments, for which it is a time without media.
	LongLoss
)

// BoundaryLosses has the losses of a track before its first frame in a segment, and after its last one.
type BoundaryLosses struct{ Start, End Loss }

func compareRanges(a, b NamedRange) int {
	return cmp.Or(cmp.Compare(a.Session, b.Session), cmp.Compare(a.Track, b.Track), cmp.Compare(a.First, b.First))
}

func (r NamedRange) hasSameTrack(other NamedRange) bool {
	return r.Session == other.Session && r.Track == other.Track
}

func classifyLoss(earlier, later NamedRange) Loss {
	switch duration := later.FirstPosition - earlier.LastPosition; {
	case !earlier.hasSameTrack(later), earlier.Next >= later.First, earlier.HasLegacyFrames, later.HasLegacyFrames, duration > media.BacklogReach:
		return NoLoss
	case duration < MinSegmentDuration:
		return ShortLoss
	}
	return LongLoss
}

// addNamedRange takes run, from the position first to last. It revises the segments whose BoundaryLosses change.
func (t *Timeline) addNamedRange(run *recording.Run, first, last time.Duration) {
	added := NamedRange{run.Session, run.Track, run.First, run.First + uint64(run.Count), first, last, legacy.IsLegacy(run.Record)}
	// added replaces the ranges from start to before end, which it overlaps or adjoins.
	start, _ := slices.BinarySearchFunc(t.NamedRanges, added, compareRanges)
	if start > 0 && t.NamedRanges[start-1].hasSameTrack(added) && t.NamedRanges[start-1].Next >= added.First {
		start--
	}
	end := start
	for ; end < len(t.NamedRanges) && t.NamedRanges[end].hasSameTrack(added) && t.NamedRanges[end].First <= added.Next; end++ {
		added = joinRanges(added, t.NamedRanges[end])
	}
	var buffer [4]NamedRange
	former := append(buffer[:0], t.NamedRanges[max(start-1, 0):min(end+1, len(t.NamedRanges))]...)
	t.NamedRanges = slices.Replace(t.NamedRanges, start, end, added)
	current := t.NamedRanges[max(start-1, 0):min(start+2, len(t.NamedRanges))]
	for _, named := range former {
		if !named.hasSameTrack(added) {
			continue
		}
		for _, index := range [...]int{t.findSegment(named.FirstPosition), t.findSegment(named.LastPosition)} {
			if t.findBoundaryLosses(former, index) != t.findBoundaryLosses(current, index) {
				t.Segments[index].Revision++
			}
		}
	}
}

func joinRanges(a, b NamedRange) NamedRange {
	return NamedRange{
		a.Session, a.Track, min(a.First, b.First), max(a.Next, b.Next),
		min(a.FirstPosition, b.FirstPosition), max(a.LastPosition, b.LastPosition), a.HasLegacyFrames || b.HasLegacyFrames,
	}
}

// compactNamedRanges joins the ranges whose loss is within one closed segment, or precedes the first.
func (t *Timeline) compactNamedRanges() {
	countStarts := func(position time.Duration) int {
		return sort.Search(len(t.Segments), func(index int) bool { return t.Segments[index].Start > position })
	}
	compacted := t.NamedRanges[:0]
	for _, named := range t.NamedRanges {
		if last := len(compacted) - 1; last >= 0 && compacted[last].hasSameTrack(named) && named.FirstPosition < t.getOpenSegment().Start &&
			countStarts(compacted[last].LastPosition) >= countStarts(named.FirstPosition) {
			compacted[last] = joinRanges(compacted[last], named)
		} else {
			compacted = append(compacted, named)
		}
	}
	t.NamedRanges = compacted
}

// findBoundaryLosses returns those of the segment at index for each track. ranges is consecutive elements of t.NamedRanges.
func (t *Timeline) findBoundaryLosses(ranges []NamedRange, index int) (losses [media.TrackCount]BoundaryLosses) {
	start, end := t.Segments[index].Start, t.getSegmentEnd(index)
	for position := 1; position < len(ranges); position++ {
		earlier, later := ranges[position-1], ranges[position]
		if track := &losses[later.Track]; earlier.LastPosition < start && start <= later.FirstPosition && later.FirstPosition < end {
			track.Start = max(track.Start, classifyLoss(earlier, later))
		} else if start <= earlier.LastPosition && earlier.LastPosition < end && end <= later.FirstPosition {
			track.End = max(track.End, classifyLoss(earlier, later))
		}
	}
	return losses
}
