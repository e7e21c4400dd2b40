package timeline

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeWithoutAnOriginDoesNotCountTowardTheReconnectWindow(t *testing.T) {
	const downtime, silence = 3 * testReconnectWindow, testReconnectWindow / 2
	for name, resume := range map[string]func(*simulation){
		"paused origin": func(*simulation) {},
		"new origin":    (*simulation).startCutter,
		"two new origins": func(s *simulation) {
			s.startCutter()
			s.advance(s.now + HoldDelay + time.Second)
			s.startCutter()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			s.publish(generateAudio(48000, 0, 5*time.Second))
			s.finish(false)
			s.now += downtime
			resumedAt := s.now
			resume(s)
			s.advance(resumedAt + silence)
			require.True(t, s.cutter.IsLive(), "the show has ended after %s of silence", silence)
			s.advance(resumedAt + testReconnectWindow + time.Second)
			require.False(t, s.cutter.IsLive())
		})
	}
}

func TestTimeOnStarvedOriginsDoesNotCountTowardTheReconnectWindow(t *testing.T) {
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSimulation(t)
		s.publish(generateAudio(48000, 0, 5*time.Second))
		s.finish(false)
		for end := s.now + 3*testReconnectWindow; s.now < end; {
			s.now += 600*time.Millisecond + time.Duration(random.IntN(240))*10*time.Millisecond
			if s.cutter.Tick(s.getTime()); random.IntN(12) == 0 {
				s.advance(s.now + 50*time.Millisecond)
				s.startCutter()
			}
			require.True(t, s.cutter.IsLive(), "seed %d: the show has ended at %s", seed, s.now)
		}
		s.advance(s.now + testReconnectWindow + time.Second)
		require.False(t, s.cutter.IsLive(), "seed %d", seed)
	}
}
