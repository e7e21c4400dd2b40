package simulation

import "time"

// The CPU time of each kind of work. Together they approximate the measured
// costs of an edge and of a regional node at reduced payload.
const (
	datagramCost   = 5 * time.Microsecond
	messageCost    = 8 * time.Microsecond
	appendCost     = 40 * time.Microsecond
	viewerPartCost = 30 * time.Microsecond
	joinCost       = 130 * time.Microsecond
)

// processor is a node's cores as one queue, first in, first out.
type processor struct {
	scheduler *scheduler
	cores     float64
	busyUntil time.Duration
	// used is the total CPU time.
	used      time.Duration
	isStopped bool
}

// charge adds cost to the work in progress.
func (p *processor) charge(cost time.Duration) {
	p.used += cost
	p.busyUntil = max(p.busyUntil, p.scheduler.now) + time.Duration(float64(cost)/p.cores)
}

// getWait returns how long new work waits.
func (p *processor) getWait() time.Duration { return max(p.busyUntil-p.scheduler.now, 0) }

// submit runs task after the queued work, unless the node has stopped by then.
func (p *processor) submit(cost time.Duration, task func()) {
	if p.isStopped {
		return
	}
	wait := p.getWait()
	if p.charge(cost); wait < resolution {
		task()
		return
	}
	p.scheduler.schedule(p.scheduler.now+wait, func() {
		if !p.isStopped {
			task()
		}
	})
}

// repeat submits task at first and then every interval. Like a ticker, it drops
// the ticks that a late task has missed. task gets the time for which it has waited.
func (p *processor) repeat(first, interval time.Duration, task func(lag time.Duration)) {
	p.scheduler.schedule(first, func() {
		p.submit(0, func() {
			lag := max(p.scheduler.now-first, 0)
			task(lag)
			p.repeat(first+(lag/interval+1)*interval, interval, task)
		})
	})
}
