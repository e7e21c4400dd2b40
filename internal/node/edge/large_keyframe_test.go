package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// Each keyframe has 1.2 s of its rendition's bitrate, as that of a slide does.
func TestViewerGetsVideoOnALinkThatCarriesTheMeanBitrateButNotTheKeyframes(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	group := &scenario.ChannelGroup{LadderKbps: []float64{1000, 250}, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 10, KeyframeInterval: 2 * time.Second, KeyframeSize: 30}
	for _, kbps := range []float64{1400, 1700, 2000} {
		t.Run(fmt.Sprint(kbps, " kbit/s"), func(t *testing.T) {
			session := virtualSession{
				group: group, network: scenario.Network{RoundTrip: 40 * time.Millisecond}, steps: []scenario.BandwidthStep{{Kbps: kbps}},
				length: time.Minute, virtualPath: virtualPath{isStreaming: true},
			}
			runVirtualShow(t, f, group, session.virtualPath, func(t *testing.T, edge *virtualEdge) { session.play(t, edge, session.virtualPath) })
			var videoDuration time.Duration
			for _, played := range session.video {
				videoDuration += played.End.Sub(played.Start)
			}
			assert.Greater(t, videoDuration, 48*time.Second, new(mobileTally).add(&session))
		})
	}
}
