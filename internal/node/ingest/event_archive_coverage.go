package ingest

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/network/transport"
)

// archiveLossDelay is the silence after which a replica's copies are replaced. It ends well before the others can restart without that replica.
const archiveLossDelay = 5 * time.Second

// archiveCoverage records which events of lost nodes this process has copied. Two nodes have confirmed each event,
// so a restarted node can omit a lost one only if a third has what those two confirmed. It is safe for concurrent use.
type archiveCoverage struct {
	mutex    sync.Mutex // guards the fields below
	silences map[string]peerSilence
	pairs    map[archivePair]bool
}

// archivePair stands for the events of channel that the nodes called lost and partner have both confirmed.
type archivePair struct{ channel, lost, partner string }

type peerSilence struct {
	since    time.Time
	duration time.Duration
}

func (s peerSilence) isLost() bool { return s.duration >= archiveLossDelay }

func newArchiveCoverage() *archiveCoverage {
	return &archiveCoverage{silences: map[string]peerSilence{}, pairs: map[archivePair]bool{}}
}

// observePeer reports whether the node called name has become lost, or has returned from that.
func (c *archiveCoverage) observePeer(name string, status transport.PeerStatus, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.silences[name]
	if delete(c.silences, name); status.Silent {
		since := cmp.Or(previous.since, now)
		c.silences[name] = peerSilence{since, now.Sub(since)}
	} else if status.Alive {
		maps.DeleteFunc(c.pairs, func(pair archivePair, _ bool) bool { return pair.lost == name })
	}
	return c.silences[name].isLost() != previous.isLost()
}

func (c *archiveCoverage) listLost() (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for name, silence := range c.silences {
		if silence.isLost() {
			names = append(names, name)
		}
	}
	return names
}

func (c *archiveCoverage) addPairs(channel string, lostNames []string, partner string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, lost := range lostNames {
		c.pairs[archivePair{channel, lost, partner}] = true
	}
}

// selectCovered returns those of names with which partner has confirmed no unexpired event of channel that this node lacks.
func (c *archiveCoverage) selectCovered(channel string, names []string, partner string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !c.pairs[archivePair{channel, name, partner}] && c.silences[name].duration <= eventRetention
	})
}

func (c *archiveCoverage) removeChannels(isRemoved func(channel string) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.pairs, func(pair archivePair, _ bool) bool { return isRemoved(pair.channel) })
}
