package replication

import "time"

const (
	// clampedRunLength is the number of entries, about 2 s, with the same Record.Time that shows a clock behind that time.
	clampedRunLength = 10
	// maxClockSkew is how far another origin's readings of cluster time may be ahead of this node's.
	maxClockSkew = time.Second
)

// IndexSpan is the indexes from First to before Next.
type IndexSpan struct {
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
}

// ObserveTime takes a reading of the clock that gives Record.Time.
func (m *Machine) ObserveTime(unixMilliseconds int64) {
	if m.maxClockReading = max(m.maxClockReading, unixMilliseconds); m.clockOffset == 0 {
		m.clockOffset = unixMilliseconds - m.now.Milliseconds()
	}
	// A record from a time that this process has never read shows that its first reading may have been behind.
	if m.maxRecordTime > m.maxClockReading+maxClockSkew.Milliseconds() {
		m.clockOffset = max(m.clockOffset, m.maxRecordTime-m.now.Milliseconds())
	}
}

func (m *Machine) observeRecordTime(unixMilliseconds int64) {
	m.maxRecordTime = max(m.maxRecordTime, unixMilliseconds)
}

// selectEntryTime returns the Record.Time of an entry that follows one of lastTime. A clock that falls behind
// must not make parts expire early, so the time decreases only as far as this process saw the clock move ahead of the monotonic one.
func (m *Machine) selectEntryTime(reading, lastTime int64) int64 {
	m.observeRecordTime(lastTime)
	m.ObserveTime(reading)
	return max(reading, min(lastTime, m.clockOffset+m.now.Milliseconds()))
}

// FindClockSteps returns the spans, from the index first on, in which entries were created after
// the clock had stepped back. Their capture times may be earlier than those of the entries before them.
func (m *Machine) FindClockSteps(id StreamID, first uint64) (spans []IndexSpan) {
	s := m.streams[id]
	if s == nil {
		return nil
	}
	// run has the latest entries with the same time, runTime.
	var run IndexSpan
	var runTime int64
	position, _ := s.log.searchBlock(first)
	for _, held := range s.log.blocks[position:] {
		for offset, created := range held.times[:] {
			if created == 0 {
				continue
			}
			index := held.number*blockSize + uint64(offset)
			if created < runTime {
				spans = extendSpans(spans, run.Next, index+LiveWindow)
			}
			if run.Next = index + 1; created != runTime {
				run.First, runTime = index, created
			} else if run.Next-run.First >= clampedRunLength {
				spans = extendSpans(spans, run.First, index+LiveWindow)
			}
		}
	}
	return spans
}

// extendSpans adds a span that starts and ends no earlier than the last of spans.
func extendSpans(spans []IndexSpan, first, next uint64) []IndexSpan {
	if last := len(spans) - 1; last >= 0 && first <= spans[last].Next {
		spans[last].Next = next
		return spans
	}
	return append(spans, IndexSpan{first, next})
}
