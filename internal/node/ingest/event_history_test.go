package ingest

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestEventIDIsUnknownAfterEveryCopyOfTheShowWasLost(t *testing.T) {
	f := newFixture(t)
	lane := f.openControlLane()
	start := publish.Start{Term: lane.term, Session: uint64(time.Now().Add(-time.Second).UnixMicro())}
	start.FirstUnacknowledged[media.TrackAudio] = 10
	lane.sendMessages(start)
	lane.sendAudio(10, 20)
	f.waitUntil(func() bool { return f.getStatus().PartIndex > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{ID: "maybe-saved", Type: "bid"})
	require.ErrorIs(t, err, ErrUnknownOutcome)
	require.Empty(t, f.listEventIDs())
}

func TestRequestBeforeAGenerationsFirstEntryDoesNotHideALoss(t *testing.T) {
	f := newFixture(t)
	lane := f.openControlLane()
	_, err := f.appendEvent("early", 10)
	require.ErrorIs(t, err, ErrNotLive)
	start := publish.Start{Term: lane.term, Session: uint64(time.Now().Add(-time.Second).UnixMicro())}
	start.FirstUnacknowledged[media.TrackAudio] = 10
	lane.sendMessages(start)
	lane.sendAudio(10, 20)
	f.waitUntil(func() bool { return f.getStatus().PartIndex > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err = AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{ID: "maybe-saved", Type: "bid"})
	require.ErrorIs(t, err, ErrUnknownOutcome)
	require.Empty(t, f.listEventIDs())
}

func TestRepeatedEventIDReturnsTheCopyOfTheLatestGeneration(t *testing.T) {
	history := newEventLog()
	for generation := range uint32(2) {
		history.recordEntry(&media.IndexEntry{Index: media.FirstIndex(generation), Events: []media.Event{{ID: "bid"}}})
	}
	require.Equal(t, media.FirstIndex(1), history.byID["bid"].saved.PartIndex)
}

func TestEventIDWithAnUnpairedSurrogateIsInvalid(t *testing.T) {
	var event media.Event
	require.NoError(t, json.Unmarshal([]byte(`{"ID": "bid-\ud83d", "Type": "bid"}`), &event))
	require.ErrorContains(t, validateEvent(event), "surrogate")
}

func TestEventIDIsReservedByTheTimeOfArrival(t *testing.T) {
	history, start := newEventLog(), time.Now()
	recordAt := func(index uint64, at time.Time) {
		history.recordEntry(&media.IndexEntry{Index: index, CaptureTime: at, Events: []media.Event{{ID: "bid"}}})
	}
	findAt := func(at time.Time) *eventRecord {
		return history.findRecord(appendEventRequest{Event: media.Event{ID: "bid"}, ReceivedAt: at})
	}
	recordAt(1, start)
	history.expire(start.Add(eventIDLifetime + maxRequestAge))
	require.NotNil(t, findAt(start.Add(eventIDLifetime)), "the repeat has waited for an origin")
	reusedAt := start.Add(eventIDLifetime + time.Second)
	require.Nil(t, findAt(reusedAt))

	recordAt(2, reusedAt)
	history.expire(reusedAt.Add(time.Minute))
	require.EqualValues(t, 2, findAt(reusedAt.Add(time.Minute)).saved.PartIndex)
}

func TestSessionThatContinuesInARecreatedChannelTakesEventIDs(t *testing.T) {
	f := newFixture(t)
	f.record.LastDeletion = &cluster.Deletion{Generation: 0}
	f.cluster.PutChannel(f.record)
	lane := f.openControlLane()
	require.NoError(t, lane.startSession(time.Now().Add(-time.Second)))
	lane.sendAudio(10, 20)
	f.waitUntil(func() bool { return f.getStatus().PartIndex > 0 })
	_, err := f.appendEvent("new", 10)
	require.NotErrorIs(t, err, ErrUnknownOutcome)
}

func TestEventOfADeletedChannelIsRefusedInEveryLaterGeneration(t *testing.T) {
	f := newFixture(t)
	request := appendEventRequest{Channel: testChannel, ReceivedAt: f.getTime().Add(-time.Second), Generation: 1}
	f.record.Generation, f.record.EarlierSets = 3, []cluster.ReplicaSet{{Generation: 2, Replicas: replicaNames, CreatedAt: f.getTime()}}
	f.cluster.PutChannel(f.record)
	require.ErrorIs(t, request.checkChannel(f.cluster.Node("a").Directory), errChannelDeleted)
}
