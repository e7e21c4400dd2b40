package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
)

// describeReportedChannel returns the status of the first site after it has
// reported one channel, as change leaves it, for several rounds.
func describeReportedChannel(t *testing.T, change func(*plan.ChannelReport)) (SiteStatus, FeedStatus) {
	s := newSimulation(t, 1, cluster.Capacity{}, config.Testing{})
	for range 5 {
		s.now = s.now.Add(RoundInterval)
		report := s.buildEdgeReport(s.sites[0])
		change(report.Channel("ch0"))
		s.planner.Observe(s.now, "a", report)
		s.planner.RunRound(s.now, s.inputs)
	}
	return s.planner.DescribeRegion().Sites[0], s.planner.DescribeChannel("ch0").Sites[0]
}

func TestLateVideoIsNotReportedAsPlayoutDelay(t *testing.T) {
	t.Parallel()
	reportLateVideo := func(track media.Track) func(*plan.ChannelReport) {
		return func(channel *plan.ChannelReport) {
			channel.ReadyAge, channel.HLSViewers = plan.Delay{Count: 5, Max: 4 * time.Second}, 0
			clear(channel.Viewers[:])
			channel.Viewers[track] = 10
		}
	}
	site, feed := describeReportedChannel(t, reportLateVideo(media.TrackVideo0))
	require.Nil(t, site.Delay, "no player has reported")
	require.Nil(t, feed.Delay)
	require.Equal(t, StateDegraded, site.State)
	require.Equal(t, 10, site.LateViewers)
	for _, hop := range feed.Waterfall {
		require.GreaterOrEqual(t, hop.Delay, 0.0, hop.Name)
	}

	site, _ = describeReportedChannel(t, reportLateVideo(media.TrackAudio))
	require.Nil(t, site.Delay)
	require.Equal(t, 10, site.LateViewers)
}

func TestViewersOfAShowWithoutVideoAreNotLate(t *testing.T) {
	t.Parallel()
	site, _ := describeReportedChannel(t, func(channel *plan.ChannelReport) {
		channel.Viewers = [media.TrackCount]int{media.TrackAudio: 10}
		channel.Bitrates = [media.TrackCount]int{media.TrackAudio: 64000}
	})
	require.Zero(t, site.LateViewers)
}

func TestStatusFollowsWhatPlayersPlay(t *testing.T) {
	t.Parallel()
	newReport := func(track media.Track, milliseconds time.Duration) plan.PlayerReport {
		return plan.PlayerReport{Track: track, Delay: milliseconds * time.Millisecond}
	}
	onTime := newReport(media.TrackVideo0, 900)
	for name, test := range map[string]struct {
		delivered     media.Track
		players       []plan.PlayerReport
		viewers       map[string]int
		lateCount     int
		expectedDelay *float64
	}{
		"on time":              {media.TrackVideo0, []plan.PlayerReport{onTime}, map[string]int{"v0": 10}, 0, new(900.0)},
		"without reports":      {media.TrackVideo0, nil, map[string]int{"v0": 10}, 0, nil},
		"half over the budget": {media.TrackVideo0, []plan.PlayerReport{onTime, newReport(media.TrackVideo0, 1700)}, map[string]int{"v0": 10}, 5, new(1700.0)},
		"video is not played":  {media.TrackVideo0, []plan.PlayerReport{onTime, newReport(media.TrackAudio, 900)}, map[string]int{"v0": 5, RungAudioOnly: 5}, 5, new(900.0)},
		"players hold":         {media.TrackVideo0, []plan.PlayerReport{newReport(media.TrackIndex, 720)}, map[string]int{RungHold: 10}, 10, nil},
		"the site has stalled": {media.TrackIndex, []plan.PlayerReport{onTime}, map[string]int{RungHold: 10}, 10, nil},
	} {
		// The same viewers are late whatever the cause, and only a fault of the delivery degrades the site.
		for shortfall, causes := range map[plan.Shortfall]LateCauses{
			plan.ShortfallNone: {LastMile: test.lateCount}, plan.ShortfallHost: {Host: test.lateCount}, plan.ShortfallDelivery: {Delivery: test.lateCount},
		} {
			site, feed := describeReportedChannel(t, func(channel *plan.ChannelReport) {
				channel.Viewers, channel.HLSViewers, channel.Players, channel.Shortfall = [media.TrackCount]int{}, 0, test.players, shortfall
				channel.Viewers[test.delivered] = 10
			})
			expected := Playback{Viewers: test.viewers, LateViewers: test.lateCount, LateByCause: causes, Delay: test.expectedDelay}
			require.Equal(t, expected, site.Playback, name)
			require.Equal(t, expected, feed.Playback, name)
			require.Equal(t, causes.Delivery == 0, site.State == StateHealthy, name)
		}
	}
}

func TestDelayIsAttributedToThePathThatAddsIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		uplink, readyAge, roundTrip, playerBuffer time.Duration
		expected                                  LateCauses
	}{
		"slow uplink":       {1400, 1600, 40, 0, LateCauses{Host: 10}},
		"slow backhaul":     {100, 1600, 40, 0, LateCauses{Delivery: 10}},
		"distant viewers":   {100, 300, 2400, 0, LateCauses{LastMile: 10}},
		"buffering players": {100, 300, 40, 1800, LateCauses{LastMile: 10}},
	} {
		site, _ := describeReportedChannel(t, func(channel *plan.ChannelReport) {
			channel.Viewers, channel.HLSViewers = [media.TrackCount]int{media.TrackVideo0: 10}, 0
			channel.Uplink, channel.ReadyAge = newDelay(test.uplink), newDelay(test.readyAge)
			channel.LastMileRoundTrip, channel.PlayerBuffer = test.roundTrip*time.Millisecond, test.playerBuffer*time.Millisecond
		})
		require.Equal(t, test.expected, site.LateByCause, name)
	}
}

func newDelay(milliseconds time.Duration) plan.Delay {
	return plan.Delay{Count: 5, Max: milliseconds * time.Millisecond}
}

func TestWaterfallJoinsTheHopsThatWereNotMeasured(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		savedAge, relayAge, readyAge plan.Delay
		expected                     []Hop
	}{
		"every age is known":          {newDelay(180), newDelay(200), newDelay(300), []Hop{{"save", 80, nil}, {"link_to_region", 20, nil}, {"link_to_site", 100, nil}}},
		"the region has no relay":     {readyAge: newDelay(300), expected: []Hop{{"link_to_site", 200, []string{"save", "link_to_region"}}}},
		"only audio reaches the site": {savedAge: newDelay(180), relayAge: newDelay(200), expected: []Hop{{"save", 80, nil}, {"link_to_region", 20, nil}, {"link_to_site", 700, nil}}},
		"the ages contradict":         {newDelay(90), newDelay(200), newDelay(300), []Hop{{"link_to_region", 100, []string{"save"}}, {"link_to_site", 100, nil}}},
	} {
		_, feed := describeReportedChannel(t, func(channel *plan.ChannelReport) {
			channel.Uplink, channel.EntryAge = newDelay(100), newDelay(900)
			channel.SavedAge, channel.RelayAge, channel.ReadyAge = test.savedAge, test.relayAge, test.readyAge
		})
		links := slices.DeleteFunc(feed.Waterfall, func(hop Hop) bool { return hop.Name != "save" && !strings.HasPrefix(hop.Name, "link_") })
		require.Equal(t, test.expected, links, name)
	}
}

func TestSiteThatViewersLeftInACongestionStaysDegraded(t *testing.T) {
	t.Parallel()
	for _, allViewersReturn := range []bool{false, true} {
		s := newSimulation(t, 3, cluster.Capacity{}, config.Testing{})
		s.run(20)
		s.congested = true
		s.run(2)
		s.congested, s.channelCount = false, 0
		s.run(600)
		require.Equal(t, []string{"the backhaul was congested, and has carried less since"}, s.planner.DescribeRegion().Sites[0].Problems)
		if allViewersReturn {
			s.channelCount = 4
			s.run(1)
		} else {
			s.channelCount = 1
			s.run(59)
			require.Equal(t, StateDegraded, s.planner.DescribeRegion().Sites[0].State)
			s.run(1)
		}
		require.Equal(t, StateHealthy, s.planner.DescribeRegion().Sites[0].State)
	}
}

func TestSilentSiteIsUnknownToANewPlanner(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, cluster.Capacity{}, config.Testing{})
	s.silentSite = "a"
	s.run(1)
	require.Equal(t, StateUnknown, s.planner.DescribeRegion().Sites[0].State)
	s.run(2)
	require.Equal(t, StateUnreachable, s.planner.DescribeRegion().Sites[0].State)
}

func TestVideoReturnsRightAfterAPinToAudioIsRemoved(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 3, cluster.Capacity{}, config.Testing{})
	s.run(60)
	s.pins["ch0"] = &Pin{Assignment: plan.Assignment{Cut: s.plan.Lookup("ch0", "a").Cut, RenditionCap: plan.AudioOnly}}
	s.run(3)
	delete(s.pins, "ch0")
	s.run(3)
	require.Zero(t, s.plan.Lookup("ch0", "a").RenditionCap)
	require.Zero(t, s.reversals)
	require.Greater(t, s.planner.DescribeChannel("ch0").Sites[0].Dwell, int64(30_000))
}

func TestFeedIsListedWhileNoVideoArrives(t *testing.T) {
	t.Parallel()
	_, feed := describeReportedChannel(t, func(channel *plan.ChannelReport) {
		channel.Viewers, channel.ReadyAge = [media.TrackCount]int{media.TrackAudio: 4}, plan.Delay{}
	})
	require.Equal(t, map[string]int{RungAudioOnly: 4}, feed.Viewers)
	require.Empty(t, feed.Waterfall)
}

func TestSizedDelayAgreesWithLateViewers(t *testing.T) {
	t.Parallel()
	layout, err := topology.Load("../topology/default.yaml")
	require.NoError(t, err)
	for _, hlsShare := range []float64{0, 0.005, 0.1, 1} {
		workload := DefaultWorkload()
		workload.ChannelCount, workload.ViewerCount, workload.HLSShare, workload.Budget = 20, 60000, hlsShare, 800
		sizings, err := SizeTopology(layout, workload)
		require.NoError(t, err)
		for _, region := range sizings {
			for _, site := range region.Sites {
				require.Equal(t, 100*site.LateViewers > site.Viewers, site.Delay > workload.Budget, "%+v", site)
			}
		}
	}
}

func TestRegionalNodeThatShedsVideoIsCounted(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, cluster.Capacity{}, config.Testing{})
	for _, expected := range []int{1, 0} {
		s.now = s.now.Add(RoundInterval)
		s.planner.Observe(s.now, regionalNode, &plan.Report{Interval: time.Second, Degraded: expected > 0})
		s.planner.RunRound(s.now, s.inputs)
		require.Equal(t, expected, s.planner.DescribeRegion().SheddingNodes)
	}
}
