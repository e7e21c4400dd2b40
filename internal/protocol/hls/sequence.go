package hls

import (
	"time"

	"github.com/sobel-market/livedge/internal/media"
)

// A new generation cannot read the numbers of the one before it, and must exceed them.
// Each of the first generations has its own range, in the lower half of the sequence
// numbers. Every later one starts in the upper half, at a number that the clock gives.
const (
	// sequenceBits is the size of a media sequence number, because some players
	// parse it as a signed 32-bit integer.
	sequenceBits = 31
	// generationBits is the distance between the first numbers of two
	// generations, which is two years of segments.
	generationBits = 26
	// generationPeriod is the number of generations after which the numbers of earlier releases wrap.
	generationPeriod = 1 << (sequenceBits - generationBits)
	// discontinuityBits is generationBits for discontinuity sequence numbers.
	discontinuityBits = 20

	firstClockGeneration = generationPeriod / 2
	minClockNumber       = firstClockGeneration << generationBits
	// clockNumbersPerSecond exceeds the rate of segments. The numbers wrap every 11 years from clockEpoch.
	clockNumbersPerSecond = 3
	// clockEpoch is 2027-01-01, in Unix seconds.
	clockEpoch = 1_798_761_600
)

func toClockNumber(captureTime time.Time) uint64 {
	return minClockNumber + uint64(max(captureTime.Unix()-clockEpoch, 0))*clockNumbersPerSecond%minClockNumber
}

// FindNumberingTime returns the captureTime for SelectFirstNumbers of an entry that is cut at now. A backlog makes one or two
// segments a second, so the numbers at its end neither pass the clock's nor precede those that the previous generation gave it.
func FindNumberingTime(captureTime, now time.Time) time.Time {
	return captureTime.Add(max(now.Sub(captureTime), 0) / clockNumbersPerSecond)
}

// SelectFirstNumbers returns the Segment and DiscontinuitySequence of an entry
// at index and captureTime that follows no known entry of its generation.
func SelectFirstNumbers(index uint64, captureTime time.Time) (segment, discontinuitySequence uint64) {
	generation := media.GenerationOf(index)
	if generation < firstClockGeneration {
		// No earlier segment of the generation has a number as large as its first unused index.
		return index, 0
	}
	number := toClockNumber(captureTime)
	return media.FirstIndex(generation) + number, number
}

// ToSequenceNumber returns the media sequence number of an IndexEntry.Segment.
// It increases across generations. A sequence number maps to itself.
func ToSequenceNumber(segment uint64) uint64 {
	generation := media.GenerationOf(segment)
	number := segment - media.FirstIndex(generation)
	if number < minClockNumber {
		number += uint64(generation) << generationBits
	}
	return number % (1 << sequenceBits)
}

// toDiscontinuitySequence returns the discontinuity sequence number of entry. It
// increases across generations, because each has a timeline that starts at 0.
func toDiscontinuitySequence(entry *media.IndexEntry) uint64 {
	if entry.DiscontinuitySequence >= minClockNumber {
		return entry.DiscontinuitySequence
	}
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

// StartsNextGeneration reports whether sequenceNumber is among the first of a generation that begins after entry.
func StartsNextGeneration(sequenceNumber uint64, entry *media.IndexEntry) bool {
	const maxSegmentCount = 1000
	first, _ := SelectFirstNumbers(media.FirstIndex(media.GenerationOf(entry.Segment)+1), entry.CaptureTime)
	distance := CountSegmentsAfter(sequenceNumber, first)
	return 0 <= distance && distance < maxSegmentCount
}
