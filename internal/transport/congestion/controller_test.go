package congestion

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRateSettlesBelowTheCapAndRecovers(t *testing.T) {
	for _, senderCount := range []int{1, 10} {
		for _, capacity := range []float64{2 * audioRate, videoRate / 10, videoRate / 3, videoRate * 0.8, videoRate * 0.95} {
			t.Run(fmt.Sprintf("%d senders, %.0f B/s", senderCount, capacity), func(t *testing.T) {
				s := newSimulation(senderCount, 1)
				s.setCapacity(capacity)
				s.run(15 * time.Second)
				assert.Less(t, s.worstAudioLag, 500*time.Millisecond)
				s.resetStatistics()
				s.run(20 * time.Second)
				assert.InDelta(t, 0.78, s.measureUtilization(), 0.13)
				assert.Less(t, s.worstQueue, 150*time.Millisecond)

				s.setCapacity(100 * videoRate)
				s.run(2500 * time.Millisecond)
				s.resetStatistics()
				s.run(time.Second)
				assert.False(t, s.wasCongested)
			})
		}
	}
}

func TestDelayAndLossAreNotCongestion(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation([]int{1, 4, 20}[seed/3%3], seed)
		for range 4 {
			s.delay, s.loss = []time.Duration{210, 130, 60}[seed%3]*time.Millisecond, 0.03
			s.run(4 * time.Second)
			s.delay, s.loss = 10*time.Millisecond, 0
			s.run(4 * time.Second)
		}
		assert.False(t, s.wasCongested, "seed %d", seed)
		assert.True(t, s.senders[0].IsLossy(s.now), "seed %d", seed)
	}
}

func TestPausesOfTheReceiverAreNotCongestion(t *testing.T) {
	s := newSimulation(1, 1)
	for range 100 {
		s.pausedUntil = s.now + time.Duration(s.random.Int64N(int64(900*time.Millisecond)))
		s.run(time.Second)
	}
	require.False(t, s.wasCongested)
}

func TestCapIsFoundOnALossyPath(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(1, seed)
		s.delay, s.loss = 90*time.Millisecond, 0.03
		s.run(4 * time.Second)
		s.setCapacity(2 * audioRate)
		s.run(2 * time.Second)
		assert.True(t, s.wasCongested, "seed %d", seed)
	}
}

func TestCongestedLinkAdoptsALongerPath(t *testing.T) {
	s := newSimulation(1, 1)
	s.setCapacity(videoRate / 3)
	s.run(8 * time.Second)
	s.delay += 150 * time.Millisecond
	s.run(5 * time.Second)
	require.InDelta(t, 0.75, s.measureUtilization(), 0.15)
}

func TestBulkWindowGrowsOnlyWithoutAQueue(t *testing.T) {
	var controller Controller
	update := func(from, to int, queue time.Duration) {
		for index := from; index < to; index++ {
			now := time.Duration(index) * pingInterval
			controller.Update(now, Feedback{SentAt: now, ReceivedAt: now + queue, RoundTrip: time.Millisecond + queue}, true)
		}
	}
	update(0, 30, 0)
	require.Equal(t, int64(maxBulkWindow), controller.BulkWindow())
	update(30, 50, queueThreshold)
	require.Less(t, controller.BulkWindow(), int64(initialBulkWindow))
}

func TestFirstVideoAfterARiseInDelayStartsSlowly(t *testing.T) {
	for _, rise := range []time.Duration{0, 200 * time.Millisecond} {
		var controller Controller
		var now time.Duration
		for ; now < 10*time.Second; now += time.Second {
			delay := rise * (now / (5 * time.Second))
			controller.Update(now, Feedback{SentAt: now, ReceivedAt: now + delay, RoundTrip: step + delay}, false)
		}
		require.False(t, controller.Congested())
		controller.PrepareForVideo(now)
		require.Equal(t, rise > 0, controller.Congested())
	}
}

func TestDeepQueueLimitsOnlyALinkWithSomethingToShed(t *testing.T) {
	for _, hasBulk := range []bool{false, true} {
		var controller Controller
		for now := time.Duration(0); now < 3*time.Second && !controller.Congested(); now += pingInterval {
			delay := max(now-time.Second, 0)
			controller.Update(now, Feedback{SentAt: now, ReceivedAt: now + delay, RoundTrip: step + delay, HasBulkBacklog: hasBulk}, false)
		}
		require.Equal(t, hasBulk, controller.Congested())
	}
}

func TestBacklogOfAPoolIsCongestionOnlyIfItKeepsGrowing(t *testing.T) {
	const roundTrip = 230 * time.Millisecond
	for _, maxBacklog := range []time.Duration{roundTrip * 5 / 4, time.Hour} {
		var controller Controller
		for now := time.Duration(0); now < 4*time.Second; now += pingInterval {
			feedback := Feedback{SentAt: now, ReceivedAt: now, RoundTrip: roundTrip, VideoBytes: int64(videoRate * now.Seconds())}
			backlog := min(max(now-3*time.Second, 0)*2/3, maxBacklog)
			pool := make([]Progress, 20)
			for index := range pool {
				pool[index].Observe(&feedback, backlog, int64(videoRate*backlog.Seconds())/int64(len(pool)), false)
			}
			feedback.SetProgress(Progress{}, pool)
			controller.Update(now, feedback, false)
		}
		require.Equal(t, maxBacklog == time.Hour, controller.Congested())
	}
}

func TestWaitBehindThePacerDoesNotLowerTheRate(t *testing.T) {
	s := newSimulation(1, 1)
	s.setCapacity(videoRate / 3)
	s.run(8 * time.Second)
	s.senders[0].totals.VideoWait = 500 * time.Millisecond
	s.run(10 * time.Second)
	require.InDelta(t, 0.75, s.measureUtilization(), 0.15)
}

func TestNarrowNeighborMakesAQueueCongestion(t *testing.T) {
	for _, isNarrow := range []bool{false, true} {
		s := newSimulation(1, 1)
		s.senders[0].SetNarrowNeighbor(isNarrow, s.now)
		s.run(500 * time.Millisecond)
		require.False(t, s.wasCongested, "the neighbor's bottleneck may be its own")
		s.delay += queueLimit
		s.run(time.Second)
		require.Equal(t, isNarrow, s.wasCongested)
	}
}

func TestPrecautionIsNotReportedAsLackOfRoom(t *testing.T) {
	s := newSimulation(1, 1)
	s.run(time.Second)
	sender := s.senders[0]
	now := s.now + 2*sampleWindow
	sender.SetNarrowNeighbor(true, now)
	sender.PrepareForVideo(now)
	require.True(t, sender.Congested())
	require.True(t, sender.IsPrecaution())
	require.False(t, sender.LacksRoom())
	sender.decrease(now, audioRate)
	require.False(t, sender.IsPrecaution())
	require.True(t, sender.LacksRoom())
}

func TestLinkWithAsMuchAudioAsVideoRecoversAtHalfItsCapacity(t *testing.T) {
	s := newSimulation(2, 1)
	s.videoShare = audioRate / videoRate
	s.run(4 * time.Second)
	s.setCapacity(audioRate / 2)
	s.run(2 * time.Second)
	require.True(t, s.wasCongested)
	s.setCapacity(4 * audioRate)
	s.run(8 * time.Second)
	s.resetStatistics()
	s.run(5 * time.Second)
	require.False(t, s.wasCongested)
}
