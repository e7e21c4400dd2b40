package emulator

import (
	"math/rand/v2"
	"time"
)

// Flow is the packets of one direction between two nodes.
type Flow struct {
	route
	random *rand.Rand
	path   *path
	// lastArrival keeps jitter from reordering packets.
	lastArrival time.Duration
}

func newFlow(direction route) *Flow {
	return &Flow{route: direction, random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

func (f *Flow) getPath() *path {
	if f.path == nil || !f.path.isCurrent() {
		f.path = f.findPath()
	}
	return f.path
}

// GetDelay returns the present propagation delay, or false during a partition.
func (f *Flow) GetDelay() (delay time.Duration, isOpen bool) {
	current := f.getPath()
	return current.delay, !current.blocked
}

// Transmit returns the arrival time of an IP packet of size bytes that is sent
// at now, or false if the packet is dropped.
func (f *Flow) Transmit(now time.Duration, size int) (arrival time.Duration, isDelivered bool) {
	current := f.getPath()
	if current.blocked || !current.admitPacket(now, size) {
		return 0, false
	}
	departure, _ := current.depart(now, size)
	f.counter.Add(int64(size))
	if current.loss > 0 && f.random.Float64() < current.loss {
		return 0, false
	}
	f.lastArrival = max(f.lastArrival+1, current.alignArrival(departure+current.drawDelay(f.random.Float64())))
	return f.lastArrival, true
}
