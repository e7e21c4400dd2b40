package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestEventAfterATimedOutShowIsNotSavedInTheNextGeneration(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(func(options *host.Options) { skipDrain(options); options.EndShow = false })
	f.waitForParts(1)
	started.stop()
	t.Log("the host stopped with the result", <-started.done)
	// Generation 1 is sealed without an EndOfShow entry, and its show ends after the reconnect window.
	f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
	f.record.Generation, f.record.CreatedAt = 2, f.getTime()
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool {
		return f.getTime().Sub(f.record.CreatedAt) > f.cluster.Node("d").Config.ReconnectWindow && f.getStatus().State == StateEnded
	})
	request := appendEventRequest{Channel: testChannel, Event: media.Event{ID: "off-air", Type: "bid"}, ReceivedAt: f.getTime(), Generation: 2}
	f.startHost(nil)
	f.waitUntil(func() bool { return media.GenerationOf(f.getStatus().PartIndex) == 2 })
	result, _, err := callOrigin[appendEventRequest, appendEventResult](t.Context(), f.cluster.Node("d").Environment, testChannel, methodAppendEvent, request)
	require.NoError(t, err)
	require.NotNil(t, result)
	require.Equal(t, eventStatusNoShow, result.Status)
}
