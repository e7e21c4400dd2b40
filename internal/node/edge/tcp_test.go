package edge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

// playOverTCP returns a session with chunks over the model of TCP, and its chart.
func playOverTCP(t *testing.T, roundTrip, length time.Duration, steps ...scenario.BandwidthStep) (*virtualSession, string) {
	group := &scenario.ChannelGroup{LadderKbps: []float64{2500, 1200, 500}, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 30, KeyframeInterval: time.Second, KeyframeSize: 4}
	session, path := &virtualSession{group: group, network: scenario.Network{RoundTrip: roundTrip}, steps: steps, length: length}, virtualPath{isStreaming: true}
	runVirtualShow(t, newFixture(t, servicetest.Options{}), group, path, func(t *testing.T, edge *virtualEdge) { session.play(t, edge, path) })
	return session, new(mobileTally).add(session)
}

func (s *virtualSession) findLongestSilence() (longest time.Duration) {
	for index, played := range s.audio[1:] {
		longest = max(longest, played.Start.Sub(s.audio[index].End))
	}
	return longest
}

func TestBBRDoesNotPauseAStream(t *testing.T) {
	session, chart := playOverTCP(t, 80*time.Millisecond, 35*time.Second, scenario.BandwidthStep{Kbps: 8000})
	require.Regexp(t, `\]0+$`, chart)
	settled := session.audio[len(session.audio)/4:]
	for _, played := range settled {
		require.InDelta(t, settled[0].Delay, played.Delay, float64(40*time.Millisecond), "delay at %s", played.Start.Sub(session.joinTime))
	}
}

func TestJoinStartsOnTheRenditionThatThePathCarries(t *testing.T) {
	for kbps, expected := range map[float64]int{900: 2, 2000: 1, 4000: 0, 8000: 0} {
		session, chart := playOverTCP(t, 80*time.Millisecond, 6*time.Second, scenario.BandwidthStep{Kbps: kbps})
		require.Regexp(t, fmt.Sprintf(`\]%d+$`, expected), chart)
		require.Equal(t, 1, session.pushCount)
	}
}

func TestJoinOnALinkBelowTheLowestRenditionPlaysAudio(t *testing.T) {
	session, chart := playOverTCP(t, 100*time.Millisecond, 20*time.Second, scenario.BandwidthStep{Kbps: 220})
	require.Less(t, session.audio[0].Start.Sub(session.joinTime), 2*time.Second, chart)
	require.Less(t, session.findLongestSilence(), 500*time.Millisecond, chart)
}

func TestLinkThatBarelyCarriesTheLowestRenditionKeepsItsVideo(t *testing.T) {
	session, chart := playOverTCP(t, 100*time.Millisecond, 40*time.Second, scenario.BandwidthStep{Kbps: 1100}, scenario.BandwidthStep{At: 5 * time.Second, Kbps: 680})
	require.LessOrEqual(t, strings.Count(chart, "H")+strings.Count(chart, "."), 5, chart)
	require.Equal(t, 1, session.pushCount)
}

func TestCollapseKeepsTheEdgesChoice(t *testing.T) {
	steps := []scenario.BandwidthStep{{Kbps: 20_000}, {At: 5 * time.Second, Kbps: 150}, {At: 10 * time.Second, Kbps: 20_000}}
	session, chart := playOverTCP(t, 40*time.Millisecond, 20*time.Second, steps...)
	require.Less(t, session.findLongestSilence(), time.Second, chart)
	require.Regexp(t, `0{5}$`, chart)
	require.Equal(t, 2, session.pushCount, "one response replaces the blocked one, and brings the video back")
}

func TestCollapseSilencesAtMost300Milliseconds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-15", func(t *testing.T) {
		session, chart := playOverTCP(t, 100*time.Millisecond, 10*time.Second, scenario.BandwidthStep{Kbps: 20_000}, scenario.BandwidthStep{At: 5 * time.Second, Kbps: 150})
		require.LessOrEqual(t, session.findLongestSilence(), 300*time.Millisecond, chart)
	})
}
