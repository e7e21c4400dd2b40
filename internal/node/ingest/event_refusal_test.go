package ingest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// Each replica answers each call after a seeded delay with a seeded outcome, as replicas do while the origin changes.
func TestEventIsRefusedOnlyIfNoCallHasSavedIt(t *testing.T) {
	f := newFixture(t)
	var savedIDs sync.Map
	var handlers sync.WaitGroup
	for replicaIndex, name := range replicaNames {
		var mutex sync.Mutex
		sources := map[string]*rand.Rand{}
		transport.Serve(f.cluster.Node(name).Transport, methodAppendEvent, func(_ context.Context, _ string, request appendEventRequest) (reply originReply[appendEventResult], err error) {
			id := request.Event.ID
			seed, _ := strconv.ParseUint(id, 10, 64)
			mutex.Lock()
			if sources[id] == nil {
				sources[id] = rand.New(rand.NewPCG(seed, uint64(replicaIndex)))
			}
			delay, outcome := time.Duration(sources[id].IntN(4))*originHedgeDelay*6/10, sources[id].IntN(7)
			mutex.Unlock()
			if outcome < 3 {
				savedIDs.Store(id, true)
			}
			time.Sleep(delay)
			switch outcome {
			case 0:
				reply.Result = &appendEventResult{Status: eventStatusSaved}
			case 1:
				reply.MayBeApplied = true
			case 2:
				err = errors.New("the event archive is full")
			case 3:
				reply.Result = &appendEventResult{Status: eventStatusFull}
			case 4:
				reply.Result = &appendEventResult{Status: eventStatusNoShow}
			case 5:
				reply.State = StateEnded
			}
			return reply, err
		})
	}
	results := make([]error, 300)
	for seed := range results {
		handlers.Go(func() { _, results[seed] = f.appendEvent(strconv.Itoa(seed), 10) })
	}
	handlers.Wait()
	refusalCount := 0
	for seed, err := range results {
		if errors.Is(err, ErrNotLive) || errors.Is(err, ErrTooManyEvents) {
			refusalCount++
			_, isSaved := savedIDs.Load(strconv.Itoa(seed))
			assert.False(t, isSaved, "seed %d is saved and got %v", seed, err)
		}
	}
	assert.Positive(t, refusalCount)
}

// An origin without followers cannot tell whether a successor has saved an earlier request with the same ID.
func TestOriginThatSavesNothingRefusesNoRepeatableEvent(t *testing.T) {
	f := newFixture(t)
	f.startHost(nil)
	f.waitForPartsAt("a", 3)
	_, err := f.appendEvent("bid", 10) // The origin then knows the earlier IDs, and needs no follower to apply its quota.
	require.NoError(t, err)
	stored, _ := f.services.Load("a")
	origin := stored.(*Service)
	f.cluster.Stop("b")
	f.cluster.Stop("c")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var calls sync.WaitGroup
	receivedAt := f.getTime()
	for index := range 3 * controlEventQuota.eventsPerSecond {
		calls.Go(func() {
			event := media.Event{ID: fmt.Sprint("close-", index), Type: "close", Priority: media.EventPriorityControl}
			reply, _ := origin.serveAppendEvent(ctx, "d", appendEventRequest{Channel: testChannel, Event: event, ReceivedAt: receivedAt, Generation: 1})
			assert.Nil(t, reply.Result)
		})
	}
	calls.Wait()
}

func TestEventWithoutAShowIsRefusedWhileAReplicaIsDown(t *testing.T) {
	f := newFixture(t)
	f.cluster.Stop("a")
	f.waitUntil(func() bool {
		return isSilent(f.cluster.Node("d").Environment, "a") && f.getStatus().State == StateEnded
	})
	_, err := f.appendEvent("early", 10)
	require.ErrorIs(t, err, ErrNotLive)
}
