package edge

import (
	"sync/atomic"
	"time"
)

const (
	// An event loop lags if it cannot serve its waiting viewers within the duration of a part.
	minLaggingPass = 200 * time.Millisecond
	// saturatedCPUShare is of the processors that the process may use.
	saturatedCPUShare = 0.85
)

// saturation detects a node that is at its limit, whatever capacity it states.
// Both conditions are necessary: a busy loop serves each viewer more cheaply, so
// full CPU use is not the limit, and a loop also lags when other programs take
// the processor for a moment.
type saturation struct {
	// laggingTime sums the lagging passes since the last update.
	laggingTime atomic.Int64
	isSaturated atomic.Bool
}

func (s *saturation) observePass(duration time.Duration) {
	if duration >= minLaggingPass {
		s.laggingTime.Add(int64(duration))
	}
}

// update judges the last interval, in which the process used cpuTime of processorCount processors.
func (s *saturation) update(interval, cpuTime time.Duration, processorCount int) {
	isLagging := time.Duration(s.laggingTime.Swap(0)) >= interval/2
	s.isSaturated.Store(isLagging && cpuTime.Seconds() >= saturatedCPUShare*float64(processorCount)*interval.Seconds())
}
