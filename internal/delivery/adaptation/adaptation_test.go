package adaptation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testStep = 10 * time.Millisecond

var testLadder = Ladder{2_700_000, 1_400_000, 600_000}

// fluidSession is a response whose video is a constant stream, on a link with a first-in, first-out queue.
// internal/node/edge has the test with real frames, losses and a player.
type fluidSession struct {
	*Controller
	now, roundTrip, keyframeInterval time.Duration
	bitrate                          float64
	// isAckStalled withholds acknowledgements, as a retransmission does.
	isAckStalled bool
	// isEdgePaused stops the samples and the writes.
	isEdgePaused bool
	// departed has the bytes that had left the link at each step.
	departed          []float64
	written, acked    float64
	rendition         int
	position          time.Duration
	switches          []string
	maxQueue, padding float64
}

func newFluidSession(bitrate float64, keyframeInterval time.Duration) *fluidSession {
	s := &fluidSession{roundTrip: 60 * time.Millisecond, keyframeInterval: keyframeInterval, bitrate: bitrate, departed: []float64{0}, rendition: AudioOnly}
	s.Controller = New(0, Sample{RoundTrip: s.roundTrip}, 2, true)
	return s
}

func (s *fluidSession) getBitrate() float64 {
	if s.rendition == AudioOnly {
		return 80_000
	}
	return testLadder[s.rendition]
}

func (s *fluidSession) run(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += testStep
		departed := min(s.written, s.departed[len(s.departed)-1]+s.bitrate/8*testStep.Seconds())
		if s.departed = append(s.departed, departed); !s.isAckStalled {
			s.acked = max(s.acked, s.departed[max(0, len(s.departed)-1-int(s.roundTrip/testStep))])
		}
		if s.isEdgePaused {
			continue
		}
		sample := Sample{WrittenBytes: int64(s.written), DeliveredBytes: int64(s.acked), RoundTrip: s.roundTrip}
		backlog := max(0, s.now-testStep-s.position)
		s.apply(s.Update(s.now, sample, &testLadder, Video{
			Rendition: s.rendition, Bitrate: s.getBitrate(), Backlog: backlog, Age: backlog + 300*time.Millisecond,
			SinceKeyframe: s.position % s.keyframeInterval, KeyframeInterval: s.keyframeInterval,
		}))
		s.maxQueue = max(s.maxQueue, s.written-departed)
	}
}

func (s *fluidSession) apply(decision Decision) {
	size, window := 0.0, float64(s.GetWindow(s.now, s.getBitrate()))
	if decision.Method == Skip && s.position < s.now.Truncate(s.keyframeInterval) {
		s.switches = append(s.switches, "skip")
		s.position = max(s.position, s.now.Truncate(s.keyframeInterval))
	}
	for ; s.position < s.now && (size < window || s.rendition == AudioOnly); s.position += testStep {
		isImmediate := decision.Method == Rewind || s.rendition == AudioOnly || decision.Rendition == AudioOnly
		if !s.IsJoining() && decision.Rendition != s.rendition && (isImmediate || s.position%s.keyframeInterval == 0) {
			s.switchTo(decision)
		}
		size += s.getBitrate() / 8 * testStep.Seconds()
	}
	padding := float64(s.GetPadding(int(size)))
	s.written, s.padding = s.written+size+padding, s.padding+padding
}

func (s *fluidSession) switchTo(decision Decision) {
	name := fmt.Sprint("v", decision.Rendition)
	switch {
	case decision.Rendition == AudioOnly:
		name, s.position = "audio", s.now
	case decision.Method == Rewind && s.position%s.keyframeInterval > 0 && s.now > time.Second:
		name, s.position = name+" rewound", s.position.Truncate(s.keyframeInterval)
	}
	if s.rendition != AudioOnly && decision.Rendition != AudioOnly {
		s.ObserveSwitch(s.now)
	}
	s.rendition, s.switches = decision.Rendition, append(s.switches, name)
}

func TestJoinFindsTheRenditionThatThePathCarries(t *testing.T) {
	for bitrate, expected := range map[float64]int{50e6: 0, 5e6: 0, 2.2e6: 1, 1e6: 2, 250e3: AudioOnly} {
		s := newFluidSession(bitrate, time.Second)
		s.run(400 * time.Millisecond)
		require.False(t, s.IsJoining(), bitrate)
		require.Less(t, s.padding, 150e3, bitrate)
		s.run(2 * time.Second)
		require.Equal(t, expected, s.rendition, bitrate)
		s.run(time.Minute)
		require.Equal(t, expected, s.rendition, bitrate)
		require.LessOrEqual(t, len(s.switches), 2, bitrate)
	}
}

func TestPathThatCarriesTheTopRenditionGetsNoPadding(t *testing.T) {
	s := newFluidSession(5e6, time.Second)
	s.run(time.Second)
	s.padding = 0
	s.run(time.Minute)
	require.Zero(t, s.padding)
}

func TestStepDownWaitsOnlyForANearKeyframe(t *testing.T) {
	for elapsed, expected := range map[time.Duration]string{200 * time.Millisecond: "v1 rewound", 3400 * time.Millisecond: "v1"} {
		s := newFluidSession(8e6, 4*time.Second)
		s.run(4*time.Second + elapsed)
		s.bitrate, s.maxQueue = 1.7e6, 0
		s.run(5 * time.Second)
		require.Equal(t, []string{"v0", expected}, s.switches)
		require.Less(t, s.maxQueue, s.bitrate/8*0.3, "the queue stays below 300 ms")
		require.Less(t, s.now-s.position, 2*testStep, "video has caught up")
	}
}

func TestRetransmissionsAndALongerRouteCauseNoStepDown(t *testing.T) {
	s := newFluidSession(4e6, time.Second)
	for range 10 {
		s.run(1100 * time.Millisecond)
		s.isAckStalled = true
		s.run(300 * time.Millisecond)
		s.isAckStalled = false
	}
	require.Equal(t, []string{"v0"}, s.switches)
	s.run(time.Second)
	s.roundTrip += 150 * time.Millisecond
	s.run(10 * time.Second)
	require.Equal(t, []string{"v0"}, s.switches)
	require.Less(t, s.now-s.position, 2*testStep)
}

func TestOneOutageOfAFastPathCausesNoStepDown(t *testing.T) {
	s := newFluidSession(6e6, time.Second)
	for range 5 {
		s.run(3 * time.Second)
		s.bitrate = 0
		s.run(250 * time.Millisecond)
		s.bitrate = 6e6
	}
	require.Equal(t, []string{"v0"}, s.switches)
}

func TestPausesOfTheEdgeCauseNoStepDownOrSkip(t *testing.T) {
	s := newFluidSession(50e6, time.Second)
	s.run(5 * time.Second)
	for range 3 {
		s.isEdgePaused = true
		s.run(500 * time.Millisecond)
		s.isEdgePaused = false
		s.run(2 * testStep)
	}
	s.run(5 * time.Second)
	require.Equal(t, []string{"v0"}, s.switches)
	require.Less(t, s.now-s.position, 2*testStep)
}

func TestVideoReturnsAfterACollapse(t *testing.T) {
	s := newFluidSession(20e6, time.Second)
	s.run(5 * time.Second)
	s.bitrate = 200e3
	s.run(10 * time.Second)
	require.Equal(t, AudioOnly, s.rendition)
	s.maxQueue = 0
	s.run(10 * time.Second)
	require.Less(t, s.maxQueue, s.bitrate/8*0.35, "probes delay the audio by less than 350 ms")
	s.bitrate = 20e6
	s.run(4 * time.Second)
	require.Equal(t, 0, s.rendition)
}

func TestOscillatingPathCausesAtMostFourSwitchesAMinute(t *testing.T) {
	s := newFluidSession(4e6, time.Second)
	for range 30 {
		s.run(6 * time.Second)
		s.bitrate = 1.9e6
		s.run(4 * time.Second)
		s.bitrate = 4e6
	}
	require.Greater(t, len(s.switches), 10)
	require.LessOrEqual(t, len(s.switches)-1, 5*4)
}

func TestOnlyAPathThatHasShownItsLimitRefusesAHigherLowestRendition(t *testing.T) {
	for bitrate, expected := range map[float64]bool{50e6: true, 800e3: false} {
		s := newFluidSession(bitrate, time.Second)
		s.run(10 * time.Second)
		require.Equal(t, expected, s.CanCarryLowest(s.now, absenceTimeout, testLadder[0]), bitrate)
	}
}

func TestUnmeasuredPathStepsUpOnlyAfterTheAbsenceTimeout(t *testing.T) {
	c := New(0, Sample{}, 2, false)
	require.False(t, c.CanCarryLowest(time.Minute, absenceTimeout-1, testLadder[0]))
	require.True(t, c.CanCarryLowest(time.Minute, absenceTimeout, testLadder[0]))
	c.probe.provenBitrate = testLadder[0]
	require.True(t, c.CanCarryLowest(time.Minute, 0, testLadder[0]), "a measured capacity needs no timeout")
}
