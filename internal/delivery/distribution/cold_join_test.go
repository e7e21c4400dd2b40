package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport"
)

// limitAudioRate queues the items of transport.Audio on a link, and delivers them in order at bytesPerSecond.
func (s *simulation) limitAudioRate(from, to string, bytesPerSecond int) {
	queue := make(chan transport.Message, 1<<14)
	s.updateLink(from, to, func(link *simulatedLink) {
		link.intercept = func(message transport.Message, _ item) bool {
			if message.Class == transport.Audio {
				queue <- message
			}
			return message.Class == transport.Audio
		}
	})
	s.mutex.Lock()
	handler := s.handlers[to][relayKinds.item]
	s.mutex.Unlock()
	go func() {
		for {
			select {
			case message := <-queue:
				if time.Now().After(message.Deadline) || message.IsCanceled != nil && message.IsCanceled() {
					message.OnDrop()
				} else if sleep(s.ctx, time.Duration(len(message.Header)+len(message.Payload))*time.Second/time.Duration(bytesPerSecond)) {
					handler(from, message.Header, message.Payload)
				}
			case <-s.ctx.Done():
				return
			}
		}
	}()
}

// startColdJoins joins four channels at an edge that has none, over a link with about three times the rate of their audio.
// The link sheds nothing until the first video part is offered, and all video from then on.
func (s *simulation) startColdJoins(joinAt time.Duration) (viewers []*viewer) {
	for number := range 4 {
		s.startHost(fmt.Sprint("ch", number))
		for _, relay := range []string{"b-0", "b-1"} {
			s.hubs[TierRelay][relay].Subscribe(fmt.Sprint("ch", number), &viewer{t: s.t})
		}
	}
	time.Sleep(joinAt)
	s.limitAudioRate("b-0", "b-edge-0", 100_000)
	s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond = 1 })
	viewers = append(viewers, s.startViewer("b-edge-0", testChannel, Demand{Tracks: newTrackSet(lowTrack)}))
	for number := 1; number < 4; number++ {
		viewers = append(viewers, s.startViewer("b-edge-0", fmt.Sprint("ch", number), Demand{}))
	}
	return viewers
}

func TestColdJoinsReachLiveAudioOverALinkThatShowsItsCapOnlyThen(t *testing.T) {
	for phase := range time.Duration(partsPerSegment) {
		simulateCase(t, fmt.Sprint("part ", int(phase)), 1, func(s *simulation) {
			viewers := s.startColdJoins(10*time.Second + phase*partDuration)
			time.Sleep(1500 * time.Millisecond)
			for number, v := range viewers {
				v.mutex.Lock()
				entries := v.entries
				v.mutex.Unlock()
				require.NotEmpty(s.t, entries, "channel %d", number)
				require.Less(s.t, time.Since(getCutTime(entries[len(entries)-1])), 600*time.Millisecond, "channel %d", number)
			}
		})
	}
}
