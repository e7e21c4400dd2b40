package transport

import (
	"sync"
	"time"
)

// narrowMemory is how long one ping with pingLacksRoom counts.
const narrowMemory = time.Second

// narrowPeers knows the last two peers whose links to this node have had no room
// for their video. The bottleneck may be at this end, where only this node sees all links.
type narrowPeers struct {
	mutex sync.Mutex // guards latest
	// latest has two different peers, the more recent first.
	latest [2]struct {
		name  string
		until time.Duration
	}
}

func (n *narrowPeers) add(name string, now time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.latest[0].name != name {
		n.latest[1] = n.latest[0]
	}
	n.latest[0].name, n.latest[0].until = name, now+narrowMemory
}

func (n *narrowPeers) hasOtherThan(name string, now time.Duration) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.latest[0].name == name {
		return now < n.latest[1].until
	}
	return now < n.latest[0].until
}
