package httpserver

import (
	"math/rand/v2"
	"time"
)

// A broadcast wakes a thread for each loop that has a waiter, and each of them
// reads the new content into its own cache. Connections that wait for one Signal
// therefore move to one loop, in groups. journal/edge-loop-groups.md has the gain.
const (
	// groupSize is the number of connections that follow each other to one loop.
	groupSize = 32
	// maxLoopImbalance is how many connections a loop may have beyond the
	// least loaded one, and still receive the rest of a group.
	maxLoopImbalance = 2 * groupSize
	// A connection looks for its group again after one to two times regroupInterval.
	regroupInterval = 10 * time.Second
)

// planMove sets c.destination if the other waiters of signal gather on another
// loop, or if its own is overfilled. list has those of c's loop.
func (c *connection) planMove(signal *Signal, list *waitList) {
	source := c.loop
	if source.now.Before(c.regroupTime) {
		return
	}
	if c.regroupTime = source.now.Add(regroupInterval + rand.N(regroupInterval)); list.wokenCount >= groupSize/2 && !source.server.isOverfilled(source) {
		return
	}
	if destination := source.server.selectGroupLoop(signal); destination != source {
		c.destination = destination
	}
}

// isOverfilled reports whether candidate has far more connections than another loop, such as one that has just come into use.
func (s *server) isOverfilled(candidate *loop) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return candidate.connectionCount.Load() > s.findLeastLoadedLoop().connectionCount.Load()+2*maxLoopImbalance
}

// selectGroupLoop adds a connection to the newest group of signal, or starts one on the least loaded loop.
func (s *server) selectGroupLoop(signal *Signal) *loop {
	s.mutex.Lock()
	leastLoaded := s.findLeastLoadedLoop()
	s.mutex.Unlock()
	signal.mutex.Lock()
	defer signal.mutex.Unlock()
	selected, hasGroup := signal.groupOwner.(*loop)
	if !hasGroup || selected.server != s || signal.groupMemberCount == groupSize ||
		selected.connectionCount.Load() > leastLoaded.connectionCount.Load()+maxLoopImbalance {
		selected, signal.groupOwner, signal.groupMemberCount = leastLoaded, leastLoaded, 0
	}
	signal.groupMemberCount++
	return selected
}

// moveToDestination hands c, which must not be queued, to its destination. That
// loop polls every waiting stream, so none misses a broadcast in between.
func (c *connection) moveToDestination() {
	source, destination := c.loop, c.destination
	c.destination = nil
	for stream := range c.protocol.listStreams {
		if stream.waitList != nil {
			stream.waitList.remove(stream)
			stream.needsPoll = true
		}
	}
	source.removeConnection(c)
	if !destination.postConnection(c) {
		c.release()
	}
}
