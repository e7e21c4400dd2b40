package simulation

import "time"

// The CPU time of each kind of work. Together they approximate the measured
// costs of an edge and of a regional node at reduced payload.
const (
	datagramCost = 5 * time.Microsecond
	messageCost  = 8 * time.Microsecond
	// appendCost is that of receiving and cutting one part, and ingestCost that of each KiB in it.
	appendCost = 40 * time.Microsecond
	ingestCost = 3 * time.Microsecond
	// diskCost is that of hashing and writing, or of reading, one KiB.
	diskCost       = 2 * time.Microsecond
	viewerPartCost = 30 * time.Microsecond
	joinCost       = 130 * time.Microsecond
)

// processor is a node's cores as one queue, first in, first out.
type processor struct {
	scheduler *scheduler
	cores     float64
	// busyUntil is when the work in progress ends.
	busyUntil time.Duration
	queue     []queuedTask
	// used is the total CPU time.
	used      time.Duration
	isStopped bool
}

type queuedTask struct {
	cost time.Duration
	run  func()
}

// scaleCost returns the CPU time for byteCount bytes at costPerKiB.
func scaleCost(costPerKiB time.Duration, byteCount int) time.Duration {
	return costPerKiB * time.Duration(byteCount) / 1024
}

// charge adds cost to the work in progress.
func (p *processor) charge(cost time.Duration) {
	p.used += cost
	p.busyUntil = max(p.busyUntil, p.scheduler.now) + time.Duration(float64(cost)/p.cores)
}

// pause delays all work until end.
func (p *processor) pause(end time.Duration) { p.busyUntil = max(p.busyUntil, end) }

func (p *processor) isReady() bool { return p.busyUntil < p.scheduler.now+resolution }

// submit runs task after the queued work, unless the node has stopped by then.
func (p *processor) submit(cost time.Duration, task func()) {
	switch {
	case p.isStopped:
	case len(p.queue) == 0 && p.isReady():
		p.charge(cost)
		task()
	default:
		if p.queue = append(p.queue, queuedTask{cost, task}); len(p.queue) == 1 {
			p.scheduleQueue()
		}
	}
}

func (p *processor) scheduleQueue() {
	p.scheduler.schedule(p.busyUntil.Truncate(resolution), func() {
		// A task stays in the queue while it runs, so that its own submissions schedule nothing.
		for ; len(p.queue) > 0 && p.isReady() && !p.isStopped; p.queue = p.queue[1:] {
			p.charge(p.queue[0].cost)
			p.queue[0].run()
		}
		if len(p.queue) > 0 && !p.isStopped {
			p.scheduleQueue()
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
