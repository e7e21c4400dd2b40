package emulator

import (
	"math/rand/v2"
	"time"
)

// flow is the packets of one direction between two nodes.
type flow struct {
	route
	path *path
	// lastArrival keeps jitter from reordering packets.
	lastArrival time.Duration
}

// transmit returns the arrival time of an IP packet of size bytes that is sent
// at now, or false if the packet is dropped.
func (f *flow) transmit(now time.Duration, size int) (arrival time.Duration, isDelivered bool) {
	if f.path == nil || !f.path.isCurrent() {
		f.path = f.findPath()
	}
	if f.path.blocked || !f.path.admitPacket(now, size) {
		return 0, false
	}
	departure, _ := f.path.depart(now, size)
	f.counter.Add(int64(size))
	if f.path.loss > 0 && rand.Float64() < f.path.loss {
		return 0, false
	}
	f.lastArrival = max(f.lastArrival+1, f.path.alignArrival(departure+f.path.drawDelay()))
	return f.lastArrival, true
}
