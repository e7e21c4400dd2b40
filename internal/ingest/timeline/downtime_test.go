package timeline

import (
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
