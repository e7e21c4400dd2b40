package edge

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/delivery/admission"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

// endedStatus is the answer of replicas that expect no origin.
var endedStatus = ingest.ShowStatus{State: ingest.StateEnded}

func (f *fixture) putLastEntry() *media.IndexEntry {
	last := f.timeline.Next()
	last.EndOfShow = true
	f.putVideo(f.putEntry(last))
	return last
}

func TestShowsThatStoppedAtTheirOriginDoNotImpairTheNode(t *testing.T) {
	for _, state := range []ingest.ShowState{ingest.StateEnded, ingest.StateReconnecting} {
		t.Run(string(state), func(t *testing.T) {
			f := newFixture(t, servicetest.Options{})
			entry := f.putParts(1)
			for _, id := range []string{"ch1", "ch2"} {
				record := cluster.Channel{ID: id, ReplicaSet: cluster.ReplicaSet{Generation: 1}}
				f.cluster.PutChannel(record)
				f.service.openChannel(&record, f.service.now()).PutEntry(entry, nil)
			}
			f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateLive, PartIndex: entry.Index + 20})
			f.advanceClock(5 * time.Second)
			f.service.updateHealth(f.service.now())
			require.Never(t, func() bool {
				f.service.updateHealth(f.service.now())
				return f.service.health.Load().impairment != admission.Stalled
			}, 50*time.Millisecond, 5*time.Millisecond, "the node lacks entries of live shows")

			f.showStatus.Store(&ingest.ShowStatus{State: state})
			f.advanceClock(2 * time.Second)
			f.waitUntil("the node admits a join", func() bool { return f.get("session").status == http.StatusOK })
		})
	}
}

func TestViewersLearnOfAnEndThatTheNodeMissed(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(1)
	viewer := f.openPush("push?tracks=")
	viewer.expect("entry 0")
	f.showStatus.Store(&endedStatus)
	f.advanceClock(7 * time.Second)
	viewer.expect("end " + push.EndOfShow.String())
	response := f.get(reloadPath, "audio", last.Segment, 1)
	assert.Equal(t, http.StatusGone, response.status)
	assert.Equal(t, push.StateHealthy, response.header.Get(push.HeaderState))
}

func TestPushWaitsForALastEntryThatIsInTransit(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(1)
	viewer := f.openPush("push?tracks=")
	viewer.expect("entry 0")
	for range 25 {
		f.timeline.Next()
	}
	last := f.timeline.Entries[25]
	last.EndOfShow = true
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateEnded, PartIndex: last.Index, CaptureTime: last.CaptureTime})
	f.advanceClock(5 * time.Second)
	reload := f.startGet(reloadPath, "audio", last.Segment, 0)
	assertPending(t, reload)
	f.putEntry(last)
	f.advanceClock(playlistTimeout)
	assert.Contains(t, (<-reload).body, "#EXT-X-ENDLIST")
	viewer.expect("gap index 1-25 upstream", "entry 25", "end "+push.EndOfShow.String())
}

func TestPushEndsForAViewerThatMissedTheLastEntry(t *testing.T) {
	for name, hasEntries := range map[string]bool{"at the same node": true, "at a node without the channel": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, servicetest.Options{})
			if f.showStatus.Store(&endedStatus); hasEntries {
				f.putParts(3)
				f.putLastEntry()
			}
			f.advanceClock(6 * time.Second)
			viewer := f.openPush("push?tracks=audio,v0&from=%d", media.FirstIndex(1)+1)
			f.advanceClock(backfillTimeout)
			viewer.expect("end " + push.EndOfShow.String())
		})
	}
}

func TestNextShowIsNotAnsweredWithThePreviousEnd(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(6)
	last := f.putLastEntry()
	require.Contains(t, f.get(reloadPath, "v0", last.Segment, last.PartInSegment).body, "#EXT-X-ENDLIST")
	first := f.timeline.Next()
	f.showStatus.Store(&ingest.ShowStatus{State: ingest.StateLive, PartIndex: first.Index})
	positioned := f.startGet(reloadPath, "v0", first.Segment, 0)
	assertPending(t, positioned)
	f.putEntry(first)
	unpositioned := f.startGet("v0/playlist.m3u8?")
	assertPending(t, unpositioned)
	f.putVideo(first)
	assertEndsAt(t, <-positioned, first)
	last = f.putParts(5)
	assertEndsAt(t, <-unpositioned, last)
}

func TestOnlyAConfirmedEndIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		hasShow         bool
		path            string
		confirmedStatus int
	}{
		"after a show":   {true, "audio/playlist.m3u8?", http.StatusGone},
		"without a show": {false, "index.m3u8?", http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, servicetest.Options{})
			if test.hasShow {
				f.putLastEntry()
				f.advanceClock(5 * time.Second)
			}
			getWithState := func(isDegraded bool) int {
				pending := f.startGet("%s", test.path)
				f.advanceClock(backfillTimeout)
				f.waitUntil("the check ends", func() bool { return f.openChannel().view.Load().status.isDegraded == isDegraded })
				f.advanceClock(requestTimeout)
				return (<-pending).status
			}
			assert.Equal(t, http.StatusServiceUnavailable, getWithState(true))
			f.showStatus.Store(&endedStatus)
			assert.Equal(t, test.confirmedStatus, getWithState(false))
		})
	}
}

func TestShowStaysEndedWhileEntriesCarryItsBacklog(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	missed := f.putParts(6)
	f.advanceClock(10 * time.Second)
	// The origin writes five of these a second, each of which resets a check. Their capture times are those of the late frames.
	putCarrier := func() {
		f.advanceClock(200 * time.Millisecond)
		carrier := f.timeline.Next()
		carrier.Hold, carrier.EndOfShow, carrier.CutDelay = true, true, f.service.now().Sub(carrier.CaptureTime)-carrier.Duration
		f.putEntry(carrier)
	}
	putCarrier()
	f.advanceClock(time.Millisecond)
	stream, join := f.openPush("push?tracks=audio&from=%d", missed.Index), f.startGet("index.m3u8?")
	putCarrier()
	stream.expect("end end_of_show")
	assert.Contains(t, f.get("session").body, `"position":null`)
	f.advanceClock(requestTimeout)
	assert.Equal(t, http.StatusNotFound, (<-join).status)
}
