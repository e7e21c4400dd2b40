package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestEventAfterTheEndOfASealedShowIsNotSavedInTheNextGeneration(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
	f.sealRunningShow()
	beforeEnd := f.getTime()
	f.record.EndedAt = beforeEnd.Add(time.Millisecond)
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return f.getTime().Sub(f.record.EndedAt) > maxNodeClockError })
	f.startHost(nil)
	f.waitUntil(func() bool { return media.GenerationOf(f.getStatus().PartIndex) == 2 })
	require.Equal(t, eventStatusNoShow, f.appendDelayedEvent("before-end", beforeEnd).Status)
	require.Equal(t, eventStatusNoShow, f.appendDelayedEvent("after-end", f.record.EndedAt.Add(time.Millisecond)).Status)
}

// sealRunningShow ends generation 1 without an EndOfShow entry.
func (f *fixture) sealRunningShow() {
	started := f.startHost(func(options *host.Options) { skipDrain(options); options.EndShow = false })
	f.waitForParts(1)
	started.stop()
	f.Log("the host stopped with the result", <-started.done)
	f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
	f.record.Generation, f.record.CreatedAt = 2, f.getTime()
	f.cluster.PutChannel(f.record)
}

func TestEventAfterATimedOutShowIsNotSavedInTheNextGeneration(t *testing.T) {
	f := newFixture(t)
	f.sealRunningShow()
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

func TestEndBeforeTheLastEntryOfASealedGenerationEndsItsShow(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
	f.sealRunningShow()
	var tail []*media.IndexRecord
	f.waitUntil(func() bool {
		tail, _ = f.reader.ReadTail(t.Context(), &f.record, &f.record.EarlierSets[0], 1)
		return len(tail) > 0 && f.getStatus().State == StateReconnecting
	})
	// The end has not reached the origin of generation 1.
	f.record.PreviousSession = timeline.FindSession(tail[0])
	f.record.EndedAt = time.UnixMicro(int64(f.record.PreviousSession) + 1)
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return f.getStatus().State == StateEnded })
	receivedAt := f.getTime()
	f.startHost(nil)
	f.waitUntil(func() bool { return media.GenerationOf(f.getStatus().PartIndex) == 2 })
	require.Equal(t, eventStatusNoShow, f.appendDelayedEvent("after-end", receivedAt).Status)
}

func TestEventBeforeTheFirstShowIsNotSavedInItsNextGeneration(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
	beforeShow := f.getTime().Add(-time.Second)
	f.sealRunningShow()
	f.cluster.Stop("d")
	service := f.startServices(f.cluster.Restart("d"))
	var history *eventLog
	f.waitUntil(func() bool {
		history, _ = service.readEventHistory(historyKey{testChannel, media.FirstIndex(2), true})
		return history != nil
	})
	require.True(t, history.earlierShowStartedAt.After(beforeShow))
}
