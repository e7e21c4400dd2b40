package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// delayRecordUpdates keeps the node's watch of its directory from reaching testChannel until the test ends, as a lack of CPU time can.
func (f *fixture) delayRecordUpdates(name string) {
	service, _ := f.services.Load(name)
	other := f.record
	other.ID = "other"
	locked := service.(*Service).retainChannel(other.ID)
	locked.mutex.Lock()
	f.Cleanup(locked.mutex.Unlock)
	f.cluster.PutChannel(other)
}

func TestOriginTakesNoFrameOfASessionAfterTheOperatorsEnd(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
	ended := f.openControlLane()
	require.NoError(t, ended.startSession(time.Now().Add(-time.Second)))
	f.delayRecordUpdates("a")
	ended.sendAudio(0, 16)
	f.waitUntil(func() bool { return f.getStatus().PartIndex > 0 })
	f.record.EndedAt = f.getTime()
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return f.getStatus().State == StateEnded })
	entryCount := len(f.readEntries())

	// The write fails if the origin has closed the connection.
	late := publish.Frame{Track: media.TrackAudio, Number: 16, DecodeTime: 16 * 64 * time.Millisecond, Size: 1, Data: []byte{1}}
	_, _ = ended.conn.Write(publish.Append(publish.Append(nil, late), publish.Ping{}))
	_, refusal := readMessage[publish.Pong](ended)
	next, startedAt := f.openControlLane(), time.Now()
	require.NoError(t, next.startSession(startedAt))
	next.sendAudio(0, 16)
	f.waitUntil(func() bool { return f.getStatus().State != StateEnded })
	position := 0
	for record, err := range f.reader.ScanIndex(t.Context(), testChannel, time.Time{}, time.Time{}) {
		require.NoError(t, err)
		if position++; position > entryCount {
			require.EqualValues(t, startedAt.UnixMicro(), record.FindSession(), "entry %d follows the end", record.Entry.Index)
		}
	}
	require.ErrorIs(t, refusal, errChannelEnded)
}
