package transport

import (
	"cmp"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/transport/congestion"
)

const (
	// bbrRefreshInterval is half of the time after which BBR measures the round trip again.
	bbrRefreshInterval = 5 * time.Second
	// A connection that the kernel has not described is assumed to be new.
	initialWindowPackets, defaultSegmentBytes = 10, 1448
)

// socketState is what the kernel reports about the sending side of a connection.
type socketState struct {
	// packets count from the start of the connection.
	packets                     congestion.PacketCounts
	windowPackets, segmentBytes int
	unsentBytes                 int
	// isRepairing is set during the recovery from a loss.
	isRepairing bool
	// roundTrip is smoothed, and minRoundTrip is the lowest of the last minutes.
	roundTrip, minRoundTrip time.Duration
}

// hasStaleWindow reports that the path has become much longer. BBR then sizes
// the window for the old round trip, for up to 10 s.
func (s *socketState) hasStaleWindow() bool {
	return s.roundTrip > 2*s.minRoundTrip+40*time.Millisecond
}

// isBacklogged reports more unsent data than pacing explains.
func (s *socketState) isBacklogged() bool { return s.unsentBytes > 2*s.segmentBytes+32<<10 }

// kernelState is a connection's dealings with the kernel's TCP.
type kernelState struct {
	// socketState is from the last observePackets.
	socketState
	// isStalled is set if the last pong found the connection repairing a loss for longer than one retransmission takes.
	isStalled bool
	// refreshedAt is the last restart of BBR, and pacingRate the last argument of limitPacingRate.
	refreshedAt time.Duration
	pacingRate  float64
	// arrivalCount is the result of countArrivals at the last listenForPackets.
	arrivalCount uint64
}

// The methods below require the link's mutex.

// measureWindowUse returns the unacknowledged data as a share of TCP's window, which counts packets.
func (c *connection) measureWindowUse() float64 {
	packets := max(float64(c.flight.countUnacknowledged())/float64(cmp.Or(c.kernel.segmentBytes, defaultSegmentBytes)), float64(len(c.flight.writes)))
	if c.kernel.isStalled {
		return math.Inf(1)
	}
	return packets / float64(cmp.Or(c.kernel.windowPackets, initialWindowPackets))
}

// refreshBBR postpones BBR's PROBE_RTT phase, which all but stops a connection
// for 200 ms and a round trip every 10 s, to drain a queue that a connection with
// live media does not have. A restart during a repair would lose the window.
func (c *connection) refreshBBR(now time.Duration) {
	needsProbe := c.lane == laneBulk || c.lane == laneControl || c.kernel.hasStaleWindow() && c.measureWindowUse() > 0.75
	if now-max(c.kernel.refreshedAt, c.establishedAt) > bbrRefreshInterval && !c.kernel.isRepairing && !needsProbe {
		c.kernel.refreshedAt = now
		restartBBR(c.socket.TCPConn)
	}
}

// observePackets passes the kernel's counts to the controller. A busy link calls
// it in every tick, and any other for each pong. Sockets to a proxy describe only the way to the proxy.
func (l *link) observePackets(now time.Duration) {
	if l.transport.proxy.scheme == "socks5" {
		return
	}
	var total congestion.PacketCounts
	hasCounts := false
	for _, open := range l.connections {
		if !open.isWritable() {
			continue
		}
		if state, isValid := readSocketState(open.socket.TCPConn); isValid {
			total.AddInterval(open.kernel.packets, state.packets)
			open.kernel.socketState, hasCounts = state, true
			open.refreshBBR(now)
		}
	}
	if hasCounts && l.controller.ObservePackets(now, total) {
		l.applyDecision(now)
	}
	if rate := l.controller.AudioPacingRate(now); l.control != nil && rate != l.control.kernel.pacingRate {
		l.control.kernel.pacingRate = rate
		limitPacingRate(l.control.socket.TCPConn, rate)
	}
}

// getHeardAt returns the time of the last sign of the peer's process.
func (l *link) getHeardAt() time.Duration { return max(time.Duration(l.heardAt.Load()), l.packetAt) }

// listenForPackets asks the kernel about a watched peer that has been quiet. Its
// packets may be arriving behind a lost one, or waiting for a reader without CPU time.
func (l *link) listenForPackets(now time.Duration) {
	heardAt := time.Duration(l.heardAt.Load())
	if !l.detector.isWatched(now) || now-heardAt < quietThreshold {
		return
	}
	// The first count of a quiet period may include packets from before it.
	hasBaseline := l.listenedAt > heardAt && now-l.listenedAt < quietThreshold
	l.listenedAt = now
	for _, open := range l.connections {
		if count := countArrivals(open.socket.TCPConn); count > open.kernel.arrivalCount {
			if open.kernel.arrivalCount = count; hasBaseline {
				l.packetAt = now
			}
		}
	}
}
