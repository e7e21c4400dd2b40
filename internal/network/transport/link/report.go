package link

import (
	"time"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

// A report whose cutoff is above noCutoffBucket has flags in the excess, and the report that follows it in the datagram has the
// other fields. A node of release 5237dcef keeps only the second. The flags of starvationMask are a starvation.Level.
const starvationMask = 15

// reportedState is what a peer has last said about itself.
type reportedState struct {
	peerLag    time.Duration
	peerCutoff int
	// nextFlags become peerFlags with the rest of their report.
	peerFlags, nextFlags uint64
}

func (s *reportedState) getPeerStarvation() starvation.Level {
	return min(starvation.Level(s.peerFlags&starvationMask), starvation.Starved)
}

// SetStarvation sets this node's verdict on itself, which the peer is told.
func (l *Link) SetStarvation(level starvation.Level) { l.starvation = level }

func (l *Link) appendReport(buffer []byte, flags uint64) []byte {
	if flags |= uint64(l.starvation); flags != 0 {
		buffer = appendFields(buffer, frameReport, 0, noCutoffBucket+flags)
	}
	return appendFields(buffer, frameReport, uint64(l.lag/time.Millisecond), uint64(l.demand.cutoff))
}

func (c *connection) applyReport(now time.Duration, lagMilliseconds, cutoff uint64) {
	if cutoff > noCutoffBucket {
		c.nextFlags = cutoff - noCutoffBucket
		return
	}
	c.reportedState = reportedState{peerLag: time.Duration(lagMilliseconds) * time.Millisecond, peerCutoff: int(cutoff), peerFlags: c.nextFlags}
	if c.peerFlags&flagLateOnLink != 0 {
		c.link.config.LateAudio.inboundUntil.Store(int64(now + lateAudioMemory))
	}
}
