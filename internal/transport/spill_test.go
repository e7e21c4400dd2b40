package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/transport/clock"
)

// newUnconnectedLink returns a link whose connections have no sockets and no writers.
func newUnconnectedLink(videoCount int) *link {
	l := newLink(&Transport{clock: clock.New()}, "peer")
	l.control = &connection{lane: laneControl, ready: &l.ready[laneControl]}
	l.connections = append(l.connections, l.control)
	for range videoCount {
		l.connections = append(l.connections, &connection{lane: laneVideo, dialed: true, ready: sync.NewCond(&l.mutex)})
	}
	return l
}

func TestVideoGoesToTheConnectionWithMostRoomInItsWindow(t *testing.T) {
	l := newUnconnectedLink(2)
	fresh, warm := l.connections[1], l.connections[2]
	fresh.flight.addWrite(20_000, 0)
	warm.flight.addWrite(500_000, 0)
	warm.kernel.windowPackets = 1000
	require.Same(t, warm, l.selectVideoWriter())
	warm.kernel.isStalled = true
	require.Same(t, fresh, l.selectVideoWriter())
}

func TestAudioSpillsOnlyFromAFullWindowOnALongerPath(t *testing.T) {
	l := newUnconnectedLink(1)
	l.control.kernel.socketState = socketState{windowPackets: 10, roundTrip: 20 * time.Millisecond, minRoundTrip: 20 * time.Millisecond}
	l.control.flight.addWrite(100_000, 0)
	l.enqueue(item{class: Audio})
	require.True(t, l.spilled.isEmpty())

	l.control.kernel.roundTrip = 400 * time.Millisecond
	l.enqueue(item{class: Audio})
	l.enqueue(item{class: Control})
	require.Len(t, l.spilled.items, 1)
	l.recallSpilledAudio()
	require.Len(t, l.queues[laneControl].items, 3)
}

func TestAudioBehindALateRetransmissionIsRepeatedOnce(t *testing.T) {
	l := newUnconnectedLink(1)
	l.control.flight.addWrite(200, 0)
	l.control.flight.audio = []flightAudio{{100, item{class: Audio, deadline: 1}}, {200, item{class: Audio, deadline: 2}}}
	l.control.flight.acknowledge(100, 0)
	l.resendStalledAudio(l.control, time.Second, time.Second)
	require.True(t, l.spilled.isEmpty(), "without a loss, the peer is merely slow")

	l.control.kernel.isRepairing = true
	for range 2 {
		l.resendStalledAudio(l.control, time.Second, time.Second)
		require.Equal(t, []item{{class: Audio, deadline: 2}}, l.spilled.items)
	}
}

func TestPingLeavesWhileTheControlWriterIsBlocked(t *testing.T) {
	l := newUnconnectedLink(0)
	pingConnection := &connection{lane: lanePing}
	l.connections = append(l.connections, pingConnection)
	for range 2 * maxUrgentFrames {
		pingConnection.duplicates = nil
		l.sendPing()
		require.NotEmpty(t, pingConnection.duplicates)
	}
}
