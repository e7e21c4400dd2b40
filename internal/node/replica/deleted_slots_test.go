package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/storage/replication"
	"github.com/sobel-market/livedge/internal/storage/store"
)

func TestImportOfADeletedSlotKeepsTheHighestEpochThroughARestart(t *testing.T) {
	t.Parallel()
	var streams []replication.StreamID
	f := newFixtureWithServices(t, func(*config.Node) {}, func(service *Service) { streams = service.ListStoredStreams() }, "a", "b", "c")
	key := media.PartKey{Channel: "deleted", Track: media.TrackVideo0, Index: media.FirstIndex(3)}
	stream, slot := replication.SplitKey(key)
	importRecord := func(payload string, epoch uint64) error {
		record := replication.NewRecord(slot, []byte(payload), f.services["a"].env.Transport.Now().UnixMilli())
		record.Epoch = epoch
		return f.services["a"].ImportDeleted(t.Context(), key.Channel, wire.AppendBytes(record.AppendHeader(nil), record.Payload))
	}
	require.NoError(t, importRecord("tentative", 7))
	require.NoError(t, importRecord("saved", 11))
	require.NoError(t, importRecord("tentative", 7))
	f.setDiskFault("a", store.Fault{Full: true})
	require.ErrorContains(t, importRecord("refused", 15), "too full")

	require.NoError(t, f.services["b"].ImportDeleted(t.Context(), key.Channel, f.services["a"].ExportDeleted(nil, key)))
	f.restart("b")
	payload, epoch := f.services["b"].ReadDeleted(key)
	require.Equal(t, "saved", string(payload))
	require.EqualValues(t, 11, epoch)
	require.Equal(t, media.HashPayload(payload), f.services["b"].GetDeletedHash(key))
	require.Contains(t, streams, stream)
}
