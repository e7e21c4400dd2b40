package placement

import (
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
		delivered media.Track
		players   []plan.PlayerReport
		expected  Playback
	}{
		"on time":              {media.TrackVideo0, []plan.PlayerReport{onTime}, Playback{map[string]int{"v0": 10}, 0, new(900.0)}},
		"without reports":      {media.TrackVideo0, nil, Playback{map[string]int{"v0": 10}, 0, nil}},
		"half over the budget": {media.TrackVideo0, []plan.PlayerReport{onTime, newReport(media.TrackVideo0, 1700)}, Playback{map[string]int{"v0": 10}, 5, new(1700.0)}},
		"video is not played":  {media.TrackVideo0, []plan.PlayerReport{onTime, newReport(media.TrackAudio, 900)}, Playback{map[string]int{"v0": 5, RungAudioOnly: 5}, 5, new(900.0)}},
		"players hold":         {media.TrackVideo0, []plan.PlayerReport{newReport(media.TrackIndex, 720)}, Playback{map[string]int{RungHold: 10}, 10, nil}},
		"the site has stalled": {media.TrackIndex, []plan.PlayerReport{onTime}, Playback{map[string]int{RungHold: 10}, 10, nil}},
	} {
		site, feed := describeReportedChannel(t, func(channel *plan.ChannelReport) {
			channel.Viewers, channel.HLSViewers, channel.Players = [media.TrackCount]int{}, 0, test.players
			channel.Viewers[test.delivered] = 10
		})
		require.Equal(t, test.expected, site.Playback, name)
		require.Equal(t, test.expected, feed.Playback, name)
		require.Equal(t, test.expected.LateViewers == 0, site.State == StateHealthy, name)
	}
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
