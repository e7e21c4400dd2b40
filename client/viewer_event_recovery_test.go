package client_test

import (
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/protocol/push"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

func (v *viewing) partitionLastMile(duration time.Duration) {
	v.lastMile.SetProfile(emulator.Profile{Conditions: emulator.Conditions{Partition: true}})
	time.Sleep(duration)
	v.lastMile.SetProfile(newLastMileProfile(20))
}

// assertEveryEvent checks that eventIDs has each event once, in order, from its first one to the last up to index.
func assertEveryEvent(t *testing.T, eventIDs []string, index uint64) {
	t.Helper()
	require.NotEmpty(t, eventIDs)
	firstIndex, _ := strconv.ParseUint(eventIDs[0], 10, 64)
	var expected []string
	for next := firstIndex; next <= index || len(expected) < len(eventIDs); next += mockEventInterval {
		expected = append(expected, strconv.FormatUint(next, 10))
	}
	assert.Equal(t, expected, eventIDs)
}

func TestViewerGetsTheEventsOfALongOutage(t *testing.T) {
	for _, duration := range []time.Duration{6 * time.Second, 10 * time.Second, 90 * time.Second} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.play(4 * time.Second)
			v.partitionLastMile(duration)
			v.finish(8 * time.Second)
			assertEveryEvent(t, v.eventIDs, v.audio[len(v.audio)-3].Index)
		})
	}
}

func TestViewerGetsTheEventsOfAShowThatEndsDuringAnOutage(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lastIndex = 100
		v.play(4 * time.Second)
		v.partitionLastMile(20 * time.Second)
		require.NoError(t, <-v.result)
		assertEveryEvent(t, v.eventIDs, v.show.lastIndex)
	})
}

func TestViewerGetsMissedEventsThatAreUnavailableAtTheEndOfTheShow(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lastIndex = 100
		v.show.lacksPastEvents.Store(true)
		v.play(4 * time.Second)
		v.partitionLastMile(20 * time.Second)
		time.Sleep(30 * time.Second)
		v.show.edges[strings.TrimPrefix(v.viewer.Status().EdgeURL, "http://")].kill()
		v.show.nextShowIndex.Store(250)
		v.show.lacksPastEvents.Store(false)
		require.NoError(t, <-v.result)
		assertEveryEvent(t, v.eventIDs, v.show.lastIndex)
		assert.Equal(t, strconv.FormatUint(v.show.lastIndex-v.show.lastIndex%mockEventInterval, 10), v.eventIDs[len(v.eventIDs)-1])
	})
}

func TestHoleWithoutAnEndIsRecoveredAlthoughEveryPageIsFull(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lastIndex = 100
		v.show.hasFullEventPages.Store(true)
		v.play(4 * time.Second)
		v.partitionLastMile(20 * time.Second)
		start := time.Now()
		require.NoError(t, <-v.result)
		assert.Less(t, time.Since(start), 30*time.Second)
		assertEveryEvent(t, v.eventIDs, v.show.lastIndex)
	})
}

func TestRunReturnsOnceTheMissedEventsHaveExpired(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lastIndex = 200
		v.show.lacksPastEvents.Store(true)
		v.play(4 * time.Second)
		v.partitionLastMile(10 * time.Second)
		time.Sleep(10 * time.Second)
		v.partitionLastMile(20 * time.Second)
		start := time.Now()
		require.NoError(t, <-v.result)
		assert.Less(t, time.Since(start), push.MaxEventAge+10*time.Second)
	})
}

func TestViewerKeepsTheOrderOfEventsWhileMissedOnesAreUnavailable(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lacksPastEvents.Store(true)
		v.play(4 * time.Second)
		v.partitionLastMile(10 * time.Second)
		time.Sleep(10 * time.Second)
		v.show.lacksPastEvents.Store(false)
		v.finish(10 * time.Second)
		assertEveryEvent(t, v.eventIDs, v.audio[len(v.audio)-3].Index)
	})
}

func TestViewerGetsMissedEventsElsewhereIfItsEdgeCannotReadThem(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.lacksPastEvents.Store(true)
			v.play(4 * time.Second)
			v.partitionLastMile(10 * time.Second)
			time.Sleep(5 * time.Second)
			v.show.edges[strings.TrimPrefix(v.viewer.Status().EdgeURL, "http://")].eventsStatus.Store(int32(status))
			v.show.lacksPastEvents.Store(false)
			v.finish(30 * time.Second)
			assertEveryEvent(t, v.eventIDs, v.audio[len(v.audio)-3].Index)
		})
	}
}

func TestViewerThatResumesInALaterShowGetsOnlyItsOwn(t *testing.T) {
	// The viewer joins at index 47, and is offline from about index 67 to 167.
	for _, secondShowIndex := range []uint64{75, 100, 135} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.secondShowIndex = secondShowIndex
			v.play(4 * time.Second)
			v.partitionLastMile(20 * time.Second)
			defer time.AfterFunc(time.Minute, v.stop).Stop()
			require.NoError(t, <-v.result)
			lastIndex := secondShowIndex - 1
			assertEveryEvent(t, v.eventIDs, lastIndex)
			assert.Equal(t, strconv.FormatUint(lastIndex-lastIndex%mockEventInterval, 10), v.eventIDs[len(v.eventIDs)-1])
			assert.Less(t, v.audio[len(v.audio)-1].Index, secondShowIndex)
			assert.Less(t, v.video[len(v.video)-1].Index, secondShowIndex)
		})
	}
}

func TestViewerGetsVideoAndEventsOfAShowWithoutAudioOverHLS(t *testing.T) {
	// The viewer joins at index 47, and stops near index 145.
	for _, noAudioIndexes := range [][2]uint64{{0, math.MaxUint64}, {0, 80}, {70, math.MaxUint64}, {70, 100}} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.noAudioIndexes = noAudioIndexes
			v.play(20 * time.Second)
			v.stop()
			require.NoError(t, <-v.result)
			assertEveryEvent(t, v.eventIDs, 135)
			assert.Greater(t, v.video[len(v.video)-1].Index, uint64(135))
			assert.Equal(t, noAudioIndexes[1] < 135, slices.Contains(v.audioIndexes, 135))
		}, client.ProtocolHLS)
	}
}

func TestViewerAtACutOffEdgeLearnsOfTheEndFromAHedge(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.show.lastIndex = 100
		v.play(4 * time.Second)
		v.show.edges["a"].isCutOff.Store(true)
		v.show.edges["b"].isCutOff.Store(true)
		v.show.edges["c"].isCutOff.Store(true)
		time.Sleep(20 * time.Second)
		v.show.edges["c"].isCutOff.Store(false)
		select {
		case err := <-v.result:
			require.NoError(t, err)
		case <-time.After(time.Minute):
			v.stop()
			require.Fail(t, "Run has not returned")
		}
		assertEveryEvent(t, v.eventIDs, v.show.lastIndex)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerAsksTheEdgeThatHasEntriesForMissedEvents(t *testing.T) {
	testProtocols(t, func(t *testing.T, v *viewing) {
		v.play(4 * time.Second)
		for _, edge := range v.show.edges {
			edge.isCutOff.Store(true)
		}
		time.Sleep(12 * time.Second)
		other := v.show.edges[map[bool]string{false: "c", true: "b"}[v.viewer.Status().EdgeURL == "http://c"]]
		other.isCutOff.Store(false)
		v.finish(30 * time.Second)
		assertEveryEvent(t, v.eventIDs, v.audio[len(v.audio)-3].Index)
	}, client.ProtocolPush, client.ProtocolPushSingle)
}

func TestViewerThatWaitsForAShowGetsItsFirstEvents(t *testing.T) {
	for extraEvents := range uint64(10) {
		testProtocols(t, func(t *testing.T, v *viewing) {
			firstIndex := ((v.show.edges["a"].findNewestIndex()+50)/mockEventInterval + extraEvents) * mockEventInterval
			startTime := v.show.findArrival(firstIndex)
			for _, edge := range v.show.edges {
				edge.admit = func(writer http.ResponseWriter) bool {
					return time.Now().Before(startTime) && json.NewEncoder(writer).Encode(push.Session{ServerTimeMicroseconds: time.Now().UnixMicro()}) == nil
				}
			}
			v.show.keyframeInterval = 1
			v.play(time.Until(startTime) + 3*time.Second)
			v.finish(3 * time.Second)
			assert.Contains(t, v.eventIDs, strconv.FormatUint(firstIndex, 10))
		})
	}
}
