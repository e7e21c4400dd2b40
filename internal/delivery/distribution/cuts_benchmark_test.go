package distribution

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/hls"
	"github.com/sobel-market/livedge/internal/system/threads"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

const (
	benchmarkChannelCount = 8
	framesPerPart         = 6
	// benchmarkSaveDelay is the time from a cut until the origin knows that the part is saved.
	benchmarkSaveDelay = 15 * time.Millisecond
)

var benchmarkBitrates = map[media.Track]int{topTrack: 2_500_000, middleTrack: 1_200_000, lowTrack: 500_000}

// BenchmarkCuts measures each cut over a real transport and an emulated backhaul
// with a round trip of 30 ms. A hot channel has viewers and playlists on every
// rendition, and a tail channel has push viewers on the top one. One iteration is
// one second: run it with -benchtime 20x.
func BenchmarkCuts(b *testing.B) {
	audiences := map[string]Demand{
		"hot":  {Tracks: allTracks, Playlists: allTracks.With(media.TrackAudio)},
		"tail": {Tracks: newTrackSet(topTrack)},
	}
	for _, audience := range []string{"hot", "tail"} {
		demandedMbps := 0.0
		for track := range audiences[audience].Tracks.All() {
			demandedMbps += benchmarkChannelCount * float64(benchmarkBitrates[track]) / 1e6
		}
		links := map[string]emulator.Conditions{
			"healthy": {}, "slow": {Delay: emulator.Duration(100 * time.Millisecond)}, "lossy": {Loss: 0.03}, "capped": {Mbps: 1.5 * demandedMbps},
		}
		for _, link := range []string{"healthy", "slow", "lossy", "capped"} {
			for cut := range plan.Cut(plan.CutCount) {
				b.Run(fmt.Sprintf("%s/%s/cut%d", audience, link, cut), func(b *testing.B) { measureCut(b, cut, audiences[audience], links[link]) })
			}
		}
	}
}

func startBenchmarkHubs(b *testing.B, cut plan.Cut, conditions emulator.Conditions) map[Tier]*Hub {
	proxyAddress := servicetest.ReserveAddress(b)
	proxies := emulator.AssignDialProxies(proxyAddress, []string{"regional", "edge"})
	nodes := servicetest.Start(b, servicetest.Options{
		Nodes: []cluster.Node{
			{Name: "regional", Role: cluster.RoleRegional, Region: "east"},
			{Name: "edge", Role: cluster.RoleEdge, Region: "east", Site: "city"},
		},
		Configure: func(settings *config.Node) { settings.DialProxy = proxies[settings.Name] },
	})
	server, err := emulator.Start(b.Context(), emulator.Options{
		Topology: topology.Topology{Sites: []topology.Site{{Name: "city", Region: "east", RoundTripMilliseconds: 30}}},
		Nodes:    nodes.Membership.Nodes, ProxyAddress: proxyAddress,
	})
	require.NoError(b, err)
	if conditions != (emulator.Conditions{}) {
		require.NoError(b, server.SetFault(emulator.Fault{ID: "backhaul", Target: "site/city", Conditions: conditions}))
	}
	hubs, fixedPlan := map[Tier]*Hub{}, &plan.Plan{Default: &plan.Assignment{Cut: cut}}
	for tier, name := range map[Tier]string{TierReplica: "regional", TierRelay: "regional", TierEdge: "edge"} {
		options := NewOptions(nodes.Node(name).Environment, tier)
		options.GetPlan = func() *plan.Plan { return fixedPlan }
		hubs[tier], err = NewHub(options)
		require.NoError(b, err)
		nodes.Node(name).Run(hubs[tier].Run)
	}
	for number := range benchmarkChannelCount {
		nodes.PutChannel(cluster.Channel{ID: fmt.Sprint("ch", number), ReplicaSet: cluster.ReplicaSet{Replicas: []string{"regional"}}})
	}
	return hubs
}

func measureCut(b *testing.B, cut plan.Cut, demand Demand, conditions emulator.Conditions) {
	hubs := startBenchmarkHubs(b, cut, conditions)
	var sinks []*timingSink
	for number := range benchmarkChannelCount {
		channel := fmt.Sprint("ch", number)
		sink := &timingSink{now: hubs[TierEdge].Network.Now, cutTimes: map[uint64]time.Time{}}
		sink.Subscription = hubs[TierEdge].Subscribe(channel, sink)
		sink.SetDemand(demand)
		sinks = append(sinks, sink)
		go publishFrames(b.Context(), hubs[TierReplica], channel, time.Duration(number)*partsPerSegment*partDuration/benchmarkChannelCount)
	}
	time.Sleep(9 * time.Second)
	var relayReport, edgeReport plan.Report
	collect := func() {
		hubs[TierRelay].AddToReport(&relayReport)
		hubs[TierEdge].AddToReport(&edgeReport)
	}
	collect()
	relayReport, edgeReport = plan.Report{}, plan.Report{}
	for _, sink := range sinks {
		sink.takeAges()
	}
	startCPU := threads.ReadCPUTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	collect()
	channelSeconds := float64(b.N * benchmarkChannelCount)
	b.ReportMetric(float64((threads.ReadCPUTime()-startCPU).Microseconds())/channelSeconds, "process-µs/s")
	var ages []time.Duration
	for _, sink := range sinks {
		ages = append(ages, sink.takeAges()...)
	}
	slices.Sort(ages)
	b.ReportMetric(100*float64(len(ages))/(channelSeconds*partsPerSegment), "top-%")
	b.ReportMetric(ages[len(ages)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(ages[len(ages)*99/100].Seconds()*1e3, "p99-ms")
	var backhaulBytes, memoryBytes int64
	var edgeTime, relayTime time.Duration
	for channel, report := range edgeReport.Channels {
		backhaulBytes, memoryBytes = backhaulBytes+report.BackhaulBytes, memoryBytes+report.MemoryBytes
		for stage := range report.StageTime {
			edgeTime, relayTime = edgeTime+report.StageTime[stage], relayTime+relayReport.Channel(channel).StageTime[stage]
		}
	}
	b.ReportMetric(float64(8*backhaulBytes)/channelSeconds/1e3, "kbit/s")
	b.ReportMetric(float64(memoryBytes)/benchmarkChannelCount/1e6, "edge-MB")
	b.ReportMetric(float64(edgeTime.Microseconds())/channelSeconds, "edge-µs/s")
	b.ReportMetric(float64(relayTime.Microseconds())/channelSeconds, "relay-µs/s")
	if !demand.Tracks.Contains(middleTrack) {
		b.ReportMetric(measureSwitch(sinks).Seconds()*1e3, "switch-ms")
	}
}

// measureSwitch returns the mean time from the demand for an unwatched rendition
// until it has caught up with the newest entry, counting at most 3 s.
func measureSwitch(sinks []*timingSink) (total time.Duration) {
	for _, sink := range sinks {
		done := make(chan struct{})
		sink.mutex.Lock()
		sink.switchIndex, sink.onSwitch = sink.newest-1, sync.OnceFunc(func() { close(done) })
		sink.mutex.Unlock()
		start := time.Now()
		sink.SetDemand(Demand{Tracks: newTrackSet(middleTrack)})
		select {
		case <-done:
		case <-time.After(3 * time.Second):
		}
		total += time.Since(start)
	}
	return total / time.Duration(len(sinks))
}

// publishFrames feeds hub as an origin does. A keyframe is as large as 6 other frames.
func publishFrames(ctx context.Context, hub *Hub, channel string, phase time.Duration) {
	time.Sleep(phase)
	ticker := time.NewTicker(partDuration / framesPerPart)
	defer ticker.Stop()
	zeros := make([]byte, 1<<17)
	for index := media.FirstIndex(0); ctx.Err() == nil; index++ {
		record := media.IndexRecord{Entry: *newEntry(index), OriginState: zeros[:64], Audio: newPayload(media.TrackAudio, index)}
		parts := []media.Part{{PartKey: media.PartKey{Channel: channel, Index: index}}}
		for track := range allTracks.All() {
			parts = append(parts, media.Part{PartKey: media.PartKey{Channel: channel, Track: track, Index: index}})
		}
		for frame := range framesPerPart {
			<-ticker.C
			for position := 1; position < len(parts); position++ {
				part := &parts[position]
				size, isKeyframe := benchmarkBitrates[part.Track]/8/35, frame == 0 && record.Entry.PartInSegment == 0
				if isKeyframe {
					size *= 6
				}
				part.Payload = media.Frame{Duration: 3000, Keyframe: isKeyframe, Data: zeros[:size]}.AppendTo(part.Payload)
			}
		}
		record.Entry.CaptureTime = hub.Network.Now().Add(-partDuration)
		parts[0].Payload = record.Encode()
		for _, part := range parts {
			hub.OnPart(part, 1)
		}
		time.AfterFunc(benchmarkSaveDelay, func() {
			for _, part := range parts {
				hub.OnSaved(media.SaveNotice{PartKey: part.PartKey, Hash: media.HashPayload(part.Payload)})
			}
		})
	}
}

// timingSink records the time from the cut of each part of the top rendition to its delivery.
type timingSink struct {
	*Subscription
	now func() time.Time

	mutex       sync.Mutex // guards the fields below
	cutTimes    map[uint64]time.Time
	ages        []time.Duration
	newest      uint64
	switchIndex uint64
	onSwitch    func()
}

func (s *timingSink) PutEntry(entry *media.IndexEntry, _ []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cutTimes[entry.Index], s.newest = entry.CaptureTime.Add(entry.Duration), entry.Index
}

func (s *timingSink) PutVideo(track media.Track, index uint64, _ ...[]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if track == topTrack {
		s.ages = append(s.ages, s.now().Sub(s.cutTimes[index]))
	} else if s.onSwitch != nil && index >= s.switchIndex {
		s.onSwitch()
	}
}

func (s *timingSink) PutChunk(*media.Chunk) {}

func (s *timingSink) PutPlaylist(media.Track, uint64, hls.Playlist) {}

func (s *timingSink) takeAges() (ages []time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ages, s.ages = s.ages, nil
	return ages
}

func (*timingSink) AnnounceDelay(time.Duration) {}
