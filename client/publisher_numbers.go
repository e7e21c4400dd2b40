package client

import "slices"

// maxSkipCount is the number of latest skips that a frameNumbering keeps. An audio clock that is
// 10% fast has fewer in maxBacklogAge, and no older frame is acknowledged.
const maxSkipCount = 1 << 15

// frameNumbering converts one track's frame numbers on the wire to the caller's. They differ by the
// surplus audio frames, which are not sent and take no number on the wire, where a gap means a loss.
type frameNumbering struct {
	writtenCount uint64
	// skips are in ascending order. skippedCount is the total, and forgottenCount that before skips[0].
	skips                        []frameSkip
	skippedCount, forgottenCount uint64
}

// frameSkip states that skippedCount frames in total are skipped before the wire's frame number.
type frameSkip struct{ number, skippedCount uint64 }

// skipFrame records a surplus frame before the wire's frame number, and returns its outcome.
func (n *frameNumbering) skipFrame(track Track, number uint64) Acknowledgement {
	discarded := Acknowledgement{Track: track, FirstFrame: number + n.skippedCount, FrameCount: 1}
	if last := len(n.skips) - 1; last >= 0 && n.skips[last].number == number {
		n.skips = n.skips[:last]
	} else if len(n.skips) == maxSkipCount {
		n.forgottenCount, n.skips = n.skips[0].skippedCount, n.skips[1:]
	}
	n.skippedCount++
	n.skips = append(n.skips, frameSkip{number, n.skippedCount})
	return discarded
}

// appendConverted appends the runs of the caller's frames that acknowledgement covers to reports.
func (n *frameNumbering) appendConverted(reports []Acknowledgement, acknowledgement Acknowledgement) []Acknowledgement {
	first, end := acknowledgement.FirstFrame, acknowledgement.FirstFrame+uint64(acknowledgement.FrameCount)
	index, _ := slices.BinarySearchFunc(n.skips, first, func(skip frameSkip, number uint64) int {
		if skip.number <= number {
			return -1
		}
		return 1
	})
	for ; first < end; index++ {
		skippedCount, runEnd := n.forgottenCount, end
		if index > 0 {
			skippedCount = n.skips[index-1].skippedCount
		}
		if index < len(n.skips) {
			runEnd = min(end, n.skips[index].number)
		}
		acknowledgement.FirstFrame, acknowledgement.FrameCount = first+skippedCount, int(runEnd-first)
		reports, first = append(reports, acknowledgement), runEnd
	}
	return reports
}

// convertNumbers returns acknowledgements, which have the wire's numbers, with the caller's.
func (p *Publisher) convertNumbers(acknowledgements []Acknowledgement) (reports []Acknowledgement) {
	for _, acknowledgement := range acknowledgements {
		reports = p.intake.numbers[acknowledgement.Track].appendConverted(reports, acknowledgement)
	}
	return reports
}
