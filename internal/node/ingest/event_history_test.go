package ingest

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestEventIDIsUnknownAfterEveryCopyOfTheShowWasLost(t *testing.T) {
	f := newFixture(t)
	lane := f.openControlLane()
	require.NoError(t, lane.startSession(time.Now().Add(-time.Second)))
	lane.sendAudio(10, 20)
	f.waitUntil(func() bool { return f.getStatus().PartIndex > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{ID: "maybe-saved", Type: "bid"})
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
