package ingest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// appendDelayedEvent appends an event that arrived at the API at receivedAt.
func (f *fixture) appendDelayedEvent(id string, receivedAt time.Time) *appendEventResult {
	request := appendEventRequest{Channel: testChannel, Event: media.Event{ID: id, Type: "bid"}, ReceivedAt: receivedAt}
	result, _, err := callOrigin[appendEventRequest, appendEventResult](f.Context(), f.cluster.Node("d").Environment, testChannel, methodAppendEvent, request)
	require.NoError(f, err)
	require.NotNil(f, result)
	return result
}

func (f *fixture) getTime() time.Time { return f.cluster.Node("d").Transport.Now() }

func TestDelayedEventKeepsItsTimeAndItsShow(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.waitForParts(1)
	receivedAt := f.getTime()
	f.waitForParts(4)
	assert.WithinDuration(t, receivedAt, f.appendDelayedEvent("delayed", receivedAt).Saved.ProgramTime, time.Millisecond)

	receivedAt = f.getTime()
	f.finishHost(started)
	f.startHost(nil)
	f.waitUntil(func() bool { return f.getStatus().State == StateLive })
	assert.Equal(t, eventStatusNoShow, f.appendDelayedEvent("of-first-show", receivedAt).Status)
	assert.Equal(t, []string{"delayed"}, f.listEventIDs())
}

// An edge can get the first entry from a follower before the origin learns that it is saved.
func TestEventThatArrivesBetweenTheCutAndTheSaveOfTheFirstEntryIsSaved(t *testing.T) {
	f := newFixture(t)
	f.startHost(nil)
	f.waitForParts(1)
	assert.Equal(t, eventStatusSaved, f.appendDelayedEvent("first", getCutTime(&f.readEntries()[0])).Status)
	assert.Equal(t, []string{"first"}, f.listEventIDs())
}

func TestEventAfterTheEndIsRefused(t *testing.T) {
	f := newFixture(t)
	f.startHost(nil)
	f.waitForParts(1)
	_, err := f.appendEvent("sold", 10)
	require.NoError(t, err)
	f.record.Ended = true
	f.cluster.PutChannel(f.record)
	_, err = f.appendEvent("late", 10)
	require.ErrorIs(t, err, ErrNotLive)
}

func TestEndHoldsAfterAnImmediateReopening(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.waitForParts(1)
	f.record.EndedAt = f.getTime()
	f.cluster.PutChannel(f.record)
	f.waitUntil(func() bool { return f.getStatus().State == StateEnded })
	require.ErrorIs(t, f.waitForHost(started), client.ErrUnauthorized)
	require.ErrorIs(t, f.openControlLane().startSession(f.record.EndedAt.Add(-time.Millisecond)), client.ErrUnauthorized)

	f.waitUntil(func() bool { return f.getTime().Sub(f.record.EndedAt) > maxNodeClockError })
	f.startHost(nil)
	f.expectStates(StateLive, StateEnded, StateLive)
}

func TestEventOfUnknownOutcomeIsNotRefusedAfterADeletion(t *testing.T) {
	f := newFixture(t)
	transport.Serve(f.cluster.Node("a").Transport, methodAppendEvent, func(context.Context, string, appendEventRequest) (struct{}, error) {
		tombstone := f.record
		tombstone.Deleted = true
		f.cluster.PutChannel(tombstone)
		return struct{}{}, errors.New("the response is lost")
	})
	_, err := f.appendEvent("bid", 10)
	require.ErrorIs(t, err, ErrUnknownOutcome)
}

func TestRefusedEventIsNotSavedInAShowThatWasCapturedEarlier(t *testing.T) {
	f := newFixture(t)
	lane := f.openControlLane()
	require.NoError(t, lane.startSession(time.Now().Add(-time.Second)))
	receivedAt := f.getTime()
	_, err := f.appendEvent("refused", 10)
	require.ErrorIs(t, err, ErrNotLive)
	lane.sendAudio(0, 16)
	f.waitUntil(func() bool { return f.getStatus().PartIndex > 0 })
	// A slow link delivers the call of that request to the origin only now.
	assert.Equal(t, eventStatusNoShow, f.appendDelayedEvent("refused", receivedAt).Status)
	assert.Empty(t, f.listEventIDs())
}
