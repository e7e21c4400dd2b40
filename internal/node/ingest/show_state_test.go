package ingest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/node/webhook"
	"github.com/sobel-market/livedge/internal/testbed/host"
)

// startWebhookReceiver returns the URL of a receiver that feeds f.states.
func (f *fixture) startWebhookReceiver() string {
	var seenIDs sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var notification webhook.Notification
		if json.NewDecoder(r.Body).Decode(&notification) != nil || f.rejectsWebhooks.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		} else if _, isRepeated := seenIDs.LoadOrStore(r.Header.Get("Webhook-Id"), true); !isRepeated {
			f.states <- getNotifiedState(notification)
		}
	}))
	f.Cleanup(receiver.Close)
	return receiver.URL
}

func (f *fixture) expectStates(expected ...ShowState) {
	f.Helper()
	var actual []ShowState
	for timeout := time.After(testTimeout); len(actual) < len(expected); {
		select {
		case state := <-f.states:
			actual = append(actual, state)
		case <-timeout:
			require.FailNow(f, "too few notifications", "received %q, expected %q", actual, expected)
		}
	}
	require.Equal(f, expected, actual)
}

func TestUndeliveredWebhooksOutliveTheirOrigin(t *testing.T) {
	f := newFixture(t)
	f.rejectsWebhooks.Store(true)
	started := f.startHost(nil)
	f.waitForPartsAt("a", 3)
	f.finishHost(started)
	f.cluster.Stop("a")
	f.rejectsWebhooks.Store(false)
	f.expectStates(StateLive, StateEnded)
}

func TestDeletionEndsTheShow(t *testing.T) {
	f := newFixture(t)
	f.startHost(func(options *host.Options) { options.DrainTimeout = time.Millisecond })
	f.expectStates(StateLive)
	f.record.Deleted = true
	f.cluster.PutChannel(f.record)
	f.expectStates(StateEnded)
}

func TestNewOriginReportsTheChangesInItsTail(t *testing.T) {
	const tailStart, tailLength = 1000, 40
	var tail []*media.IndexRecord
	for index := range uint64(tailLength) {
		entry := media.IndexEntry{Index: tailStart + index, Hold: index >= 20 && index < 30, Tracks: []media.TrackEntry{{Present: index >= 30}}}
		tail = append(tail, &media.IndexRecord{Entry: entry})
	}
	env := servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{{Name: "a", Role: cluster.RoleRegional, Region: "a"}}}).Node("a").Environment
	outbox := webhook.NewOutbox(env)

	// The show was degraded before the tail, which is no change.
	assert.Equal(t, StateDegraded, replayTail(outbox, testChannel, tail[:20]).state)
	assert.Empty(t, outbox.ListLatest())
	for position, expected := range []struct {
		state ShowState
		index uint64
	}{{StateReconnecting, tailStart + 20}, {StateLive, tailStart + 30}} {
		assert.Equal(t, expected.state, replayTail(outbox, testChannel, tail[:30+10*position]).state)
		assert.Equal(t, []webhook.Notification{newNotification(testChannel, expected.state, expected.index, time.Time{})}, outbox.ListLatest())
	}
}
