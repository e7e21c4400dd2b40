package edge

import (
	"context"
	"flag"
	"fmt"
	"maps"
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
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
	"github.com/sobel-market/livedge/internal/testbed/scenario"
)

var (
	mobileShare  = flag.Float64("mobile-share", 0.012, "share of the viewers of scenarios/mobile-viewers.yaml to simulate")
	mobileCharts = flag.Bool("mobile-charts", false, `print each session's samples: a rendition, "." for no video, "H" for hold, "L" for late`)
)

func isQuickRun() bool { return *mobileShare < 0.05 }

const sampleDuration = 200 * time.Millisecond

// virtualPath selects what the virtual edge gets and sees.
type virtualPath struct {
	isStreaming bool
	// isProxied shows the edge what the emulator's proxy mode does, instead of a model of TCP.
	isProxied bool
	// usesKernel runs in real time over the kernel's TCP, and needs the emulator's packet mode.
	usesKernel bool
	// proxyBufferSize, unless 0, puts a proxy with such a buffer for each connection between the edge and the model of TCP.
	proxyBufferSize int
}

// virtualSession is what one viewer played.
type virtualSession struct {
	group   *scenario.ChannelGroup
	network scenario.Network
	// steps are relative to the join.
	steps  []scenario.BandwidthStep
	length time.Duration
	// writeInterval is that of the edge in playOnEachPath.
	writeInterval time.Duration
	virtualPath
	joinTime     time.Time
	audio, video []client.ViewerPlayed
	pushCount    int
	protocol     client.Protocol
}

func (s *virtualSession) play(t *testing.T, edge *virtualEdge, path virtualPath) {
	lastMile := emulator.NewLastMile(emulator.Profile{})
	for index, step := range s.steps {
		conditions := emulator.Conditions{
			Delay: emulator.Duration(s.network.RoundTrip / 2), Jitter: emulator.Duration(s.network.Jitter), Loss: s.network.Loss, Mbps: step.Kbps / 1000, Partition: step.Kbps == 0,
		}
		if path.isProxied {
			conditions.Queue = emulator.Duration(emulator.FindReadAhead(conditions))
		}
		if index == 0 {
			lastMile.SetProfile(emulator.Profile{Conditions: conditions})
		} else {
			defer time.AfterFunc(step.At, func() { lastMile.SetProfile(emulator.Profile{Conditions: conditions}) }).Stop()
		}
	}
	defer lastMile.SetProfile(emulator.Profile{}) // A partition would keep the connections open.
	dial := edge.newDialer(lastMile, path)
	if path.proxyBufferSize > 0 {
		dial = edge.newProxyDialer(lastMile, path.proxyBufferSize)
	}
	viewer, err := client.NewViewer(client.ViewerOptions{
		EdgeURLs: []string{edge.url}, Channel: testChannel, Protocol: s.protocol, Dial: dial,
		Trace: client.ViewerTrace{
			OnPlayed: func(played client.ViewerPlayed) {
				if played.Track.IsVideo() {
					s.video = append(s.video, played)
				} else {
					s.audio = append(s.audio, played)
				}
			},
			OnResponse: func(response client.ViewerResponse) {
				if response.Kind == client.ViewerRequestPush {
					s.pushCount++
				}
			},
		},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), s.length)
	defer cancel()
	s.joinTime = time.Now()
	if err := viewer.Run(ctx); ctx.Err() == nil {
		assert.NoError(t, err)
	}
}

func (s *virtualSession) getKbps(at time.Duration) float64 {
	position, _ := slices.BinarySearchFunc(s.steps, max(at, 0)+1, func(step scenario.BandwidthStep, at time.Duration) int { return int(step.At - at) })
	return s.steps[max(0, position-1)].Kbps
}

// cover returns how long spans play in the sample from at, and the last one that does.
func (s *virtualSession) cover(spans []client.ViewerPlayed, at time.Duration) (played time.Duration, last client.ViewerPlayed) {
	start := s.joinTime.Add(at)
	position, _ := slices.BinarySearchFunc(spans, start, func(span client.ViewerPlayed, at time.Time) int { return span.End.Compare(at) })
	for _, span := range spans[position:] {
		if span.Start.Sub(start) >= sampleDuration {
			break
		}
		played, last = played+min(span.End.Sub(start), sampleDuration)-max(span.Start.Sub(start), 0), span
	}
	return played, last
}

// mobileTally sums the samples of sessions, as internal/testbed/checker defines them.
type mobileTally struct {
	feasibleKbps, deliveredKbps float64
	lateCount, lateJoinCount    int
	sessionCount, pushCount     int
	// ratedCount sessions are long enough to have a rate of switches.
	ratedCount, oscillatingCount int
	delays, firstFrames          []time.Duration
	// longestSilence and longestVideoWait count only time with a path. The second is net of a keyframe interval.
	longestSilence, longestVideoWait time.Duration
}

// add returns one character for each sample of s.
func (m *mobileTally) add(s *virtualSession) string {
	var chart strings.Builder
	var silence, videoWait time.Duration
	group, firstFrame := s.group, time.Hour
	lowestKbps := group.GetKbps(len(group.LadderKbps) - 1)
	if len(s.video) > 0 {
		firstFrame = s.video[0].Start.Sub(s.joinTime)
	}
	if s.steps[0].Kbps >= lowestKbps && s.length > 2*time.Second {
		m.firstFrames = append(m.firstFrames, firstFrame)
	}
	fmt.Fprintf(&chart, "%s %dms ", group.Name, min(firstFrame.Milliseconds(), 9999))
	for at, previousKbps := min(2*time.Second, firstFrame), -1.0; at+2*sampleDuration <= s.length; at += sampleDuration {
		kbps := s.getKbps(at)
		if kbps != previousKbps {
			fmt.Fprintf(&chart, "[%.0f]", kbps)
		}
		audioPlayed, audio := s.cover(s.audio, at)
		videoPlayed, video := s.cover(s.video, at)
		if previousKbps, silence = kbps, silence+sampleDuration-audioPlayed; audioPlayed > 0 || kbps == 0 {
			silence = 0
		}
		if videoWait += sampleDuration; videoPlayed > 0 || kbps < lowestKbps {
			videoWait = 0
		}
		m.longestSilence, m.longestVideoWait = max(m.longestSilence, silence), max(m.longestVideoWait, videoWait-group.KeyframeInterval)
		symbol, delay, deliveredKbps := ".", time.Hour, group.AudioKbps
		if audioPlayed < sampleDuration-2*time.Millisecond {
			symbol = "H"
		} else if videoPlayed >= sampleDuration-time.Duration(float64(time.Second)/group.FrameRate) {
			if symbol, delay, deliveredKbps = fmt.Sprint(video.Track.Rendition()), audio.Delay, group.GetKbps(video.Track.Rendition()); delay >= 1500*time.Millisecond {
				symbol = "L"
			}
		}
		if min(s.getKbps(at-2*time.Second), s.getKbps(at-time.Second), kbps, s.getKbps(at+sampleDuration)) < lowestKbps {
			chart.WriteString(strings.NewReplacer(".", "_", "H", "h").Replace(symbol))
			continue
		}
		if chart.WriteString(symbol); delay >= 1500*time.Millisecond {
			if m.lateCount++; at < 5*time.Second {
				m.lateJoinCount++
			}
		}
		feasibleKbps := group.GetKbps(slices.IndexFunc(group.LadderKbps, func(videoKbps float64) bool { return videoKbps+group.AudioKbps <= kbps }))
		m.delays, m.feasibleKbps, m.deliveredKbps = append(m.delays, delay), m.feasibleKbps+feasibleKbps, m.deliveredKbps+min(deliveredKbps, feasibleKbps)
	}
	if m.sessionCount, m.pushCount = m.sessionCount+1, m.pushCount+s.pushCount; s.length >= 10*time.Second {
		if m.ratedCount++; math.Ceil(float64(s.countSwitches())/s.length.Minutes()) > 4 {
			m.oscillatingCount++
		}
	}
	return chart.String()
}

func (s *virtualSession) countSwitches() int {
	return len(slices.CompactFunc(slices.Clone(s.video), func(a, b client.ViewerPlayed) bool { return a.Track == b.Track })) - 1
}

func findMedian(values []time.Duration) time.Duration {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/2].Round(time.Millisecond)
}

func (m *mobileTally) getLateShare() float64 { return float64(m.lateCount) / float64(len(m.delays)) }

func (m *mobileTally) String() string {
	return fmt.Sprintf("p50 %s, first frame %s, bitrate %.1f%%, out of budget %.2f%% (joins %.2f%%), over 4 switches a minute %.1f%%, %.2f responses, silence %s, video wait %s",
		findMedian(m.delays), findMedian(m.firstFrames), 100*m.deliveredKbps/m.feasibleKbps, 100*m.getLateShare(), 100*float64(m.lateJoinCount)/float64(len(m.delays)),
		100*float64(m.oscillatingCount)/float64(m.ratedCount), float64(m.pushCount)/float64(m.sessionCount), m.longestSilence.Round(time.Millisecond), m.longestVideoWait)
}

// runVirtualShow runs play in a bubble with an edge that has had the show of group for a while.
func runVirtualShow(t *testing.T, f *fixture, group *scenario.ChannelGroup, path virtualPath, play func(*testing.T, *virtualEdge)) {
	run := func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		edge := startVirtualEdge(ctx, t, f, group, path)
		time.Sleep(9 * time.Second)
		play(t, edge)
	}
	if path.usesKernel {
		run(t)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		run(t)
		time.Sleep(2 * time.Minute) // The emulator's connections close after their delay.
	})
}

// listMobileSessions returns the sessions of the push viewers of s by channel group, each with its start.
func listMobileSessions(s *scenario.Scenario) map[*scenario.ChannelGroup]map[*virtualSession]time.Duration {
	sessions, channels := map[*scenario.ChannelGroup]map[*virtualSession]time.Duration{}, s.ListChannels()
	for cohortIndex, cohort := range s.Viewers {
		for audience, index := s.NewAudience(cohortIndex), 0; index < audience.ViewerCount() && cohort.Protocol != scenario.ProtocolHLS; index++ {
			viewer := audience.NewViewer(index)
			for _, session := range viewer.ListSessions() {
				added := &virtualSession{
					group: channels[session.Channel].Group, network: cohort.Network, length: session.End - session.Start,
					steps: cohort.Network.DrawBandwidth(viewer.Random, session.Start, session.End, session.Events),
				}
				for index := range added.steps {
					added.steps[index].At -= session.Start
				}
				if sessions[added.group] == nil {
					sessions[added.group] = map[*virtualSession]time.Duration{}
				}
				sessions[added.group][added] = session.Start
			}
		}
	}
	return sessions
}

func simulateMobileViewers(t *testing.T, f *fixture, path virtualPath) *mobileTally {
	s, err := scenario.Load("../../../scenarios/mobile-viewers.yaml", func(s *scenario.Scenario) {
		if s.Scale.Viewers = *mobileShare; isQuickRun() {
			s.Duration = 20 * time.Second
		}
	})
	require.NoError(t, err)
	sessions := listMobileSessions(s)
	t.Run("shows", func(t *testing.T) {
		for group, starts := range sessions {
			shardSize := 40
			if path.usesKernel {
				shardSize = len(starts)
			}
			for shard := range slices.Chunk(slices.Collect(maps.Keys(starts)), shardSize) {
				t.Run(group.Name, func(t *testing.T) {
					t.Parallel()
					runVirtualShow(t, f, group, path, func(t *testing.T, edge *virtualEdge) {
						var viewers sync.WaitGroup
						for _, session := range shard {
							viewers.Go(func() {
								time.Sleep(starts[session])
								session.play(t, edge, path)
							})
						}
						viewers.Wait()
					})
				})
			}
		}
	})
	tallies := map[string]*mobileTally{"all": {}}
	for group, starts := range sessions {
		for session := range starts {
			for _, name := range []string{"group " + group.Name, "round trip " + session.network.RoundTrip.String()} {
				if tallies[name] == nil {
					tallies[name] = new(mobileTally)
				}
				tallies[name].add(session)
			}
			if chart := tallies["all"].add(session); *mobileCharts {
				t.Log(chart)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(tallies)) {
		t.Logf("%s: %s", name, tallies[name])
	}
	return tallies["all"]
}

var virtualPaths = map[string]virtualPath{
	"chunks": {isStreaming: true}, "parts": {}, "proxied chunks": {isStreaming: true, isProxied: true}, "proxied parts": {isProxied: true},
}

// TestViewersOnMobileLinks plays the push sessions of scenarios/mobile-viewers.yaml in virtual time, with the real edge and the Go viewer.
func TestViewersOnMobileLinks(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	for name, path := range virtualPaths {
		if isQuickRun() && path.isStreaming != path.isProxied {
			continue // A quick run has each kind of feed and of socket once.
		}
		t.Run(name, func(t *testing.T) {
			all := simulateMobileViewers(t, f, path)
			assert.Greater(t, all.deliveredKbps/all.feasibleKbps, 0.6)
			assert.Less(t, all.longestSilence, 2*time.Second)
			if *mobileShare >= 0.15 && path.isProxied { // In a smaller sample, one unlucky session decides the scenario's thresholds.
				assert.Greater(t, all.deliveredKbps/all.feasibleKbps, 0.8)
				assert.Less(t, all.getLateShare(), 0.01)
				assert.Less(t, float64(all.oscillatingCount)/float64(all.ratedCount), 0.05)
			}
		})
	}
}

// TestViewersOverKernelTCP is TestViewersOnMobileLinks in real time, with real packets.
func TestViewersOverKernelTCP(t *testing.T) {
	if !emulator.IsPacketMode() {
		t.Skip("run the test binary under `livedge emulate packets`, with -mobile-share 0.1")
	}
	all := simulateMobileViewers(t, newFixture(t, servicetest.Options{}), virtualPath{isStreaming: true, usesKernel: true})
	assert.Greater(t, all.deliveredKbps/all.feasibleKbps, 0.8)
	assert.Less(t, all.longestSilence, 2*time.Second)
	assert.Less(t, all.getLateShare(), 0.01)
	assert.Less(t, float64(all.oscillatingCount)/float64(all.ratedCount), 0.05)
}

// playOnEachPath plays a copy of model on each of virtualPaths, and passes it to check.
func playOnEachPath(t *testing.T, model virtualSession, check func(*testing.T, *virtualSession)) {
	f := newFixture(t, servicetest.Options{})
	f.service.admission.writeInterval.Store(int64(model.writeInterval))
	model.group = &scenario.ChannelGroup{LadderKbps: []float64{2500, 1200, 500}, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 30, KeyframeInterval: time.Second}
	for name, path := range virtualPaths {
		t.Run(name, func(t *testing.T) {
			session := model
			session.virtualPath = path
			runVirtualShow(t, f, session.group, path, func(t *testing.T, edge *virtualEdge) { session.play(t, edge, path) })
			t.Log(new(mobileTally).add(&session))
			check(t, &session)
		})
	}
}

func TestEdgeStepsDownWithoutARequest(t *testing.T) {
	checkStepDown(t, `0+\[1900\]0*(\.0*){0,2}1+$`)
}

// A whole part overflows the link's buffer, and its repair is late.
func TestStepDownOfWholePartsCostsOneSampleOfVideo(t *testing.T) {
	knownbug.ExpectFailure(t, "K89", func(t *testing.T) { checkStepDown(t, stepDownChart) })
}

// stepDownChart has at most one sample without video.
const stepDownChart = `0+\[1900\]0*\.?1+$`

// checkStepDown requires wholePartChart of whole parts on a direct path, and stepDownChart on every other path.
func checkStepDown(t *testing.T, wholePartChart string) {
	steps := []scenario.BandwidthStep{{Kbps: 8000}, {At: 6 * time.Second, Kbps: 1900}}
	playOnEachPath(t, virtualSession{network: scenario.Network{RoundTrip: 60 * time.Millisecond}, steps: steps, length: 12 * time.Second}, func(t *testing.T, s *virtualSession) {
		var tally mobileTally
		expected := stepDownChart
		if !s.isStreaming && !s.isProxied {
			expected = wholePartChart
		}
		require.Regexp(t, expected, tally.add(s))
		require.Equal(t, 1, s.pushCount)
	})
}

func TestAudioContinuesAndVideoReturnsAfterACollapse(t *testing.T) {
	steps := []scenario.BandwidthStep{{Kbps: 20_000}, {At: 5 * time.Second, Kbps: 130}, {At: 15 * time.Second, Kbps: 20_000}}
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			playOnEachPath(t, virtualSession{network: scenario.Network{RoundTrip: roundTrip}, steps: steps, length: 25 * time.Second}, func(t *testing.T, s *virtualSession) {
				var tally mobileTally
				require.Regexp(t, `0{5}$`, tally.add(s))
				require.Less(t, tally.longestVideoWait, 5*time.Second)
				for index, played := range s.audio[1:] {
					require.Less(t, played.Start.Sub(s.audio[index].End), 2*time.Second, "silence")
					require.Less(t, played.Delay, 2*time.Second, "age of the audio")
				}
			})
		})
	}
}

func TestLongerChunksOfABusyEdgeCauseNoStepDown(t *testing.T) {
	model := virtualSession{
		network: scenario.Network{RoundTrip: 10 * time.Millisecond}, steps: []scenario.BandwidthStep{{Kbps: 20_000}}, length: 10 * time.Second, writeInterval: 190 * time.Millisecond,
	}
	playOnEachPath(t, model, func(t *testing.T, s *virtualSession) {
		var tally mobileTally
		require.Regexp(t, `\]0+$`, tally.add(s))
		if s.isStreaming {
			require.Less(t, findMedian(tally.delays), 600*time.Millisecond, "each write has the whole interval")
		}
	})
}

func TestJoinOnAFastLinkStartsAtItsPlayoutTarget(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	group := &scenario.ChannelGroup{LadderKbps: []float64{2500, 1200, 500}, AudioKbps: 64, AudioSampleRate: 48000, FrameRate: 30, KeyframeInterval: 4 * time.Second}
	path := virtualPath{isStreaming: true, isProxied: true}
	runVirtualShow(t, f, group, path, func(t *testing.T, edge *virtualEdge) {
		for range 19 { // The joins are spread over the keyframe interval.
			session := virtualSession{network: scenario.Network{RoundTrip: 40 * time.Millisecond}, steps: []scenario.BandwidthStep{{Kbps: 40_000}}, length: 1470 * time.Millisecond}
			session.play(t, edge, path)
			require.NotEmpty(t, session.video)
			assert.Less(t, session.video[0].Delay, virtualChunkDelay+250*time.Millisecond)
		}
	})
}
