package ingest

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

// appendEvent appends an event whose data has size bytes.
func (f *fixture) appendEvent(id string, size int) (SavedEvent, error) {
	data := strconv.Quote(strings.Repeat("x", size-2))
	return AppendEvent(f.Context(), f.cluster.Node("d").Environment, testChannel, media.Event{ID: id, Type: "bid", Data: []byte(data)})
}

func (f *fixture) listEventIDs() (ids []string) {
	for _, entry := range f.readEntries() {
		for _, event := range entry.Events {
			ids = append(ids, event.ID)
		}
	}
	return ids
}

func TestEndedShowAnswersAfterItsOriginIsReleased(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.waitForParts(3)
	sold, err := f.appendEvent("sold", 10)
	require.NoError(t, err)
	f.finishHost(started)
	f.waitUntil(func() bool { return f.getStatus().Origin == "" })

	assert.Equal(t, ShowStatus{State: StateEnded}, f.getStatus())
	_, err = f.appendEvent("late", 10)
	assert.ErrorIs(t, err, ErrNotLive)
	repeated, err := f.appendEvent("sold", 10)
	require.NoError(t, err)
	assert.Equal(t, sold, repeated)
}

func TestBidsWaitForTheNextOrigin(t *testing.T) {
	f := newFixture(t)
	started := f.startHost(nil)
	f.waitForPartsAt("a", 3)
	var bids sync.WaitGroup
	var expectedIDs []string
	for index := range 100 {
		if index == 10 {
			bids.Go(func() { f.startServices(f.cluster.Restart("a")) })
		}
		id := fmt.Sprint("bid-", index)
		expectedIDs = append(expectedIDs, id)
		bids.Go(func() { _, err := f.appendEvent(id, 10); assert.NoError(t, err) })
		time.Sleep(20 * time.Millisecond)
	}
	bids.Wait()
	f.finishHost(started)
	assert.ElementsMatch(t, expectedIDs, f.listEventIDs())
}

func TestEventsAreOnTimeOrRefused(t *testing.T) {
	for size, expectsRefusals := range map[int]bool{500: false, maxEventDataSize: true} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			f := newFixture(t)
			started := f.startHost(nil)
			f.waitForParts(3)
			const eventCount, interval = 360, time.Second / 60
			savedIDs := make(chan string, eventCount)
			var bids sync.WaitGroup
			for index := range eventCount {
				bids.Go(func() {
					sentAt := f.cluster.Node("d").Transport.Now()
					saved, err := f.appendEvent(fmt.Sprint("bid-", index), size)
					if !errors.Is(err, ErrTooManyEvents) && assert.NoError(t, err) {
						assert.WithinDuration(t, sentAt, saved.ProgramTime, time.Second)
						savedIDs <- saved.ID
					}
				})
				time.Sleep(interval)
			}
			bids.Wait()
			close(savedIDs)
			f.finishHost(started)
			var expectedIDs []string
			for id := range savedIDs {
				expectedIDs = append(expectedIDs, id)
			}
			assert.ElementsMatch(t, expectedIDs, f.listEventIDs())
			assert.Equal(t, expectsRefusals, len(expectedIDs) < eventCount)
		})
	}
}

func TestReplicaWithAnOldRecordStartsNoShow(t *testing.T) {
	f := newFixture(t)
	revoked := f.cluster.Node("a").Directory.GetChannelRecord(testChannel)
	revoked.Revision, revoked.StreamKeyHash = revoked.Revision+1, ""
	for _, name := range replicaNames[1:] {
		f.cluster.Node(name).Directory.Apply(cluster.Update{Channels: []*cluster.Channel{&revoked}})
	}
	started := f.startHost(func(options *host.Options) { options.RTMPURLs = []string{f.cluster.Node("a").Self.RTMPURL} })
	assert.ErrorContains(t, f.waitForHost(started), client.ErrUnauthorized.Error())
	assert.Empty(t, f.readEntries())
}

func TestEventsDoNotWaitForAnUnreadableGenerationUnlessTheirIDMayBeInIt(t *testing.T) {
	f := newFixture(t)
	f.record.EarlierSets = []cluster.ReplicaSet{{Generation: 2, Replicas: []string{"a", "lost-1", "lost-2"}, CreatedAt: time.Now()}}
	f.record.Generation = 3
	f.cluster.PutChannel(f.record)
	f.startHost(nil)
	f.waitForParts(10)

	first, err := f.appendEvent("", 10)
	require.NoError(t, err)
	repeated, err := f.appendEvent(first.ID, 10)
	require.NoError(t, err)
	assert.Equal(t, first, repeated)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = AppendEvent(ctx, f.cluster.Node("d").Environment, testChannel, media.Event{ID: "maybe-saved", Type: "bid"})
	assert.ErrorIs(t, err, ErrUnknownOutcome)
}
