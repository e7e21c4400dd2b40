package edge

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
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
	for _, query := range []string{"", "from_us=-1", "from_us=1&to_us=x", "from_sequence=x", "from_us=1&to_sequence=2"} {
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

func TestEventsFromBeforeAChannelWasMadePublicNeedAToken(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, AccessVersion: 1, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	f.waitUntil("the channel has the record", func() bool { return f.openChannel().record.Load().AccessVersion == 1 })
	firstPublicIndex := media.FirstIndex(1) + 5
	f.saveEvents(10, func(entry *media.IndexEntry) {
		if entry.Index >= firstPublicIndex {
			entry.AccessVersion = 1
		}
	})
	entries := f.timeline.Entries
	require.Equal(t, []uint64{firstPublicIndex}, f.listEvents(entries[4], entries[6]))

	token, err := f.service.playbackKeys.SignGrant(testChannel, auth.Grant{Expiry: f.service.now().Add(time.Hour)})
	require.NoError(t, err)
	from := entries[4].CaptureTime.UnixMicro()
	for token, expectedCount := range map[string]int{token: 1, "invalid": 0} {
		var page push.EventPage
		require.NoError(t, json.Unmarshal([]byte(f.get("events?from_us=%d&to_us=%d&token=%s", from, from+1, token).body), &page))
		require.Len(t, page.Events, expectedCount)
	}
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

// saveNumberedEvents delivers count entries. The replicas return each with up to two events, which are numbered after modify.
func (f *fixture) saveNumberedEvents(count int, modify func(position int, entry *media.IndexEntry, nextSequence *uint64)) (sequences []uint64, readCount *atomic.Int64) {
	f.putParts(count)
	var saved []media.IndexEntry
	nextSequence, readCount := uint64(1), new(atomic.Int64)
	for position, delivered := range f.timeline.Entries {
		entry := *delivered
		entry.Events = make([]media.Event, position%3)
		modify(position, &entry, &nextSequence)
		for index := range entry.Events {
			entry.Events[index].Sequence, sequences = nextSequence, append(sequences, nextSequence)
			nextSequence++
		}
		entry.NextEventSequence = nextSequence
		saved = append(saved, entry)
	}
	channel := f.openChannel()
	channel.events.mutex.Lock() // It orders the assignment before a read.
	defer channel.events.mutex.Unlock()
	f.service.listEventEntries = func(_ context.Context, _ *service.Environment, _ string, start time.Time) (entries []media.IndexEntry, _ error) {
		readCount.Add(1)
		for _, entry := range saved {
			if entry.CaptureTime.Truncate(ingest.EventBlockDuration).Equal(start) && (len(entries) == 0 || len(entry.Events) > 0) {
				entries = append(entries, entry)
			}
		}
		return entries, nil
	}
	return sequences, readCount
}

// listSequences returns the sequences of the events in all pages of a request from the sequence from, with further parameters.
func (f *fixture) listSequences(from uint64, parameters string) (sequences []uint64) {
	for from != 0 {
		response := f.get("events?from_sequence=%d%s", from, parameters)
		require.Equal(f.t, http.StatusOK, response.status, response.body)
		require.Less(f.t, len(response.body), 24<<10)
		var page push.EventPage
		require.NoError(f.t, json.Unmarshal([]byte(response.body), &page))
		for _, event := range page.Events {
			sequences = append(sequences, event.Sequence)
		}
		from = page.NextSequence
	}
	return sequences
}

func TestEventsAreServedBySequence(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded})
	sequences, readCount := f.saveNumberedEvents(400, func(_ int, entry *media.IndexEntry, _ *uint64) {
		for index := range entry.Events {
			entry.Events[index].Data = make([]byte, 2048)
		}
	})
	f.advanceClock(f.service.limits.unlist)
	assert.Equal(t, sequences[389:], f.listSequences(390, ""))
	assert.LessOrEqual(t, readCount.Load(), int64(6), "recent events need no old block")
	assert.Equal(t, sequences[2:350], f.listSequences(3, "&to_sequence=351"))
	firstReadCount := readCount.Load()
	assert.Equal(t, sequences[99:200], f.listSequences(100, "&to_sequence=201"))
	assert.Equal(t, firstReadCount, readCount.Load())
	assert.Empty(t, f.listSequences(7, "&to_sequence=7"))
	assert.Equal(t, sequences[300:], f.listSequences(1, "&from_us="+strconv.FormatInt(f.timeline.Entries[300].CaptureTime.UnixMicro(), 10)))
	f.advanceClock(push.MaxEventAge + time.Minute)
	assert.Empty(t, f.listSequences(1, ""))
}

func TestEventsAfterAJumpAreServedAlthoughTheirCaptureTimesOverlap(t *testing.T) {
	for _, jumpPosition := range []int{100, 110, 120, 130, 140} {
		f := newFixture(t, servicetest.Options{})
		f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded})
		sequences, _ := f.saveNumberedEvents(200, func(position int, entry *media.IndexEntry, nextSequence *uint64) {
			if position == jumpPosition {
				*nextSequence = 1<<32 + 1
			}
			if position >= jumpPosition {
				entry.CaptureTime = entry.CaptureTime.Add(-8 * time.Second)
			}
		})
		f.advanceClock(f.service.limits.unlist)
		lastPosition := slices.Index(sequences, 1<<32+1) - 1
		assert.Equal(t, sequences[lastPosition+1:], f.listSequences(sequences[lastPosition]+1, ""))
		assert.Equal(t, sequences[20:], f.listSequences(sequences[20], ""))
	}
}

func TestEventsThatTheReplicasCannotReadAreUnavailable(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(10)
	var isRead atomic.Bool
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded})
	f.service.listEventEntries = func(context.Context, *service.Environment, string, time.Time) ([]media.IndexEntry, error) {
		isRead.Store(true)
		return nil, context.DeadlineExceeded
	}
	f.advanceClock(f.service.limits.unlist)
	response := f.startGet("events?from_sequence=1&to_sequence=2")
	f.waitUntil("the replicas are read", isRead.Load)
	f.advanceClock(requestTimeout)
	assert.Equal(t, http.StatusServiceUnavailable, (<-response).status)
}

func TestRequestForEventsOfTheFarFutureReadsNoBlockThere(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded})
	sequences, readCount := f.saveNumberedEvents(10, func(int, *media.IndexEntry, *uint64) {})
	f.advanceClock(f.service.limits.unlist)
	assert.Equal(t, http.StatusOK, f.get("events?from_us=%d&to_us=%d", 1<<52, 1<<52+1).status)
	assert.Zero(t, readCount.Load())
	assert.Equal(t, sequences, f.listSequences(1, "&to_us="+strconv.Itoa(1<<52)))
}

func TestEventsOfOneEntrySpanPages(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded})
	sequences, _ := f.saveNumberedEvents(30, func(position int, entry *media.IndexEntry, _ *uint64) {
		if position%10 == 4 {
			entry.Events = slices.Repeat([]media.Event{{Data: make([]byte, 2048)}}, 38)
		}
	})
	f.advanceClock(f.service.limits.unlist)
	for _, first := range []int{0, 5, 20, 41} {
		assert.Equal(t, sequences[first:], f.listSequences(sequences[first], ""))
		assert.Equal(t, sequences[first:70], f.listSequences(sequences[first], "&to_sequence=71"))
	}
}
