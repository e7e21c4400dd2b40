package shows

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/testbed/savedshow"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// emptyLog is a disk without entries.
type emptyLog struct{ Log }

func (emptyLog) GetLogStatus(string) replica.LogStatus     { return replica.LogStatus{IsCaughtUp: true} }
func (emptyLog) ReadLocal(media.PartKey) []byte            { return nil }
func (emptyLog) Observe(replica.Observer)                  {}
func (emptyLog) SetExpiryHold(func() (time.Time, bool))    {}
func (emptyLog) SetDeletedRepairCount(func() int)          {}
func (emptyLog) ListStoredStreams() []replication.StreamID { return nil }

// serveRecords answers for a replica that has expired the records before firstIndex.
func serveRecords(node *servicetest.Node, records []*media.IndexRecord, firstIndex int) {
	transport.Serve(node.Transport, "replica.range.v1", func(context.Context, string, struct{}) (map[string]any, error) {
		return map[string]any{"first": firstIndex, "next": len(records), "repaired": true}, nil
	})
	transport.ServeBytes(node.Transport, "replica.read.v1", func(_ context.Context, _ string, request []byte) ([]byte, error) {
		reader, response := wire.NewReader(request), binary.AppendUvarint([]byte{byte(replication.SlotSaved)}, 0)
		for _, record := range records[media.ReadPartKey(&reader).Index:] {
			response = wire.AppendBytes(response, record.Encode())
		}
		return response, nil
	})
}

// While a was cut off after 50 entries, b and c cataloged up to savedCount entries, and expired some.
func TestReturningCatalogerSkipsNoEntryThatItsSuccessorHas(t *testing.T) {
	const entryCount = 200
	for name, test := range map[string]struct{ savedCount, expiredCount int }{"the show runs": {160, 150}, "every entry has expired": {entryCount, entryCount}} {
		t.Run(name, func(t *testing.T) {
			generator, err := savedshow.New(synthetic.Options{Channel: "ch0", AudioBitrate: 12_000, StartTime: time.Now().Add(-time.Hour)})
			require.NoError(t, err)
			records := make([]*media.IndexRecord, entryCount)
			for index := range records {
				records[index], _ = generator.Next()
			}
			record := &cluster.Channel{ID: "ch0", Region: "a", ReplicaSet: cluster.ReplicaSet{Replicas: []string{"a", "b", "c"}, CreatedAt: time.Now()}}
			var nodes []cluster.Node
			for _, name := range record.Replicas {
				nodes = append(nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name})
			}
			running, channels := servicetest.Start(t, servicetest.Options{Nodes: nodes}), map[string]*channel{}
			running.PutChannel(*record)
			for name, count := range map[string]int{"a": 50, "b": test.savedCount, "c": test.savedCount} {
				service, err := New(running.Node(name).Environment, emptyLog{})
				require.NoError(t, err)
				c := service.requireChannel(newChannelKey(record))
				c.catalog.IsPartial, c.cataloger, c.exchangedAt = false, "a", time.Now()
				for _, saved := range records[:count] {
					c.addRecord(record, saved)
				}
				_, err = c.save(t.Context())
				require.NoError(t, err)
				serveRecords(running.Node(name), records, test.expiredCount)
				channels[name] = c
			}

			// A link that is still being established fails an attempt.
			require.Eventually(t, func() bool { return channels["a"].advance(t.Context(), true) == nil }, time.Minute, 10*time.Millisecond)
			show := channels["a"].catalog.GetLatest()
			require.Empty(t, show.Timeline.Skips)
			require.EqualValues(t, entryCount, show.Next)
		})
	}
}
