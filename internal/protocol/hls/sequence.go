package hls

import "github.com/sobel-market/livedge/internal/media"

const (
	// sequenceBits is the size of a media sequence number, because some players
	// parse it as a signed 32-bit integer.
	sequenceBits = 31
	// generationBits is the distance between the first numbers of two
	// generations, which is two years of segments.
	generationBits = 26
	// generationPeriod is the number of generations after which sequence numbers wrap.
	generationPeriod = 1 << (sequenceBits - generationBits)
	// discontinuityBits is generationBits for discontinuity sequence numbers. It is
	// smaller, because players use them as array indexes.
	discontinuityBits = 20
)

// ToSequenceNumber returns the media sequence number of an IndexEntry.Segment.
// It increases across generations, and wraps to 0 at every 32nd. A sequence
// number maps to itself.
func ToSequenceNumber(segment uint64) uint64 {
	generation := media.GenerationOf(segment)
	return (uint64(generation)<<generationBits + segment - media.FirstIndex(generation)) % (1 << sequenceBits)
}

// SelectFirstGeneration returns the generation, from minGeneration on, in which a channel starts.
// It leaves the channel at least half of the generations between two wraps of ToSequenceNumber.
func SelectFirstGeneration(minGeneration uint32) uint32 {
	if remaining := generationPeriod - minGeneration%generationPeriod; remaining <= generationPeriod/2 {
		return minGeneration + remaining
	}
	return minGeneration
}

// toDiscontinuitySequence returns the discontinuity sequence number of entry. It
// increases across generations, because each has a timeline that starts at 0.
func toDiscontinuitySequence(entry *media.IndexEntry) uint64 {
	return uint64(media.GenerationOf(entry.Index)%generationPeriod)<<discontinuityBits + entry.DiscontinuitySequence
}

// CountSegmentsAfter returns how far sequenceNumber is after segment, an
// IndexEntry.Segment. The result is negative if it is before.
func CountSegmentsAfter(sequenceNumber, segment uint64) int64 {
	// Numbers that are at most two generations apart across the wrap count as near.
	const period, minWrappedDistance = 1 << sequenceBits, 1<<sequenceBits - 2<<generationBits
	switch distance := int64(sequenceNumber) - int64(ToSequenceNumber(segment)); {
	case distance > minWrappedDistance:
		return distance - period
	case distance < -minWrappedDistance:
		return distance + period
	default:
		return distance
	}
}

// StartsNextGeneration reports whether sequenceNumber is among the first of the generation after that of segment.
func StartsNextGeneration(sequenceNumber, segment uint64) bool {
	const maxSegmentCount = 1000
	distance := CountSegmentsAfter(sequenceNumber, media.FirstIndex(media.GenerationOf(segment)+1))
	return 0 <= distance && distance < maxSegmentCount
}
