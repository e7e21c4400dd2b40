package link

import (
	"sync/atomic"
	"time"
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
	// These are monotonic times.
	outboundUntil, inboundUntil atomic.Int64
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
		l.config.LateAudio.outboundUntil.Store(int64(now + lateAudioMemory))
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

// sharesLateAudio reports late audio on any link from this node or to the peer.
func (c *connection) sharesLateAudio(now time.Duration) bool {
	return c.peerFlags&flagLateInbound != 0 || int64(now) < c.link.config.LateAudio.outboundUntil.Load()
}
