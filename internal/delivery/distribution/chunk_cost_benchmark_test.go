package distribution

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/protocol/hls"
)

// queueNetwork connects hubs through one queue, on one goroutine and in virtual time. It measures each node's handlers.
type queueNetwork struct {
	now      time.Time
	queue    []queuedMessage
	handlers map[string]*[256]transport.Handler
	elapsed  map[string]time.Duration
}

type queuedMessage struct {
	from, to string
	transport.Message
}

type queueEndpoint struct {
	*queueNetwork
	name string
}

func (e queueEndpoint) Send(peer string, message transport.Message) { e.Offer(peer, message) }

func (e queueEndpoint) Offer(peer string, message transport.Message) bool {
	e.queue = append(e.queue, queuedMessage{e.name, peer, message})
	return true
}

func (queueEndpoint) ReportDemand(string, transport.Priority, int) bool { return true }

func (e queueEndpoint) Handle(kind transport.Kind, handler transport.Handler) {
	e.handlers[e.name][kind] = handler
}

func (e queueEndpoint) Peer(name string) transport.PeerStatus {
	return transport.PeerStatus{Name: name, Alive: true, LastHeard: e.now, Cutoff: transport.NoCutoff, PeerCutoff: transport.NoCutoff}
}

func (queueEndpoint) GetLag() time.Duration { return 0 }

func (e queueEndpoint) Now() time.Time { return e.now }

func (n *queueNetwork) deliverMessages() {
	for position := 0; position < len(n.queue); position++ {
		message, startedAt := n.queue[position], time.Now()
		if handler := n.handlers[message.to][message.Kind]; handler != nil {
			handler(message.from, message.Header, message.Payload)
		}
		n.elapsed[message.to] += time.Since(startedAt)
	}
	clear(n.queue)
	n.queue = n.queue[:0]
}

type discardingSink struct{ chunkCount, partCount int }

func (*discardingSink) PutEntry(*media.IndexEntry, []byte)            {}
func (s *discardingSink) PutVideo(media.Track, uint64, ...[]byte)     { s.partCount++ }
func (*discardingSink) AnnounceDelay(time.Duration)                   {}
func (s *discardingSink) PutChunk(*media.Chunk)                       { s.chunkCount++ }
func (*discardingSink) PutPlaylist(media.Track, uint64, hls.Playlist) {}

// BenchmarkChunkCost reports the time that a relay and an edge spend in their hubs for one second of a channel, with
// audio and a rendition of 720 kbit/s in 50 chunks. It leaves out the links. One iteration is one part of every channel.
func BenchmarkChunkCost(b *testing.B) {
	for _, form := range []form{formParts, formImmediate, formSaved} {
		b.Run(string(form), func(b *testing.B) { measureChunkCost(b, form) })
	}
}

func measureChunkCost(b *testing.B, form form) {
	const channelCount = 200
	nodes := []cluster.Node{
		{Name: "origin", Role: cluster.RoleRegional, Region: "west", Site: "west"}, {Name: "relay", Role: cluster.RoleRegional, Region: "east", Site: "east"},
		{Name: "edge", Role: cluster.RoleEdge, Region: "east", Site: "city"},
	}
	directory, fixedPlan := cluster.NewDirectory(cluster.Membership{Nodes: nodes}), &plan.Plan{}
	network := &queueNetwork{now: time.Unix(1e9, 0), handlers: map[string]*[256]transport.Handler{}, elapsed: map[string]time.Duration{}}
	var hubs []*Hub
	for position, tier := range []Tier{TierReplica, TierRelay, TierEdge} {
		network.handlers[nodes[position].Name] = &[256]transport.Handler{}
		hub, err := NewHub(Options{
			Tier: tier, Self: nodes[position], Config: config.Default(), Network: queueEndpoint{network, nodes[position].Name}, Directory: directory,
			Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), GetPlan: func() *plan.Plan { return fixedPlan },
		})
		require.NoError(b, err)
		hubs = append(hubs, hub)
	}
	update, sink, demand := cluster.Update{Revision: 1}, &discardingSink{}, topDemand
	if form != formParts {
		demand.Streamed = newTrackSet(media.TrackAudio, topTrack)
	}
	for number := range channelCount {
		update.Channels = append(update.Channels, &cluster.Channel{ID: fmt.Sprint("ch", number), Revision: 1, ReplicaSet: cluster.ReplicaSet{Replicas: []string{"origin"}}})
		hubs[2].Subscribe(update.Channels[number].ID, sink).SetDemand(demand)
	}
	directory.Apply(update)
	var index uint64
	publish := func() {
		publishToAll(hubs, network, update.Channels, form, index)
		index++
	}
	for range 50 {
		publish()
	}
	*sink = discardingSink{}
	clear(network.elapsed)
	for b.Loop() {
		publish()
	}
	require.Equal(b, b.N*channelCount, sink.partCount)
	require.Equal(b, form != formParts, sink.chunkCount == 2*chunksPerPart*sink.partCount)
	for _, node := range []string{"relay", "edge"} {
		b.ReportMetric(float64(network.elapsed[node].Microseconds())/float64(b.N*channelCount)/partDuration.Seconds(), node+"-µs/s")
	}
}

// publishToAll gives the first of hubs the chunks and the parts at index, for each of channels.
func publishToAll(hubs []*Hub, network *queueNetwork, channels []*cluster.Channel, form form, index uint64) {
	record := media.IndexRecord{Entry: *newEntry(index), Audio: newPayload(media.TrackAudio, index)}
	record.Entry.CaptureTime, record.Entry.Tracks = network.now, record.Entry.Tracks[:2]
	settle := func() {
		for _, hub := range append(hubs, hubs...) {
			hub.Flush()
			network.deliverMessages()
		}
	}
	for number := range chunksPerPart {
		network.now = network.now.Add(chunkInterval)
		chunks := []*media.Chunk{newChunk(&record.Entry, media.TrackAudio, number), newChunk(&record.Entry, topTrack, number)}
		for _, channel := range channels {
			notice := &media.ChunkNotice{Channel: channel.ID, Epoch: 1, Session: testSession}
			for _, template := range chunks {
				chunk := *template
				chunk.Channel, chunk.Epoch, chunk.IsImmediate = channel.ID, 1, form == formImmediate
				if notice.Frames[chunk.Track] = (media.FrameRange{First: chunk.FirstFrame, End: chunk.EndFrame()}); form != formParts {
					hubs[0].OnChunk(&chunk)
				}
			}
			if form == formSaved {
				hubs[0].OnChunksSaved(notice)
			}
		}
		for _, hub := range hubs {
			hub.Tick()
		}
		settle()
	}
	for _, part := range []media.Part{{Payload: record.Encode()}, {PartKey: media.PartKey{Track: topTrack}, Payload: newPayload(topTrack, index)}} {
		for _, channel := range channels {
			part.Channel, part.Index = channel.ID, index
			hubs[0].OnPart(part, 1)
			hubs[0].OnSaved(media.SaveNotice{PartKey: part.PartKey, Hash: media.HashPayload(part.Payload)})
		}
	}
	settle()
}
