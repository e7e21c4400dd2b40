package placement

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
)

// largeRegion has 2,000 channels that are watched on all nodes of 7 sites of 5 nodes.
type largeRegion struct {
	inputs  Inputs
	reports map[string][]byte
}

func newLargeRegion(capacity cluster.Capacity) largeRegion {
	const channelCount, siteCount, nodesPerSite = 2000, 7, 5
	random := rand.New(rand.NewPCG(1, 1))
	drawAge := func() plan.Delay {
		return plan.Delay{Count: 5, Max: time.Duration(200+random.IntN(50)) * time.Millisecond}
	}
	nodes, reports := []cluster.Node{}, map[string][]byte{}
	for number := range siteCount * nodesPerSite {
		node := cluster.Node{Name: fmt.Sprint("edge-", number), Role: cluster.RoleEdge, Region: testRegion, Site: fmt.Sprint("site-", number/nodesPerSite), Capacity: capacity}
		report := &plan.Report{Interval: time.Second, CPUTime: 1700 * time.Millisecond}
		for index := range channelCount {
			channel := report.Channel(formatChannel(index))
			channel.Bitrates[media.TrackAudio], channel.ReadyAge, channel.Uplink = 64000, drawAge(), drawAge()
			for rendition, bitrate := range buildLadder(nil) {
				channel.Bitrates[media.VideoTrack(rendition)] = int(bitrate * (0.9 + 0.2*random.Float64()))
			}
			channel.Viewers[media.TrackVideo0] = 1 + 800/(index+1)
			channel.HLSViewers = channel.Viewers[media.TrackVideo0] / 10
			if index%nodesPerSite == number%nodesPerSite {
				channel.Upstream, channel.Active.Cut = regionalNode, plan.DefaultCut
			}
		}
		nodes, reports[node.Name] = append(nodes, node), report.Encode()
	}
	findChannel := func(string) (*cluster.Channel, *Pin) { return nil, nil }
	return largeRegion{Inputs{Members: cluster.NewMembers(cluster.Membership{Nodes: nodes}), FindChannel: findChannel}, reports}
}

// BenchmarkRound measures a controller's work in one second: decoding the
// reports, the round and its status.
func BenchmarkRound(b *testing.B) {
	for _, variant := range []struct {
		name     string
		capacity cluster.Capacity
	}{
		{"unlimited", cluster.Capacity{}},
		{"cpu", cluster.Capacity{CPUCores: 2, Viewers: 10000}},
		{"backhaul", cluster.Capacity{CPUCores: 4, BackhaulBitsPerSecond: 600e6}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			region, now := newLargeRegion(variant.capacity), time.Unix(1e9, 0)
			planner, err := NewPlanner(now, testRegion, &plan.Plan{}, config.Testing{})
			require.NoError(b, err)
			reports := map[string]*plan.Report{}
			var roundTime time.Duration
			for b.Loop() {
				now = now.Add(RoundInterval)
				for node, encoded := range region.reports {
					reports[node] = cmp.Or(reports[node], &plan.Report{})
					require.NoError(b, reports[node].Decode(encoded))
					planner.Observe(now, node, reports[node])
				}
				start := time.Now()
				planner.RunRound(now, region.inputs)
				roundTime += time.Since(start)
				planner.DescribeRegion()
			}
			b.ReportMetric(toMilliseconds(roundTime)/float64(b.N), "round-ms")
		})
	}
}

// BenchmarkDescribeChannels measures a controller's answer to one request for the channel list.
func BenchmarkDescribeChannels(b *testing.B) {
	region, now := newLargeRegion(cluster.Capacity{}), time.Unix(1e9, 0)
	planner, err := NewPlanner(now, testRegion, &plan.Plan{}, config.Testing{})
	require.NoError(b, err)
	for node, encoded := range region.reports {
		report := &plan.Report{}
		require.NoError(b, report.Decode(encoded))
		planner.Observe(now, node, report)
	}
	planner.RunRound(now, region.inputs)
	for b.Loop() {
		answer, err := json.Marshal(planner.DescribeChannels())
		require.NoError(b, err)
		b.ReportMetric(float64(len(answer)), "bytes")
	}
}
