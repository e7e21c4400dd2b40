package edge

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// saveEvents delivers count entries, and lets the replicas return each with one event after modify. It counts their reads.
func (f *fixture) saveEvents(count int, modify func(*media.IndexEntry)) (readCount *atomic.Int64) {
	f.putParts(count)
	saved, readCount := f.timeline.Entries, new(atomic.Int64)
	channel := f.openChannel()
	channel.events.mutex.Lock() // It orders the assignment before a read.
	defer channel.events.mutex.Unlock()
	f.service.listEventEntries = func(_ context.Context, _ *service.Environment, _ string, start time.Time) (entries []media.IndexEntry, _ error) {
		readCount.Add(1)
		for _, entry := range saved {
			if entry := *entry; entry.CaptureTime.Truncate(ingest.EventBlockDuration).Equal(start) {
				entry.Events = []media.Event{{ID: strconv.FormatUint(entry.Index, 10), Time: entry.Start}}
				modify(&entry)
				entries = append(entries, entry)
			}
		}
		return entries, nil
	}
	return readCount
}

// listEvents returns the indexes of the events in all pages from the capture of first to that of end.
func (f *fixture) listEvents(first, end *media.IndexEntry) (indexes []uint64) {
	for from := first.CaptureTime.UnixMicro(); from != 0; {
		response := f.get("events?from_us=%d&to_us=%d", from, end.CaptureTime.UnixMicro())
		require.Equal(f.t, http.StatusOK, response.status, response.body)
		var page push.EventPage
		require.NoError(f.t, json.Unmarshal([]byte(response.body), &page))
		for _, event := range page.Events {
			indexes = append(indexes, event.Index)
		}
		from = page.NextMicroseconds
	}
	return indexes
}

func TestEventsBeforeTheWindowAreReadOnceForAllViewers(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	readCount := f.saveEvents(150, func(*media.IndexEntry) {})
	entries := f.timeline.Entries
	var expected []uint64
	for _, entry := range entries[3:140] {
		expected = append(expected, entry.Index)
	}
	assert.Equal(t, expected, f.listEvents(entries[3], entries[140]))
	firstReadCount := readCount.Load()
	assert.Equal(t, expected[7:], f.listEvents(entries[10], entries[140]))
	assert.Equal(t, firstReadCount, readCount.Load())

	f.advanceClock(push.MaxEventAge + time.Minute)
	assert.Empty(t, f.listEvents(entries[3], entries[140]))
	for _, query := range []string{"", "from_us=-1", "from_us=1&to_us=x"} {
		assert.Equal(t, http.StatusBadRequest, f.get("events?%s", query).status, query)
	}
	f.makePrivate()
	assert.Equal(t, http.StatusUnauthorized, f.get("events?from_us=1").status)
}

func TestEventsOfADeletedChannelAreNotServed(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.saveEvents(10, func(entry *media.IndexEntry) { entry.Index -= media.FirstIndex(1) })
	assert.Empty(t, f.listEvents(f.timeline.Entries[0], f.timeline.Entries[9]))
}

func TestEventsAfterAnUnknownChangeOfAccessAreUnavailable(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	readCount := f.saveEvents(10, func(entry *media.IndexEntry) { entry.AccessVersion = 1 })
	from := f.timeline.Entries[5].CaptureTime.UnixMicro()
	response := f.startGet("events?from_us=%d&to_us=%d", from, from+1)
	f.waitUntil("the replicas are read", func() bool { return readCount.Load() > 0 })
	f.advanceClock(requestTimeout)
	assert.Equal(t, http.StatusServiceUnavailable, (<-response).status)
}

func TestViewerThatMissedAnOperatorsEndGetsTheLastEvents(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.saveEvents(10, func(*media.IndexEntry) {})
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded})
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Ended: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	last := f.timeline.Entries[9]
	f.waitUntil("delivery stops", func() bool { return f.get("audio/%d.m4s", last.Index).status == http.StatusGone })
	f.advanceClock(f.service.limits.unlist)
	f.client.CloseIdleConnections()
	assert.Equal(t, []uint64{last.Index}, f.listEvents(last, &media.IndexEntry{CaptureTime: f.service.now()}))
}

func TestEventPagesAreSmallEnoughForASlowLink(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.saveEvents(100, func(entry *media.IndexEntry) { entry.Events[0].Data = make([]byte, 2048) })
	entries := f.timeline.Entries
	assert.Len(t, f.listEvents(entries[0], entries[99]), 99)
	for _, entry := range entries[:50] {
		require.Less(t, len(f.get("events?from_us=%d&to_us=%d", entry.CaptureTime.UnixMicro(), entries[99].CaptureTime.UnixMicro()).body), 20<<10)
	}
}
