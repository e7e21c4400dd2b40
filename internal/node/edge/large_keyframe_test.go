package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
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

// Each keyframe has 2.4 s of its rendition's bitrate. The session outlasts the 2 minutes for which a delay of the audio counts.
func TestKeyframesThatALinkCannotCarryDoNotInterruptTheAudio(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	for _, ladderKbps := range [][]float64{{430}, {430, 60}} {
		group := &scenario.ChannelGroup{LadderKbps: ladderKbps, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 5, KeyframeInterval: 4 * time.Second, KeyframeSize: 30}
		for _, kbps := range []float64{550, 650} {
			t.Run(fmt.Sprint(ladderKbps, " on ", kbps, " kbit/s"), func(t *testing.T) {
				session := virtualSession{
					group: group, network: scenario.Network{RoundTrip: 40 * time.Millisecond}, steps: []scenario.BandwidthStep{{Kbps: kbps}},
					length: 150 * time.Second, virtualPath: virtualPath{isStreaming: true},
				}
				runVirtualShow(t, f, group, session.virtualPath, func(t *testing.T, edge *virtualEdge) { session.play(t, edge, session.virtualPath) })
				assert.Empty(t, session.listSilenceStarts(time.Second))
				assert.Greater(t, session.audio[len(session.audio)-1].End.Sub(session.audio[0].Start), session.length-5*time.Second)
				assert.Equal(t, len(ladderKbps) > 1, len(session.video) > 700, "has %d spans of video", len(session.video))
			})
		}
	}
}

func TestFirstKeyframeAfterALinkHasSlowedDoesNotInterruptTheAudioForTwoSeconds(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-41", func(t *testing.T) {
		group := &scenario.ChannelGroup{LadderKbps: []float64{430}, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 5, KeyframeInterval: 12 * time.Second, KeyframeSize: 30}
		session := virtualSession{
			group: group, network: scenario.Network{RoundTrip: 40 * time.Millisecond}, steps: []scenario.BandwidthStep{{Kbps: 10_000}, {At: 20 * time.Second, Kbps: 550}},
			length: time.Minute, virtualPath: virtualPath{isStreaming: true},
		}
		runVirtualShow(t, newFixture(t, servicetest.Options{}), group, session.virtualPath, func(t *testing.T, edge *virtualEdge) { session.play(t, edge, session.virtualPath) })
		assert.Empty(t, session.listSilenceStarts(2*time.Second))
	})
}

// listSilenceStarts returns the times after the join from which no audio played for over minDuration.
func (s *virtualSession) listSilenceStarts(minDuration time.Duration) (starts []time.Duration) {
	for index, played := range s.audio[1:] {
		if end := s.audio[index].End; played.Start.Sub(end) > minDuration {
			starts = append(starts, end.Sub(s.joinTime))
		}
	}
	return starts
}
