package replication

// clampedRunLength is the number of entries, about 2 s, with the same Record.Time that shows a clock behind that time.
const clampedRunLength = 10

// IndexSpan is the indexes from First to before Next.
type IndexSpan struct {
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`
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
