package edge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

func TestAnnouncedChangeToWholePartsNeedsNoSlowPlayback(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	group := &scenario.ChannelGroup{LadderKbps: []float64{500}, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 30, KeyframeInterval: time.Second}
	for _, isAnnounced := range []bool{false, true} {
		session := virtualSession{
			group: group, network: scenario.Network{RoundTrip: 40 * time.Millisecond}, steps: []scenario.BandwidthStep{{Kbps: 20_000}}, length: 20 * time.Second,
		}
		path := virtualPath{isStreaming: true}
		runVirtualShow(t, f, group, path, func(t *testing.T, edge *virtualEdge) {
			if isAnnounced {
				time.AfterFunc(5*time.Second, func() { edge.channel.AnnounceDelay(media.MaxPartDuration) })
			}
			time.AfterFunc(6500*time.Millisecond, func() { edge.isStreaming.Store(false) })
			session.play(t, edge, path)
		})
		var stalled, highestDelay time.Duration
		lowestRate := 1.0
		for index, played := range session.audio[1:] {
			stalled, highestDelay = stalled+played.Start.Sub(session.audio[index].End), max(highestDelay, played.Delay)
			if duration := played.End.Sub(played.Start); duration > time.Millisecond {
				lowestRate = min(lowestRate, float64(played.MediaEnd-played.MediaStart)/float64(duration))
			}
		}
		require.Equal(t, isAnnounced, stalled < time.Millisecond && lowestRate > 0.8, "stalled for %s, lowest rate %.2f", stalled, lowestRate)
		require.Less(t, highestDelay, session.audio[len(session.audio)-1].Delay+150*time.Millisecond, "the increase counts once")
	}
}
