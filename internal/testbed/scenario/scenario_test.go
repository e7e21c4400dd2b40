package scenario

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const minimalFile = "duration: 100s\nchannels: [{name: shows, count: 200}]\n"

func loadText(t *testing.T, text string) (*Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path, nil)
}

func mustLoad(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := loadText(t, minimalFile+text)
	require.NoError(t, err)
	return s
}

func listAllSessions(s *Scenario) (sessions [][]Session) {
	audience := s.NewAudience(0)
	for index := range audience.ViewerCount() {
		sessions = append(sessions, audience.NewViewer(index).ListSessions())
	}
	return sessions
}

func TestEveryShippedScenarioLoads(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path, nil)
		assert.NoError(t, err)
	}
}

func TestErrorsNameFileLineAndKey(t *testing.T) {
	const viewers = "viewers: [{count: 1}]\n"
	for text, expected := range map[string]string{
		"viewers:\n  - count: 1\n    transport: hls\n":                           `[5:5] unknown field "transport"`,
		"viewers:\n  - count: 1\n    protocol: dash\n":                           `test.yaml:5: viewers[0].protocol: "dash" must be one of`,
		"viewers:\n  - count: 1\n    network:\n      loss: 3\n":                  "test.yaml:6: viewers[0].network.loss: 3 must be from 0 to 0.5",
		"viewers:\n  - name: a\n":                                                "test.yaml:4: viewers[0].count: exactly one of",
		viewers + "faults:\n  - {at: 1s, kind: kill, target: site/paris}\n":      `test.yaml:5: faults[0].target: "site/paris" matches no node`,
		viewers + "faults:\n  - {kind: pause, target: site/miami, loss: 0.1}\n":  `faults[0].kind: "pause" does not take delay`,
		viewers + "faults:\n  - {kind: kill, target: origin/ch200}\n":            `"origin/ch200" names no channel`,
		viewers + "thresholds:\n  - {figure: skips, max: 0, cohort: nobody}\n":   `test.yaml:5: thresholds[0].cohort: "nobody"`,
		viewers + "scale: {viewers: -1}\n":                                       "test.yaml:4: scale.viewers: -1 must be",
		"viewers: [{count: 1, events: [{action: switch, channel: concerts}]}]\n": `"concerts" names no channel and no group`,
	} {
		_, err := loadText(t, minimalFile+text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestByteOrderMarkAndCRLF(t *testing.T) {
	convert := func(text string) string { return "\ufeff" + strings.ReplaceAll(minimalFile+text, "\n", "\r\n") }
	s, err := loadText(t, convert("viewers:\n  - count: 7\n"))
	require.NoError(t, err)
	assert.Equal(t, 7, s.Viewers[0].Count)
	_, err = loadText(t, convert("viewers:\n  - count: -7\n"))
	assert.ErrorContains(t, err, "test.yaml:4: viewers[0].count")
}

func TestScale(t *testing.T) {
	s := mustLoad(t, "scale: {viewers: 0.1, channels: 0.5, sites: 2, nodes: 3, payload: 0.1}\nviewers: [{count: 1000, network: {kbps: 5000}}]\n")
	assert.Equal(t, "reduced-payload", s.PayloadLabel())
	assert.Len(t, s.ListChannels(), 100)
	assert.Len(t, s.Topology.Sites, 12)
	assert.Equal(t, 3, s.Topology.Sites[0].Nodes)
	assert.Equal(t, []float64{250, 120, 50}, s.Channels[0].LadderKbps)
	assert.Equal(t, 100, s.Viewers[0].Count)
	assert.InDelta(t, 500, s.Viewers[0].Network.Kbps, 1e-9)
}

func TestSessionsFollowTheCohort(t *testing.T) {
	const text = "viewers: [{count: 4000, ramp: 10s, session_length: 20s}]\n"
	viewers := listAllSessions(mustLoad(t, text))
	require.Equal(t, viewers, listAllSessions(mustLoad(t, text)))
	require.NotEqual(t, viewers, listAllSessions(mustLoad(t, text+"seed: 2\n")))
	var sessionCount, topChannelCount, steadyJoinCount float64
	for _, sessions := range viewers {
		require.Less(t, sessions[0].Start, 10*time.Second)
		require.Equal(t, 100*time.Second, sessions[len(sessions)-1].End)
		for index, session := range sessions {
			require.True(t, index == 0 || sessions[index-1].End == session.Start)
			require.Equal(t, session.Channel < 2, session.Popularity == PopularityTop)
			require.Equal(t, session.Channel >= 100, session.Popularity == PopularityTail)
			if sessionCount++; session.Channel == 0 {
				topChannelCount++
			}
			if session.Start >= 50*time.Second {
				steadyJoinCount++
			}
		}
	}
	const harmonicNumber200 = 5.878
	assert.InEpsilon(t, 1/harmonicNumber200, topChannelCount/sessionCount, 0.05)
	assert.InEpsilon(t, 4000.0/20*50, steadyJoinCount, 0.05)
}

func TestArrivalsAndMassSwitch(t *testing.T) {
	arrivals := listAllSessions(mustLoad(t, "viewers: [{arrivals_per_second: 10, start: 50s, session_length: 5s}]\n"))
	assert.Len(t, arrivals, 500)
	assert.Len(t, arrivals[0], 1)
	switchCount := 0
	for _, sessions := range listAllSessions(mustLoad(t, "viewers: [{count: 1000, events: [{at: 30s, over: 1s, share: 0.4, action: switch, channel: ch199}]}]\n")) {
		if len(sessions) == 2 {
			switchCount++
			assert.Equal(t, 199, sessions[1].Channel)
			assert.InDelta(t, 30.5, sessions[1].Start.Seconds(), 0.5)
		}
	}
	assert.InEpsilon(t, 400, switchCount, 0.1)
}

func TestDrawBandwidth(t *testing.T) {
	random := (&Scenario{}).NewRandom(0, 0)
	limit := []ViewerEvent{{At: 2 * time.Second, For: time.Second, Action: ViewerLimit, Kbps: 150}}
	assert.Equal(t, []BandwidthStep{{0, math.Inf(1)}, {2 * time.Second, 150}, {3 * time.Second, math.Inf(1)}}, Network{}.DrawBandwidth(random, 0, time.Minute, limit))
	steps := Network{Kbps: 4000, MinKbps: 200, ChangeEvery: time.Second}.DrawBandwidth(random, 0, time.Hour, nil)
	assert.InEpsilon(t, 3600, len(steps), 0.05)
	for _, step := range steps {
		require.InDelta(t, 2100, step.Kbps, 1900)
	}
}

func TestFaultsExpand(t *testing.T) {
	const viewers = "viewers: [{count: 1}]\n"
	cycles := mustLoad(t, viewers+"faults: [{at: 10s, for: 11s, kind: partition, target: site/miami, on: 2s, off: 3s}]\n").Faults
	require.Len(t, cycles, 3)
	assert.Equal(t, Fault{At: 20 * time.Second, For: time.Second, Kind: FaultPartition, Target: "site/miami"}, cycles[2])
	assert.Len(t, mustLoad(t, viewers+"rolling_restart: {interval: 5s, downtime: 1s}\n").Faults, 15)

	s := mustLoad(t, viewers+"random_faults: {max_length: 1s, gap: 1s}\n")
	require.Len(t, s.Faults, 50)
	for index, fault := range s.Faults {
		v := newValidator()
		s.validateFault(v, fault)
		require.NoError(t, *v.first)
		require.True(t, index == 0 || s.Faults[index-1].End() < fault.At)
	}
}

func TestAudioCapCountsTheCrossingChannels(t *testing.T) {
	s := mustLoad(t, "viewers: [{count: 1000000, popularity: {distribution: uniform}}]\n")
	getCap := func(target Target) float64 {
		return s.EstimateTraffic().GetCapKbps(Fault{Target: target, AudioMultiple: 2})
	}
	assert.InDelta(t, 2*64*200, getCap("site/miami"), 1)
	// 66 channels leave eu-west for two followers and two relays, and 134 enter it for one of each.
	assert.InDelta(t, 2*64*268, getCap("region/eu-west"), 1)
}

func FuzzLoad(f *testing.F) {
	f.Add(minimalFile + "viewers: [{count: 1}]\nfaults: [{kind: kill, target: leader/site}]\n")
	f.Fuzz(func(t *testing.T, text string) { _, _ = loadText(t, text) })
}
