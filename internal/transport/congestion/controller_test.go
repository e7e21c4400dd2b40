package congestion

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	step      = 10 * time.Millisecond
	audioRate = 160_000.0
	videoRate = 6_250_000.0
	// peerClockOffset shows that the two clocks are unrelated.
	peerClockOffset = time.Hour
)

// simulation is a fluid model of one link: a 200 ms queue before a cap, and a
// sender whose video waits behind that queue when it is full.
type simulation struct {
	Controller
	now, delay time.Duration
	capacity   float64
	// queuedBytes are at the bottleneck. backlog has the video that waits at the sender, oldest first.
	queuedBytes float64
	backlog     []waitingVideo
	totals      Feedback
	// events run at their time, in the order in which they were added.
	events []event
	// worstQueue is the longest queue since it was last cleared.
	worstQueue time.Duration
}

type waitingVideo struct {
	bytes     float64
	writtenAt time.Duration
}

type event struct {
	at  time.Duration
	run func()
}

func newSimulation() *simulation {
	s := &simulation{delay: 40 * time.Millisecond, capacity: 100 * videoRate}
	s.run(4 * time.Second)
	return s
}

func (s *simulation) getQueue() time.Duration {
	return time.Duration(s.queuedBytes / s.capacity * float64(time.Second))
}

func (s *simulation) run(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += step {
		s.transmit()
		s.worstQueue = max(s.worstQueue, s.getQueue())
		if s.now%ProbePeriod == 0 {
			s.sendProbe()
		}
		if s.now%(100*time.Millisecond) == 0 || s.probe.size > 0 && s.now == s.probe.sentAt+ProbePingDelay {
			s.sendPing()
		}
		s.events = slices.DeleteFunc(s.events, func(next event) bool {
			if next.at <= s.now {
				next.run()
			}
			return next.at <= s.now
		})
	}
}

func (s *simulation) transmit() {
	audio, video := audioRate*step.Seconds(), min(videoRate, s.Rate())*step.Seconds()
	s.totals.AudioBytes, s.totals.VideoBytes = s.totals.AudioBytes+int64(audio), s.totals.VideoBytes+int64(video)
	s.backlog = append(s.backlog, waitingVideo{video, s.now})
	s.queuedBytes = max(s.queuedBytes-s.capacity*step.Seconds(), 0)
	s.admit(audio)
	for room := s.capacity*0.2 - s.queuedBytes; room > 0 && len(s.backlog) > 0; {
		taken := min(room, s.backlog[0].bytes)
		s.admit(taken)
		room -= taken
		if s.backlog[0].bytes -= taken; s.backlog[0].bytes == 0 {
			s.backlog = s.backlog[1:]
		}
	}
}

func (s *simulation) admit(bytes float64) {
	s.queuedBytes += bytes
	s.totals.DeliveredBytes += int64(bytes)
}

func (s *simulation) sendProbe() {
	if size := s.SizeProbe(s.now, int64(s.now/ProbePeriod)); size > 0 {
		s.StartProbe(s.now, size)
		s.admit(float64(size))
		sentAt, arrival := s.now, s.now+s.getQueue()+s.delay
		s.events = append(s.events, event{arrival + s.delay, func() { s.AddProbeResult(sentAt, arrival+peerClockOffset, size) }})
	}
}

func (s *simulation) sendPing() {
	feedback, arrival := s.totals, s.now+s.getQueue()+s.delay
	feedback.SentAt, feedback.ReceivedAt, feedback.RoundTrip = s.now, arrival+peerClockOffset, arrival+s.delay-s.now
	if len(s.backlog) > 0 {
		feedback.VideoLag = s.now - s.backlog[0].writtenAt
	}
	s.events = append(s.events, event{arrival + s.delay, func() {
		s.Update(s.now, feedback, false)
		var unacknowledged float64
		for _, waiting := range s.backlog {
			unacknowledged += waiting.bytes
		}
		if s.ShouldDiscard(s.now, int64(unacknowledged)) {
			s.backlog = nil
		}
	}})
}

func TestRateSettlesBelowTheCapAndRecovers(t *testing.T) {
	for _, capacity := range []float64{2 * audioRate, videoRate / 10, videoRate / 3, videoRate * 0.8, videoRate * 0.99} {
		s := newSimulation()
		s.capacity, s.queuedBytes = capacity, 0
		s.run(8 * time.Second)
		s.worstQueue = 0
		s.run(20 * time.Second)
		require.True(t, s.Congested(), "capacity %v", capacity)
		require.InDelta(t, 0.75, (s.Rate()+audioRate)/capacity, 0.1, "capacity %v", capacity)
		require.Less(t, s.worstQueue, 150*time.Millisecond, "capacity %v", capacity)

		s.capacity = 100 * videoRate
		s.run(2500 * time.Millisecond)
		require.Equal(t, math.Inf(1), s.Rate(), "capacity %v", capacity)
	}
}

func TestLongerPathIsNotCongestion(t *testing.T) {
	s := newSimulation()
	s.delay += 300 * time.Millisecond
	for range 100 {
		s.run(100 * time.Millisecond)
		require.False(t, s.Congested())
	}
}

func TestCongestedLinkAdoptsALongerPath(t *testing.T) {
	s := newSimulation()
	s.capacity, s.queuedBytes = videoRate/3, 0
	s.run(8 * time.Second)
	s.delay += 150 * time.Millisecond
	s.run(5 * time.Second)
	require.InDelta(t, 0.75, (s.Rate()+audioRate)/s.capacity, 0.15)
}

func TestBulkWindowGrowsOnlyWithoutAQueue(t *testing.T) {
	var controller Controller
	update := func(from, to int, queue time.Duration) {
		for index := from; index < to; index++ {
			now := time.Duration(index) * 100 * time.Millisecond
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

func TestStandingDelayLimitsOnlyALinkWithSomethingToShed(t *testing.T) {
	for _, hasBulk := range []bool{false, true} {
		var controller Controller
		for now := time.Duration(0); now < 3*time.Second && !controller.Congested(); now += 100 * time.Millisecond {
			delay := 200 * time.Millisecond * min(now/time.Second, 1)
			controller.Update(now, Feedback{SentAt: now, ReceivedAt: now + delay, RoundTrip: step + delay, HasBulkBacklog: hasBulk}, false)
		}
		require.Equal(t, hasBulk, controller.Congested())
	}
}
