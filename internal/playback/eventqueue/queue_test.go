package eventqueue

import (
	"encoding/json"
	"math"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/testbed/property"
)

// vectorStep is shared with player/test/event-queue.test.ts. Times are in ms. "hole" expects Hole, and starts
// the request that the next "page" or "failure" answers. "entries" expects to be new unless Stale. "release" expects IDs.
type vectorStep struct {
	Do                   string
	At, Playout          time.Duration
	Index, Next, Unknown uint64
	Capture              int64
	Ends, Stale, Refusal bool
	Events               []struct {
		Sequence uint64
		ID       string
		Due      time.Duration
	}
	Hole *vectorHole
	IDs  []string
}

type vectorHole struct {
	From, To uint64
	Since    int64
}

func releaseAll[Value any](queue *Queue[Value], playoutTime time.Duration) []Value {
	values := []Value{}
	for value, found := queue.Release(playoutTime); found; value, found = queue.Release(playoutTime) {
		values = append(values, value)
	}
	return values
}

func runVector(t *testing.T, steps []vectorStep) {
	var queue Queue[string]
	var requested Hole
	for position, step := range steps {
		now := step.At * time.Millisecond
		var events []Event[string]
		for _, event := range step.Events {
			events = append(events, Event[string]{event.Sequence, event.ID, event.Due * time.Millisecond, event.ID})
		}
		switch step.Do {
		case "wait":
			queue.ObserveWait(time.UnixMilli(step.Capture))
		case "entries":
			require.Equal(t, !step.Stale, queue.ObserveEntries(now, Position{step.Index, time.UnixMilli(step.Capture), step.Ends, step.Next}, events), "step %d", position)
		case "end":
			queue.ObserveEnd(now)
		case "hole":
			var actual *vectorHole
			if hole, found := queue.FindHole(); found {
				requested, actual = hole, &vectorHole{hole.From, hole.To, max(hole.Since.UnixMilli(), 0)}
			}
			require.Equal(t, step.Hole, actual, "step %d", position)
		case "page":
			queue.ObserveUnknownEnd(requested, events, step.Unknown)
			queue.ObservePage(requested, events, step.Next)
		case "failure":
			queue.ObserveFailure(now, requested, step.Refusal)
		case "release":
			require.Equal(t, step.IDs, releaseAll(&queue, step.Playout*time.Millisecond), "step %d", position)
		default:
			t.Fatalf("unknown step %q", step.Do)
		}
	}
}

func TestVectors(t *testing.T) {
	content, err := os.ReadFile("testdata/queue.json")
	require.NoError(t, err)
	var vectors []struct {
		Name  string
		Steps []vectorStep
	}
	require.NoError(t, json.Unmarshal(content, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		t.Run(vector.Name, func(t *testing.T) { runVector(t, vector.Steps) })
	}
}

func TestEveryEventIsReleasedOnceInOrderOfSequence(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var queue Queue[uint64]
		var saved []Event[uint64]
		expected, released, nextSequence := []uint64{}, []uint64{}, uint64(1)
		answerRequest := func(hole Hole) {
			page, next, pageSize := []Event[uint64]{}, uint64(0), rapid.IntRange(1, 4).Draw(t, "page size")
			for _, event := range saved {
				if isInHole := event.Sequence >= hole.From && (hole.To == 0 || event.Sequence < hole.To); isInHole && len(page) < pageSize {
					page = append(page, event)
				} else if isInHole && next == 0 {
					next = event.Sequence
				}
			}
			queue.ObservePage(hole, page, next)
		}
		queue.ObserveEntries(0, Position{CaptureTime: time.Unix(1, 0), NextSequence: 1}, nil)
		for index := range uint64(rapid.IntRange(1, 40).Draw(t, "entry count")) {
			requested, isRequesting := queue.FindHole()
			nextSequence += rapid.SampledFrom([]uint64{0, 0, 0, 1 << 32}).Draw(t, "jump")
			firstPosition := len(saved)
			for range rapid.IntRange(0, 3).Draw(t, "event count") {
				dueTime := time.Duration(int(index)*200-rapid.IntRange(0, 8000).Draw(t, "delay")) * time.Millisecond
				saved = append(saved, Event[uint64]{nextSequence, strconv.FormatUint(nextSequence, 10), dueTime, nextSequence})
				expected, nextSequence = append(expected, nextSequence), nextSequence+1
			}
			switch rapid.IntRange(0, 3).Draw(t, "reception") {
			case 0:
				queue.ObserveEnd(0)
			case 1:
				listed := saved[rapid.IntRange(0, firstPosition).Draw(t, "first listed event"):]
				queue.ObserveEntries(0, Position{Index: index + 1, CaptureTime: time.Unix(int64(index)+2, 0), NextSequence: nextSequence}, listed)
			}
			if isRequesting && rapid.Bool().Draw(t, "is answered") {
				answerRequest(requested)
			}
			released = append(released, releaseAll(&queue, time.Duration(index)*200*time.Millisecond)...)
		}
		queue.ObserveEntries(0, Position{Index: 100, CaptureTime: time.Unix(100, 0), NextSequence: nextSequence}, nil)
		for hole, found := queue.FindHole(); found; hole, found = queue.FindHole() {
			answerRequest(hole)
		}
		require.Equal(t, expected, append(released, releaseAll(&queue, math.MaxInt64)...))
	})
}

func TestEventsKeepTheirOrderWhileMissedOnesAreUnavailable(t *testing.T) {
	var queue Queue[uint64]
	start, now := time.Unix(1, 0), 10*time.Second
	queue.ObserveEntries(0, Position{Index: 1, CaptureTime: start, NextSequence: 1}, nil)
	queue.ObserveEntries(0, Position{Index: 9, CaptureTime: start.Add(2 * time.Second), NextSequence: 3}, []Event[uint64]{{Sequence: 2, ID: "second", Value: 2}})
	released := releaseAll(&queue, now)
	hole, _ := queue.FindHole()
	queue.ObservePage(hole, []Event[uint64]{{Sequence: 1, ID: "first", Value: 1}}, 0)
	require.Equal(t, []uint64{1, 2}, append(released, releaseAll(&queue, now)...))
}
