package link

import (
	"time"

	"github.com/sobel-market/livedge/internal/system/starvation"
)

// A report whose cutoff is above noCutoffBucket has a starvation.Level in the excess, and the report that
// follows it in the datagram has the other fields. A node of release 5237dcef keeps only the second.

// reportedState is what a peer has last said about itself.
type reportedState struct {
	peerLag    time.Duration
	peerCutoff int
	// nextStarvation becomes peerStarvation with the rest of its report.
	peerStarvation, nextStarvation starvation.Level
}

// SetStarvation sets this node's verdict on itself, which the peer is told.
func (l *Link) SetStarvation(level starvation.Level) { l.starvation = level }

func (l *Link) appendReport(buffer []byte) []byte {
	if l.starvation != starvation.None {
		buffer = appendFields(buffer, frameReport, 0, noCutoffBucket+uint64(l.starvation))
	}
	return appendFields(buffer, frameReport, uint64(l.lag/time.Millisecond), uint64(l.demand.cutoff))
}

func (s *reportedState) applyReport(lagMilliseconds, cutoff uint64) {
	if cutoff > noCutoffBucket {
		s.nextStarvation = starvation.Level(min(cutoff-noCutoffBucket, uint64(starvation.Starved)))
		return
	}
	*s = reportedState{peerLag: time.Duration(lagMilliseconds) * time.Millisecond, peerCutoff: int(cutoff), peerStarvation: s.nextStarvation}
}
