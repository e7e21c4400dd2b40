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

// hopNodes are the nodes that a chunk passes. The one-way delay of each link between sites is in hopFloors.
var (
	hopNodes  = []string{"origin", "relay", "edge-0", "edge-1"}
	hopFloors = []time.Duration{30 * time.Millisecond, 10 * time.Millisecond}
)

// BenchmarkHops streams channels of 2.5 Mbit/s at 30 frames a second over real transports and emulated links: from the origin
// to a relay in another region, the site's owner and another edge node. It reports what the path adds to the delay of its
// links, and the CPU time of all four nodes and the emulator. One iteration is one second: run it with -benchtime 10x.
func BenchmarkHops(b *testing.B) {
	for _, channelCount := range []int{1, 16} {
		for _, milliseconds := range []uint8{0, 100, plan.WholeParts} {
			b.Run(fmt.Sprintf("channels=%d/chunk_ms=%d", channelCount, milliseconds), func(b *testing.B) {
				measureHops(b, channelCount, plan.Assignment{Cut: plan.DefaultCut, ChunkMilliseconds: milliseconds})
			})
		}
	}
}

// startHops returns the hubs of hopNodes.
func startHops(b *testing.B, channelCount int, assignment plan.Assignment) (hubs map[string]*Hub) {
	proxyAddress := servicetest.ReserveAddress(b)
	proxies := emulator.AssignDialProxies(proxyAddress, hopNodes)
	nodes := servicetest.Start(b, servicetest.Options{
		Nodes: []cluster.Node{
			{Name: "origin", Role: cluster.RoleRegional, Region: "west"}, {Name: "relay", Role: cluster.RoleRegional, Region: "east"},
			{Name: "edge-0", Role: cluster.RoleEdge, Region: "east", Site: "city"}, {Name: "edge-1", Role: cluster.RoleEdge, Region: "east", Site: "city"},
		},
		Configure: func(settings *config.Node) { settings.DialProxy = proxies[settings.Name] },
	})
	_, err := emulator.Start(b.Context(), emulator.Options{Nodes: nodes.Membership.Nodes, ProxyAddress: proxyAddress, Topology: topology.Topology{
		RoundTrips: []cluster.RoundTrip{{From: "east", To: "west", Milliseconds: 2000 * hopFloors[0].Seconds()}},
		Sites:      []topology.Site{{Name: "city", Region: "east", RoundTripMilliseconds: 2000 * hopFloors[1].Seconds()}},
	}})
	require.NoError(b, err)
	hubs, fixedPlan := map[string]*Hub{}, &plan.Plan{Default: &assignment}
	for position, tier := range []Tier{TierReplica, TierRelay, TierEdge, TierEdge} {
		node := nodes.Node(hopNodes[position])
		options := NewOptions(node.Environment, tier)
		options.GetPlan = func() *plan.Plan { return fixedPlan }
		hubs[hopNodes[position]], err = NewHub(options)
		require.NoError(b, err)
		node.Run(hubs[hopNodes[position]].Run)
	}
	for number := range channelCount {
		nodes.PutChannel(cluster.Channel{ID: fmt.Sprint("ch", number), ReplicaSet: cluster.ReplicaSet{Replicas: []string{"origin"}}})
	}
	return hubs
}

func measureHops(b *testing.B, channelCount int, assignment plan.Assignment) {
	hubs, samples := startHops(b, channelCount, assignment), &ageSamples{}
	for number := range channelCount {
		channel := fmt.Sprint("ch", number)
		for _, node := range hopNodes[2:] {
			sink := &ageSink{samples: samples, hub: hubs[node], channel: channel}
			hubs[node].Subscribe(channel, sink).SetDemand(Demand{Tracks: newTrackSet(topTrack), Streamed: newTrackSet(media.TrackAudio, topTrack)})
		}
		go streamFrames(b.Context(), hubs["origin"], channel, time.Duration(number)*(time.Second+partDuration/framesPerPart)/time.Duration(channelCount))
	}
	time.Sleep(4 * time.Second)
	samples.take()
	startCPU := threads.ReadCPUTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64((threads.ReadCPUTime()-startCPU).Microseconds())/float64(b.N*channelCount), "cpu-µs/s")
	for depth, ages := range samples.take() {
		if len(ages) > 0 {
			slices.Sort(ages)
			floor := hopFloors[0] + hopFloors[1]
			b.ReportMetric(1000*(ages[len(ages)/2]-floor).Seconds(), fmt.Sprintf("depth%d-p50-ms", depth))
			b.ReportMetric(1000*(ages[len(ages)*99/100]-floor).Seconds(), fmt.Sprintf("depth%d-p99-ms", depth))
		}
	}
}

// streamFrames feeds hub audio and the top rendition as an origin does. A chunk's CaptureTime is the time at which it leaves,
// and an entry's that of its first chunk. A keyframe is as large as 6 other frames.
func streamFrames(ctx context.Context, hub *Hub, channel string, phase time.Duration) {
	time.Sleep(phase)
	ticker := time.NewTicker(partDuration / framesPerPart)
	defer ticker.Stop()
	zeros := make([]byte, 1<<17)
	for index := uint64(0); ctx.Err() == nil; index++ {
		record := media.IndexRecord{Entry: *newEntry(index), OriginState: zeros[:64]}
		record.Entry.Tracks = record.Entry.Tracks[:2]
		var chunks []*media.Chunk
		for frame := range uint64(framesPerPart) {
			if <-ticker.C; frame == 0 {
				record.Entry.CaptureTime = hub.Network.Now()
			}
			for position := range record.Entry.Tracks {
				trackEntry := &record.Entry.Tracks[position]
				trackEntry.Timescale, trackEntry.FirstFrame, trackEntry.FrameCount = 30*media.AudioFrameSamples, index*framesPerPart, framesPerPart
				trackEntry.StartTicks, trackEntry.DurationTicks = int64(trackEntry.FirstFrame)*media.AudioFrameSamples, framesPerPart*media.AudioFrameSamples
				size := max(benchmarkBitrates[trackEntry.Track]/8/35, 256)
				if frame == 0 && trackEntry.Keyframe && trackEntry.Track.IsVideo() {
					size *= 6
				}
				chunk := &media.Chunk{
					Channel: channel, Track: trackEntry.Track, Epoch: 1, IsImmediate: true, Session: testSession, FirstFrame: trackEntry.FirstFrame + frame, FrameCount: 1,
					Index: index, Timescale: trackEntry.Timescale, StartTicks: trackEntry.StartTicks + int64(frame)*media.AudioFrameSamples, CaptureTime: hub.Network.Now(),
				}
				chunk.Payload = media.Frame{DecodeTime: chunk.StartTicks, Data: zeros[:size]}.AppendTo(nil)
				chunks = append(chunks, chunk)
				hub.OnChunk(chunk)
			}
		}
		record.Audio, _ = media.RebuildPayload(testSession, record.Entry.Tracks[0], chunks)
		video, _ := media.RebuildPayload(testSession, record.Entry.Tracks[1], chunks)
		for _, part := range []media.Part{
			{PartKey: media.PartKey{Channel: channel, Index: index}, Payload: record.Encode()},
			{PartKey: media.PartKey{Channel: channel, Track: topTrack, Index: index}, Payload: video},
		} {
			hub.OnPart(part, 1)
			hub.OnSaved(media.SaveNotice{PartKey: part.PartKey, Hash: media.HashPayload(part.Payload)})
		}
	}
}

// ageSamples has the ages of video frames by the depth of their node in the site.
type ageSamples struct {
	mutex sync.Mutex // guards ages
	ages  [2][]time.Duration
}

func (s *ageSamples) take() (ages [2][]time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ages, s.ages = s.ages, [2][]time.Duration{}
	return ages
}

// ageSink records the time since each video frame left the origin, when it first arrives.
type ageSink struct {
	samples   *ageSamples
	hub       *Hub
	channel   string
	entry     *media.IndexEntry
	nextFrame uint64
}

func (s *ageSink) record(frame uint64, sentAt time.Time) {
	if frame < s.nextFrame {
		return
	}
	// The stream is locked during a call of its Sink.
	s.hub.mutex.RLock()
	depth := min(s.hub.streams[s.channel].route.primary.depth, 1)
	s.hub.mutex.RUnlock()
	s.samples.mutex.Lock()
	defer s.samples.mutex.Unlock()
	s.samples.ages[depth], s.nextFrame = append(s.samples.ages[depth], s.hub.Network.Now().Sub(sentAt)), frame+1
}

func (s *ageSink) PutEntry(entry *media.IndexEntry, _ []byte) { s.entry = entry }

func (s *ageSink) PutVideo(_ media.Track, index uint64, _ ...[]byte) {
	for frame := range uint64(framesPerPart) {
		s.record(index*framesPerPart+frame, s.entry.CaptureTime.Add(time.Duration(index-s.entry.Index)*partDuration+time.Duration(frame)*partDuration/framesPerPart))
	}
}

func (s *ageSink) PutChunk(chunk *media.Chunk) {
	if chunk.Track.IsVideo() {
		s.record(chunk.FirstFrame, chunk.CaptureTime)
	}
}

func (s *ageSink) PutPlaylist(media.Track, uint64, hls.Playlist) {}

func (*ageSink) AnnounceDelay(time.Duration) {}
