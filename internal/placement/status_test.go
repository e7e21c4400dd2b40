package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/plan"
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
	require.Equal(t, maxPlayerDelay, site.Delay)
	require.Equal(t, maxPlayerDelay, feed.Delay)
	require.Equal(t, 10, site.LateViewers)
	for _, hop := range feed.Waterfall {
		require.GreaterOrEqual(t, hop.Delay, 0.0, hop.Name)
	}

	site, _ = describeReportedChannel(t, reportLateVideo(media.TrackAudio))
	require.Zero(t, site.Delay)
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
