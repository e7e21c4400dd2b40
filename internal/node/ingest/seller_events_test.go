package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/browser"
)

func TestSellerGetsTheShowsEventsFromBeforeTheOriginsTail(t *testing.T) {
	const tailEntryCount = 150
	f := newFixture(t)
	appendEvent := func(id string) uint64 {
		f.waitUntil(func() bool { return f.getStatus().State == StateLive })
		saved, err := f.appendEvent(id, 10)
		require.NoError(t, err)
		return saved.Sequence
	}
	earlierHost := f.startHost(nil)
	appendEvent("earlier-show")
	f.finishHost(earlierHost)
	started := f.startHost(nil)
	expected := []uint64{appendEvent("before-the-tail")}
	for range tailEntryCount/10 + 1 {
		f.waitForParts(10)
	}
	expected = append(expected, appendEvent("in-the-tail"))
	lostOrigin := f.getStatus().Origin
	f.cluster.Stop(lostOrigin)
	expected = append(expected, appendEvent("after-the-failover"))

	origin, _ := f.services.Load(f.getStatus().Origin)
	listSequences := func(request browser.StatusRequest) (sequences []uint64) {
		request.Channel, request.StreamKey = testChannel, testStreamKey
		status, err := (&sellerStatus{Service: origin.(*Service)}).getStatus(t.Context(), request)
		require.NoError(t, err)
		for _, event := range status.Events {
			sequences = append(sequences, event.Sequence)
		}
		return sequences
	}
	require.Equal(t, expected, listSequences(browser.StatusRequest{}))
	require.Equal(t, expected, listSequences(browser.StatusRequest{Waits: true}))
	require.Equal(t, expected[1:], listSequences(browser.StatusRequest{Waits: true, AfterSequence: expected[0]}))
	f.finishHost(started)
}
