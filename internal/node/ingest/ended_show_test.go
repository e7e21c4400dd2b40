package ingest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

func TestOriginAloneCannotConfirmTheEndOfAShow(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.waitForPartsAt("a", 1)
	// The other replicas answer as they do while one of them starts the next show.
	for _, name := range []string{"b", "c"} {
		for _, method := range []string{methodGetShowStatus, methodAppendEvent} {
			transport.Serve(f.cluster.Node(name).Transport, method, func(context.Context, string, any) (struct{}, error) { return struct{}{}, nil })
		}
	}
	f.finishHost(started)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := GetShowStatus(ctx, f.cluster.Node("d").Environment, testChannel)
	assert.ErrorIs(t, err, context.DeadlineExceeded)
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{Type: "bid"})
	assert.ErrorIs(t, err, ErrUnknownOutcome)
}

func TestEventBetweenShowsIsNotSavedInTheNextGeneration(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.waitForParts(1)
	f.finishHost(started)
	receivedAt := f.getTime()
	f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
	f.record.Generation, f.record.CreatedAt = 2, receivedAt
	f.cluster.PutChannel(f.record)
	f.startHost(nil)
	f.waitUntil(func() bool { return media.GenerationOf(f.getStatus().PartIndex) == 2 })
	// The second event is from after the capture of the next show's first frame, and before that show had an entry.
	entries := f.readEntries()
	first := entries[slices.IndexFunc(entries, func(entry media.IndexEntry) bool { return entry.Index == media.FirstIndex(2) })]
	// The next origin cannot tell from its tail whether the generation continues a show.
	lostOrigin := f.getStatus().Origin
	f.cluster.Stop(lostOrigin)
	// The outcome of a call that was sent to the lost origin is unknown.
	f.waitUntil(func() bool { return isSilent(f.cluster.Node("d").Environment, lostOrigin) })
	for id, eventTime := range map[string]time.Time{"between": receivedAt, "before-first-entry": first.CaptureTime.Add(time.Millisecond)} {
		request := appendEventRequest{Channel: testChannel, Event: media.Event{ID: id, Type: "bid"}, ReceivedAt: eventTime, Generation: 1}
		result, _, err := callOrigin[appendEventRequest, appendEventResult](t.Context(), f.cluster.Node("d").Environment, testChannel, methodAppendEvent, request)
		if err != nil && f.getTime().Sub(receivedAt) > originCallTimeout {
			t.Skip("the request has expired during the failover")
		}
		require.NoError(t, err)
		assert.Equal(t, eventStatusNoShow, result.Status, id)
	}
}

func TestEventIDOutlivesAShortRetention(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.Retention = 10 * time.Second })
	f.startHost(nil)
	f.waitForParts(1)
	first, err := f.appendEvent("bid", 10)
	require.NoError(t, err)
	for range 3 {
		f.waitForParts(55)
	}
	f.waitUntil(func() bool { return len(f.listEventIDs()) == 0 })
	f.cluster.Stop(f.getStatus().Origin)
	repeated, err := f.appendEvent("bid", 10)
	require.NoError(t, err)
	assert.Equal(t, first.PartIndex, repeated.PartIndex)
}

func TestOriginWithoutNotificationsSavesTheEventsOfAShowThatItContinues(t *testing.T) {
	f := newConfiguredFixture(t, func(node *config.Node) { node.ReconnectWindow = time.Minute })
	// Node "a" is no replica of generation 2, and the age of generation 3 keeps it from fetching the notifications.
	f.record.ReplicaSet = cluster.ReplicaSet{Generation: 2, Replicas: []string{"b", "c", "d"}, CreatedAt: f.getTime()}
	f.cluster.PutChannel(f.record)
	started := f.startHost(func(options *host.Options) { skipDrain(options); options.EndShow = false })
	// The show must have started before the last event below.
	f.waitForParts(10)
	started.stop()
	t.Log("the host stopped with the result", <-started.done)
	f.record.EarlierSets = []cluster.ReplicaSet{f.record.ReplicaSet}
	f.record.ReplicaSet = cluster.ReplicaSet{Generation: 3, Replicas: replicaNames, CreatedAt: f.getTime().Add(-time.Hour)}
	f.cluster.PutChannel(f.record)
	lane := f.openControlLane()
	capturedAt := time.Now().Add(-time.Second)
	require.NoError(t, lane.startSession(capturedAt))
	receivedAt := f.getTime()
	lane.sendAudio(0, 16)
	f.waitUntil(func() bool { return media.GenerationOf(f.getStatus().PartIndex) == 3 })
	f.record.CreatedAt = receivedAt
	f.cluster.PutChannel(f.record)
	assert.Equal(t, eventStatusSaved, f.appendDelayedEvent("waiting", receivedAt).Status)
	assert.Equal(t, eventStatusSaved, f.appendDelayedEvent("before-first-frame", capturedAt.Add(-100*time.Millisecond)).Status)
}
