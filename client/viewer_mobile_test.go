package client_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

var mobileShare = flag.Float64("mobile-share", 0.005, "share of the viewers of scenarios/mobile-viewers.yaml to simulate")

// mobileTally sums the samples of sessions, as internal/testbed/checker defines them.
type mobileTally struct {
	sampleCount, lateCount, feasibleKbps, deliveredKbps float64
	sessionCount, oscillatingCount                      float64
	// longestSilence and longestVideoWait count only time with a path. The second is net of a keyframe interval.
	longestSilence, longestVideoWait time.Duration
	// delays has one value for each sample, and an hour for one that is out of budget.
	delays []time.Duration
}

func (m *mobileTally) merge(other mobileTally) {
	*m = mobileTally{
		m.sampleCount + other.sampleCount, m.lateCount + other.lateCount, m.feasibleKbps + other.feasibleKbps, m.deliveredKbps + other.deliveredKbps,
		m.sessionCount + other.sessionCount, m.oscillatingCount + other.oscillatingCount,
		max(m.longestSilence, other.longestSilence), max(m.longestVideoWait, other.longestVideoWait), append(m.delays, other.delays...),
	}
}

func (m *mobileTally) String() string {
	slices.Sort(m.delays)
	return fmt.Sprintf("median delay %s, %.1f%% of the feasible bitrate, %.2f%% out of budget, %.1f%% of sessions over 4 switches a minute, silence %s, video wait %s",
		m.delays[len(m.delays)/2].Round(time.Millisecond), 100*m.deliveredKbps/m.feasibleKbps, 100*m.lateCount/m.sampleCount, 100*m.oscillatingCount/m.sessionCount, m.longestSilence, m.longestVideoWait)
}

// playMobileSession plays session over a last mile that follows steps.
func (v *viewing) playMobileSession(network scenario.Network, session scenario.Session, steps []scenario.BandwidthStep) {
	for index, step := range steps {
		profile := emulator.Profile{Conditions: emulator.Conditions{
			Delay: emulator.Duration(network.RoundTrip / 2), Jitter: emulator.Duration(network.Jitter), Loss: network.Loss, Mbps: step.Kbps / 1000, Partition: step.Kbps == 0,
		}}
		if index == 0 {
			v.lastMile.SetProfile(profile)
		} else {
			defer time.AfterFunc(step.At-session.Start, func() { v.lastMile.SetProfile(profile) }).Stop()
		}
	}
	v.play(session.End - session.Start)
	v.stop()
	require.NoError(v.t, <-v.result)
	v.lastMile.SetProfile(emulator.Profile{}) // A partition would keep the connections open.
}

// cover returns how long spans play in the 200 ms from start, and the last one that does.
func cover(spans []client.ViewerPlayed, start time.Time) (played time.Duration, last client.ViewerPlayed) {
	position, _ := slices.BinarySearchFunc(spans, start, func(span client.ViewerPlayed, at time.Time) int { return span.End.Compare(at) })
	for _, span := range spans[position:] {
		if span.Start.Sub(start) >= mockPartDuration {
			break
		}
		played, last = played+min(span.End.Sub(start), mockPartDuration)-max(span.Start.Sub(start), 0), span
	}
	return played, last
}

// takeSamples returns the tally of a finished session, and one character for each sample.
func (v *viewing) takeSamples(group *scenario.ChannelGroup, session scenario.Session, steps []scenario.BandwidthStep) (tally mobileTally, chart string) {
	getKbps := func(at time.Duration) (kbps float64) {
		for _, step := range steps {
			if step.At <= session.Start+max(at, 0) || kbps == 0 && step.At == steps[0].At {
				kbps = step.Kbps
			}
		}
		return kbps
	}
	var text strings.Builder
	var silence, videoWait time.Duration
	at, length, lowestKbps, previousKbps := 2*time.Second, session.End-session.Start, group.GetKbps(2), -1.0
	if len(v.video) > 0 {
		at = min(at, v.video[0].Start.Sub(v.joined))
	}
	for ; at+mockPartDuration <= length; at += mockPartDuration {
		kbps := getKbps(at)
		if kbps != previousKbps {
			fmt.Fprintf(&text, "[%.0f]", kbps)
		}
		previousKbps = kbps
		audioPlayed, audio := cover(v.audio, v.joined.Add(at))
		videoPlayed, video := cover(v.video, v.joined.Add(at))
		if silence += mockPartDuration - audioPlayed; audioPlayed > 0 || kbps == 0 {
			silence = 0
		}
		if videoWait += mockPartDuration; videoPlayed > 0 || kbps < lowestKbps {
			videoWait = 0
		}
		tally.longestSilence, tally.longestVideoWait = max(tally.longestSilence, silence), max(tally.longestVideoWait, videoWait-group.KeyframeInterval)
		symbol, deliveredKbps := ".", group.AudioKbps
		switch {
		case audioPlayed < mockPartDuration-2*time.Millisecond:
			symbol = "H"
		case videoPlayed < mockPartDuration-time.Duration(float64(time.Second)/group.FrameRate):
		case v.measureDelay(audio) >= 1500*time.Millisecond:
			symbol, deliveredKbps = "L", group.GetKbps(video.Track.Rendition())
		default:
			symbol, deliveredKbps = fmt.Sprint(video.Track.Rendition()), group.GetKbps(video.Track.Rendition())
		}
		if min(getKbps(at-2*time.Second), getKbps(at-time.Second), kbps, getKbps(at+mockPartDuration)) < lowestKbps {
			text.WriteString(strings.NewReplacer(".", "_", "H", "h").Replace(symbol))
			continue
		}
		if text.WriteString(symbol); strings.Contains(".HL", symbol) {
			tally.lateCount++
			tally.delays = append(tally.delays, time.Hour)
		} else {
			tally.delays = append(tally.delays, v.measureDelay(audio))
		}
		feasible := slices.IndexFunc([]int{0, 1, 2}, func(rendition int) bool { return group.GetKbps(rendition) <= kbps })
		tally.sampleCount++
		tally.feasibleKbps, tally.deliveredKbps = tally.feasibleKbps+group.GetKbps(feasible), tally.deliveredKbps+min(deliveredKbps, group.GetKbps(feasible))
	}
	if length >= 10*time.Second {
		switchCount := len(slices.CompactFunc(slices.Clone(v.video), func(a, b client.ViewerPlayed) bool { return a.Track == b.Track })) - 1
		if tally.sessionCount = 1; math.Ceil(float64(switchCount)/length.Minutes()) > 4 {
			tally.oscillatingCount = 1
		}
	}
	return tally, text.String()
}

// TestViewerOnMobileLinks plays the sessions of scenarios/mobile-viewers.yaml against the mock edges in
// virtual time. With -v it prints each session: a rendition, "." for audio-only, "H" for hold, "L" for late.
func TestViewerOnMobileLinks(t *testing.T) {
	s, err := scenario.Load("../scenarios/mobile-viewers.yaml", func(s *scenario.Scenario) { s.Scale.Viewers = *mobileShare })
	require.NoError(t, err)
	var mutex sync.Mutex
	tallies := map[string]*mobileTally{"all": {}}
	simulateViewer := func(t *testing.T, cohort scenario.Cohort, viewer *scenario.Viewer) {
		bandwidth := 0
		for _, session := range viewer.ListSessions() {
			ctx, cancel := context.WithCancel(t.Context())
			group, steps := s.ListChannels()[session.Channel].Group, cohort.Network.DrawBandwidth(viewer.Random, session.Start, session.End, session.Events)
			v := &viewing{t: t, edgeOrder: []string{"http://a"}, show: startMockShow(ctx), lastMile: emulator.NewLastMile(emulator.Profile{}), initialBandwidth: bandwidth}
			v.show.keyframeInterval = uint64(group.KeyframeInterval / mockPartDuration)
			time.Sleep(session.Start % (4 * time.Second))
			v.createViewer(map[scenario.Protocol]client.Protocol{scenario.ProtocolHLS: client.ProtocolHLS}[cohort.Protocol])
			v.playMobileSession(cohort.Network, session, steps)
			cancel()
			bandwidth = v.viewer.Status().Bandwidth
			tally, chart := v.takeSamples(group, session, steps)
			t.Log(group.Name, chart)
			mutex.Lock()
			for _, name := range []string{"all", "cohort " + cohort.Name, "group " + group.Name} {
				if tallies[name] == nil {
					tallies[name] = new(mobileTally)
				}
				tallies[name].merge(tally)
			}
			mutex.Unlock()
		}
		time.Sleep(2 * time.Minute) // The emulator's connections close after their delay.
	}
	t.Run("viewers", func(t *testing.T) {
		for cohortIndex, cohort := range s.Viewers {
			audience := s.NewAudience(cohortIndex)
			for index := range audience.ViewerCount() {
				viewer := audience.NewViewer(index)
				t.Run(fmt.Sprint(cohort.Name, index), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { simulateViewer(t, cohort, viewer) })
				})
			}
		}
	})
	for name, tally := range tallies {
		t.Logf("%s: %s", name, tally)
	}
	all := tallies["all"]
	assert.Greater(t, all.deliveredKbps/all.feasibleKbps, 0.6)
	if *mobileShare >= 0.3 { // In a smaller sample, one unlucky session decides the scenario's thresholds.
		assert.Greater(t, all.deliveredKbps/all.feasibleKbps, 0.8)
		assert.Less(t, all.lateCount/all.sampleCount, 0.01)
		assert.Less(t, all.oscillatingCount/all.sessionCount, 0.05)
	}
}

// testWeakLink plays 20 sessions of the given length on a link with a round trip of 90 ms, and returns their tally.
func testWeakLink(t *testing.T, length time.Duration, listSteps func(run int) []scenario.BandwidthStep) (total mobileTally) {
	group := &scenario.ChannelGroup{LadderKbps: []float64{2500, 1200, 500}, AudioKbps: 64, FrameRate: 30, KeyframeInterval: time.Second}
	session := scenario.Session{End: length}
	for run := range 20 {
		testProtocols(t, func(t *testing.T, v *viewing) {
			time.Sleep(time.Duration(run) * 53 * time.Millisecond)
			v.playMobileSession(scenario.Network{RoundTrip: 90 * time.Millisecond}, session, listSteps(run))
			tally, chart := v.takeSamples(group, session, listSteps(run))
			t.Log(chart)
			total.merge(tally)
		}, client.ProtocolPush)
	}
	return total
}

func TestViewerJoinsOnASlowLinkWithinTwoSeconds(t *testing.T) {
	total := testWeakLink(t, 5*time.Second, func(run int) []scenario.BandwidthStep { return []scenario.BandwidthStep{{Kbps: 800 + 90*float64(run)}} })
	assert.Zero(t, total.lateCount)
}

func TestViewerCorrectsALowEstimateBeforeItPlays(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.lastMile.SetProfile(newLastMileProfile(5))
		v.initialBandwidth = 700_000
		v.createViewer(client.ProtocolPush)
		v.play(0)
		v.finish(5 * time.Second)
		assert.Equal(t, []client.Rung{0}, v.rungs)
	}, client.ProtocolPush)
}

func TestViewerDoesNotWaitForALostSYN(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
		v.play(time.Millisecond)
		v.lastMile.SetProfile(newLastMileProfile(20))
		v.finish(3 * time.Second)
		assert.Less(t, v.video[0].Start.Sub(v.joined), time.Second)
	}, client.ProtocolPush)
}

func TestViewerReturnsToVideoOnAMarginalLink(t *testing.T) {
	total := testWeakLink(t, 30*time.Second, func(run int) []scenario.BandwidthStep {
		return []scenario.BandwidthStep{{Kbps: 400}, {At: 5*time.Second + time.Duration(run)*37*time.Millisecond%time.Second, Kbps: 565}}
	})
	assert.Less(t, total.longestVideoWait, 2*time.Second)
	assert.Less(t, total.lateCount/total.sampleCount, 0.12, "share of the time without video")
}

func TestViewerResumesAudioAfterAnOutageOnAWeakLink(t *testing.T) {
	total := testWeakLink(t, 14*time.Second, func(run int) []scenario.BandwidthStep {
		start := 100*time.Millisecond + time.Duration(run)*173*time.Millisecond%(4*time.Second)
		return []scenario.BandwidthStep{{Kbps: 200}, {At: start}, {At: start + 4*time.Second + time.Duration(run)*37*time.Millisecond%(2*time.Second), Kbps: 200}}
	})
	assert.Less(t, total.longestSilence, 1500*time.Millisecond)
}

func TestViewerJoinsOnASlowLinkWithLongKeyframeIntervalsWithinTwoSeconds(t *testing.T) {
	for phase := range 20 {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.keyframeInterval, v.initialBandwidth = 20, 1_800_000
			v.lastMile.SetProfile(newLastMileProfile(1.8))
			v.createViewer(client.ProtocolPush)
			time.Sleep(time.Duration(phase) * mockPartDuration)
			v.play(0)
			v.finish(7 * time.Second)
			assert.Less(t, v.video[0].Start.Sub(v.joined), 2*time.Second)
			assertGapAtMost(t, time.Millisecond, v.video)
			assert.Equal(t, client.Rung(1), v.rungs[len(v.rungs)-1])
		}, client.ProtocolPush)
	}
}
