package congestion

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	tick = 50 * time.Millisecond
	// tickPackets is what the link sends in a tick, and roundTripTicks how long an acknowledgement takes.
	tickPackets    = 200
	roundTripTicks = 2
)

// packetScript feeds a controller the kernel's counts for a link with full video.
type packetScript struct {
	Controller
	now         time.Duration
	outstanding int64
}

func newPacketScript() *packetScript {
	s := &packetScript{outstanding: roundTripTicks * tickPackets}
	for range 80 {
		s.observe(tickPackets, 0)
		written := int64(s.now / tick * tickPackets * segmentBytes)
		s.Update(s.now, Feedback{SentAt: s.now, ReceivedAt: s.now, RoundTrip: roundTripTicks * tick, AudioBytes: written / 40, VideoBytes: written}, false)
	}
	return s
}

// observe runs one tick, in which the link sends unless it is paused.
func (s *packetScript) observe(delivered, lost int64) {
	var sent int64
	if !s.IsPaused() {
		sent = tickPackets
	}
	s.now, s.outstanding = s.now+tick, s.outstanding+sent-delivered
	s.ObservePackets(s.now, PacketCounts{Delivered: delivered, DeliveredBytes: delivered * segmentBytes, Lost: lost, Sent: sent, Outstanding: s.outstanding})
}

func TestCollapseSetsTheRateFromWhatIsDelivered(t *testing.T) {
	s := newPacketScript()
	for range 8 {
		if !s.Congested() {
			s.observe(tickPackets/5, tickPackets/2)
		}
	}
	deliveredRate := tickPackets / 5 * segmentBytes / tick.Seconds()
	require.InDelta(t, utilization*deliveredRate-s.measureAudioRate(), s.Rate(), 1)
	require.True(t, s.ShouldDiscard(s.now, 1))
	require.LessOrEqual(t, s.AudioPacingRate(s.now+overflowMemory), 5*deliveredRate)
	require.Equal(t, math.Inf(1), s.AudioPacingRate(s.now+2*overflowMemory))
}

func TestLastingHeavyLossIsCongestion(t *testing.T) {
	s := newPacketScript()
	for range 12 {
		s.outstanding = roundTripTicks * tickPackets
		s.observe(tickPackets*2/3, tickPackets/3)
	}
	require.True(t, s.Congested())
}

func TestPausedMachineOnlyPausesVideo(t *testing.T) {
	s := newPacketScript()
	for index := range 16 {
		// The retransmission timeout marks everything as lost.
		s.observe(0, map[int]int64{5: s.outstanding}[index])
	}
	require.True(t, s.IsPaused())
	s.observe(s.outstanding, -s.outstanding)
	require.False(t, s.IsPaused())
	require.False(t, s.Congested())
}

func TestBurstOfLossIsNoCollapse(t *testing.T) {
	s := newPacketScript()
	s.observe(tickPackets/10, tickPackets)
	s.observe(tickPackets/10, tickPackets)
	for range 20 {
		s.observe(min(s.outstanding, tickPackets), 0)
	}
	require.False(t, s.Congested())
}

func TestPathIsLossyOnlyIfTheKernelAgrees(t *testing.T) {
	for _, lost := range []int64{0, tickPackets / 30} {
		s := newPacketScript()
		for index := range 20 {
			s.observe(tickPackets, lost)
			lag := time.Duration(index%4) * roundTripTicks * tick
			s.Update(s.now, Feedback{SentAt: s.now, ReceivedAt: s.now, RoundTrip: roundTripTicks * tick, AudioLag: lag}, false)
		}
		require.Equal(t, lost > 0, s.IsLossy(s.now))
		require.False(t, s.Congested())
	}
}
