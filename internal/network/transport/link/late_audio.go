package link

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// A link's audio is late once more than lateAudioBacklog of it has waited at the sender for lateAudioTime.
// The other links are told so for lateAudioMemory, which spans several reports.
const lateAudioBacklog, lateAudioTime, lateAudioMemory = 100 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond

// LateAudio records that audio waits for room on a link from or to one node. All links of the node share it.
// The zero value is ready for concurrent use.
//
// A full queue that counts bytes drops bursts and large packets, and passes the small packets of a link that probes. That link
// measures a flat delay without loss, as on a longer path, and would take the room of the audio. Only other links can tell it.
type LateAudio struct {
	// inboundUntil, outboundUntil and otherOutboundUntil are monotonic times.
	inboundUntil atomic.Int64

	mutex sync.Mutex // guards the fields below
	// destination is that of the latest outbound late audio, which is remembered until outboundUntil.
	// otherOutboundUntil is the latest such time of any other destination.
	destination                       Destination
	outboundUntil, otherOutboundUntil time.Duration
}

// Destination groups the links of a node that can share a bottleneck at their remote end.
type Destination struct{ region, site string }

// FindDestination returns the site of peer if it is in the region of self, and otherwise its region.
func FindDestination(self, peer cluster.Node) Destination {
	if peer.Region != self.Region {
		return Destination{region: peer.Region}
	}
	return Destination{site: peer.Site}
}

func (a *LateAudio) recordOutbound(now time.Duration, destination Destination) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if destination != a.destination {
		a.destination, a.otherOutboundUntil = destination, a.outboundUntil
	}
	a.outboundUntil = now + lateAudioMemory
}

// affectsDestination reports late audio towards destination, or towards two destinations, which indicates a bottleneck at this node.
func (a *LateAudio) affectsDestination(now time.Duration, destination Destination) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return now < a.otherOutboundUntil || destination == a.destination && now < a.outboundUntil
}

// The flags of a report that concern late audio.
const (
	// flagLateOnLink describes the link that carries the report, and flagLateInbound any link towards the report's writer.
	flagLateOnLink = 1 << (iota + 4)
	flagLateInbound
)

// trackLateAudio takes the bytes that wait in the lane of audio.
func (l *Link) trackLateAudio(now time.Duration, backlogBytes int) {
	c := l.connection
	if float64(backlogBytes) <= lateAudioBacklog.Seconds()*l.demand.measureEssentialRate() || l.detector.isSilent {
		c.audioTimelyAt = now
	}
	if c.hasLateAudio() {
		l.config.LateAudio.recordOutbound(now, l.config.Destination)
	}
}

func (c *connection) hasLateAudio() bool { return c.link.tickedAt-c.audioTimelyAt > lateAudioTime }

func (c *connection) findLateAudioFlags(now time.Duration) (flags uint64) {
	if c.hasLateAudio() {
		flags |= flagLateOnLink
	}
	if int64(now) < c.link.config.LateAudio.inboundUntil.Load() {
		flags |= flagLateInbound
	}
	return flags
}

// sharesLateAudio reports late audio on a link that probably shares a bottleneck with this one.
func (c *connection) sharesLateAudio(now time.Duration) bool {
	return c.peerFlags&flagLateInbound != 0 || c.link.config.LateAudio.affectsDestination(now, c.link.config.Destination)
}
