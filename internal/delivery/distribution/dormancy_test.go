package distribution

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// newLoneReplica returns a replica's hub that no other node subscribes at.
func newLoneReplica(t require.TestingT, network *queueNetwork) *Hub {
	node := cluster.Node{Name: "replica", Role: cluster.RoleRegional, Region: "west", Site: "west"}
	network.handlers = map[string]*[256]transport.Handler{node.Name: {}}
	hub, err := NewHub(Options{
		Tier: TierReplica, Self: node, Config: config.Default(), Network: queueEndpoint{network, node.Name},
		Directory: cluster.NewDirectory(cluster.Membership{Nodes: []cluster.Node{node}}), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	require.NoError(t, err)
	return hub
}

// saveParts reports the index record and the renditions at index to hub, as captured at captureTime.
func saveParts(hub *Hub, index uint64, captureTime time.Time) {
	record := media.IndexRecord{Entry: *newEntry(index), Audio: newPayload(media.TrackAudio, index)}
	record.Entry.CaptureTime = captureTime
	for track := range allTracks.With(media.TrackIndex).All() {
		part := media.Part{PartKey: media.PartKey{Channel: testChannel, Track: track, Index: index}, Payload: record.Encode()}
		if track.IsVideo() {
			part.Payload = newPayload(track, index)
		}
		hub.OnPart(part, 1)
		hub.OnSaved(media.SaveNotice{PartKey: part.PartKey, Hash: media.HashPayload(part.Payload)})
	}
}

// wakeStream ends the dormancy of testChannel, and returns its stream, or nil.
func wakeStream(hub *Hub) *stream {
	s := hub.lockStream([]byte(testChannel), hub.Network.Now())
	if s != nil {
		defer s.mutex.Unlock()
		s.endDormancy()
	}
	return s
}

func TestDormantStreamOffersTheWindowOfAnActiveOne(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		network := &queueNetwork{now: time.Unix(1e9, 0)}
		dormant, active := newLoneReplica(t, network), newLoneReplica(t, network)
		advance := func(duration time.Duration) {
			for range duration / TickInterval {
				network.now = network.now.Add(TickInterval)
				wakeStream(active)
				active.Tick()
				dormant.Tick()
			}
		}
		var index uint64
		publish := func(count int) {
			for range count {
				advance(partDuration)
				saveParts(dormant, index, network.now.Add(-partDuration))
				saveParts(active, index, network.now.Add(-partDuration))
				index++
			}
		}
		for range rapid.IntRange(0, 4).Draw(t, "steps") {
			publish(rapid.IntRange(1, 50).Draw(t, "parts"))
			switch rapid.SampledFrom([]string{"loss", "pause", "generation", "request"}).Draw(t, "event") {
			case "loss":
				advance(partDuration)
				index++
			case "pause":
				advance(time.Duration(rapid.IntRange(1, 12).Draw(t, "seconds")) * time.Second)
			case "generation":
				index = media.FirstIndex(media.GenerationOf(index) + 1)
			default:
				wakeStream(dormant)
			}
		}
		// A lost record has been given up by then.
		publish(rapid.IntRange(5*partsPerSegment, 60).Draw(t, "last parts"))
		require.True(t, dormant.streams[testChannel].isDormant)
		require.LessOrEqual(t, len(dormant.streams[testChannel].deferredEvents), 2*media.TrackCount*9*partsPerSegment)
		expected, actual := wakeStream(active), wakeStream(dormant)
		require.True(t, actual.need.isWarm)
		require.Equal(t, index+1, actual.window.next)
		require.Equal(t, expected.window.next, actual.window.next)
		// Each evicts once a second, at another moment.
		expected.window.evictRows(network.now)
		actual.window.evictRows(network.now)
		require.Equal(t, expected.window.oldest, actual.window.oldest)
		for _, r := range expected.window.rows.getRowsFrom(expected.window.oldest) {
			other := actual.window.rows.findRow(r.index)
			require.Equal(t, r.entry, other.entry)
			for track := range allTracks.All() {
				require.True(t, other.isSaved(track))
				require.Equal(t, r.slots[track].hash, other.slots[track].hash)
			}
		}
		publish(2 * partsPerSegment)
		advance(10 * time.Second)
		require.Empty(t, dormant.streams)
	})
}

// BenchmarkEndDormancy measures what the first subscriber of a channel costs a replica, besides its backfill.
func BenchmarkEndDormancy(b *testing.B) {
	network := &queueNetwork{now: time.Unix(1e9, 0)}
	hub := newLoneReplica(b, network)
	for index := range uint64(8 * partsPerSegment) {
		network.now = network.now.Add(partDuration)
		saveParts(hub, index, network.now)
	}
	for b.Loop() {
		s := newStream(hub, testChannel, network.now)
		s.deferredEvents = hub.streams[testChannel].deferredEvents
		s.endDormancy()
	}
}
