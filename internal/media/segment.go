package media

import "time"

const (
	// MinPartDuration is 85% of the part target. Only a segment's last part may be
	// shorter (draft-pantos-hls-rfc8216bis, 4.4.4.9).
	MinPartDuration = 182 * time.Millisecond
	// fullSegmentDuration and one more part round to the target duration of 1 s.
	fullSegmentDuration = 950 * time.Millisecond
)

// EndsSegment reports whether no entry can follow e in its segment, which
// starts at segmentStart. A playlist then completes the segment at once. A
// keyframe or a discontinuity in the next entry may also end a segment.
func (e *IndexEntry) EndsSegment(segmentStart time.Duration) bool {
	return e.EndOfShow || e.Duration < MinPartDuration || e.End()-segmentStart >= fullSegmentDuration
}
