package edge

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestEventsAroundAnOpenEndAreServedOnlyWithItsRange(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded})
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}, EarlierSets: []cluster.ReplicaSet{{}}})
	f.putParts(10)
	boundary, captureTime := media.FirstIndex(1), f.timeline.Entries[0].CaptureTime
	buildEntry := func(index, sequence uint64) media.IndexEntry {
		return media.IndexEntry{Index: index, CaptureTime: captureTime, Events: []media.Event{{Sequence: sequence}}, NextEventSequence: sequence + 1}
	}
	channel := f.openChannel()
	channel.events.mutex.Lock() // It orders the assignment before a read.
	var readCount atomic.Int64
	f.service.listEventEntries = func(_ context.Context, _ *service.Environment, _ string, start time.Time) (entries []media.IndexEntry, _ error) {
		if readCount.Add(1); captureTime.Truncate(ingest.EventBlockDuration).Equal(start) {
			entries = []media.IndexEntry{buildEntry(7, 3), buildEntry(boundary, boundary+1)}
		}
		return append(entries, media.IndexEntry{Index: boundary - 1}), nil
	}
	channel.events.mutex.Unlock()
	f.advanceClock(f.service.limits.unlist)
	getPage := func(from uint64, parameters string) (page push.EventPage) {
		response := f.get("events?from_sequence=%d&to_sequence=%d%s", from, boundary+2, parameters)
		require.Equal(t, http.StatusOK, response.status, response.body)
		require.NoError(t, json.Unmarshal([]byte(response.body), &page))
		return page
	}
	require.Equal(t, uint64(3), getPage(3, "&allow_unknown=1").Events[0].Sequence)
	require.Equal(t, push.EventPage{Events: []push.PastEvent{}, NextSequence: boundary, UnknownEnd: boundary}, getPage(4, "&allow_unknown=1"))
	last := getPage(boundary, "")
	require.Equal(t, []uint64{boundary + 1, 0, 0}, []uint64{last.Events[0].Sequence, last.NextSequence, last.UnknownEnd})

	earlierCount, response := readCount.Load(), f.startGet("events?from_sequence=4&to_sequence=%d", boundary)
	f.waitUntil("the replicas are read again", func() bool { return readCount.Load() > earlierCount })
	f.advanceClock(requestTimeout)
	require.Equal(t, http.StatusServiceUnavailable, (<-response).status)
}
