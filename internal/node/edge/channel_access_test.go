package edge

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// putNextGeneration delivers the next entry as the first one of the generation after the record's.
func (f *fixture) putNextGeneration() *media.IndexEntry {
	entry := *f.timeline.Next()
	entry.Index = media.FirstIndex(media.GenerationOf(entry.Index) + 1)
	entry.Segment = entry.Index
	f.openChannel().PutEntry(&entry, f.makePart(media.TrackAudio, entry.Index))
	return &entry
}

func TestGenerationIsWithheldUntilItsRecordArrives(t *testing.T) {
	for name, isPrivate := range map[string]bool{"created again as private": true, "continued after a lost quorum": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, servicetest.Options{})
			last := f.putParts(5)
			entry := f.putNextGeneration()
			require.Equal(t, last.Index, f.openChannel().view.Load().newest().entry.Index)

			f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: isPrivate, ReplicaSet: cluster.ReplicaSet{Generation: media.GenerationOf(entry.Index)}})
			f.waitUntil("the entry is published", func() bool { return f.openChannel().view.Load().find(entry.Index) != nil })
			expected := map[bool]int{true: http.StatusUnauthorized, false: http.StatusOK}[isPrivate]
			require.Equal(t, expected, f.get("audio/%d.m4s", entry.Index).status)
		})
	}
}

func TestEntryInTransitReachesViewersOfAnEndedChannel(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.putParts(1)
	viewer := f.openPush("push?tracks=")
	viewer.expect("entry 0")
	f.openChannel().setRecord(&cluster.Channel{ID: testChannel, Ended: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	f.putParts(1)
	viewer.expect("entry 1", "end channel_closed")
}

func TestEntryIsWithheldUntilItsAccessVersionArrives(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(5)
	entry := *f.timeline.Next()
	entry.AccessVersion = 1
	f.openChannel().PutEntry(&entry, f.makePart(media.TrackAudio, entry.Index))
	require.Equal(t, last.Index, f.openChannel().view.Load().newest().entry.Index)

	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Private: true, AccessVersion: 1, ReplicaSet: cluster.ReplicaSet{Generation: media.GenerationOf(entry.Index)}})
	f.waitUntil("the entry is published", func() bool { return f.openChannel().view.Load().find(entry.Index) != nil })
	require.Equal(t, http.StatusUnauthorized, f.get("audio/%d.m4s", entry.Index).status)
}

func TestNewConnectionGetsTheLastEntriesOfAnEndedChannel(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.client.Transport = &http.Transport{DisableKeepAlives: true}
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Ended: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	f.waitUntil("a new join is refused", func() bool { return f.get("session").status == http.StatusGone })
	last := f.timeline.Next()
	last.EndOfShow = true
	f.putEntry(last)
	require.Contains(t, f.get(reloadPath, "audio", last.Segment, 0).body, "#EXT-X-ENDLIST")
	f.openPush("push?tracks=&from=%d", last.Index).expect("entry 0", "end channel_closed")
	f.waitUntil("delivery stops", func() bool { return f.get("audio/%d.m4s", last.Index).status == http.StatusGone })
}

func TestCutOffNodeDoesNotDenyAChannel(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.cluster.PutChannel(cluster.Channel{ID: testChannel, Ended: true, ReplicaSet: cluster.ReplicaSet{Generation: 1}})
	f.waitUntil("a new join is refused", func() bool { return f.get("session").status == http.StatusGone })
	f.source.isUnreachable.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, f.get("session").status)
	require.Equal(t, http.StatusServiceUnavailable, f.getURL(f.findURL("edge-a")+"/live/other/session").status)
}

func TestCutOffNodeDeniesOnlyAnInvalidToken(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	last := f.putParts(10)
	token := f.makePrivate()
	f.source.isUnreachable.Store(true)
	for _, path := range []string{"session", fmt.Sprintf("audio/%d.m4s", last.Index), "audio/playlist.m3u8"} {
		require.Equal(t, http.StatusServiceUnavailable, f.get("%s", path).status, path)
	}
	f.advanceClock(2 * time.Hour)
	require.Equal(t, http.StatusUnauthorized, f.get("session?token=%s", token).status)
	f.source.isUnreachable.Store(false)
	require.Equal(t, http.StatusUnauthorized, f.get("session").status)
}

func TestEntriesHaveTheirOwnFormatsAfterALongWaitForTheRecord(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	for earlierCount := range 2 {
		for deferredCount := 25; deferredCount < 45; deferredCount++ {
			record := cluster.Channel{ID: testChannel, ReplicaSet: cluster.ReplicaSet{Generation: 1}}
			opened := newChannel(f.service, &record)
			opened.isFetchingRecord.Store(true)
			for position := range 5*earlierCount + deferredCount {
				entry := *f.timeline.Next()
				if position >= 5*earlierCount {
					entry.AccessVersion = 1
				}
				opened.PutEntry(&entry, f.makePart(media.TrackAudio, entry.Index))
				for range 6 {
					opened.PutVideo(topTrack, entry.Index, f.makePart(topTrack, entry.Index))
				}
			}
			record.AccessVersion = 1
			opened.setRecord(&record)
			slots := opened.view.Load().window
			require.Equal(t, f.timeline.Entries[len(f.timeline.Entries)-1].Index, slots[len(slots)-1].entry.Index)
			for position, slot := range slots {
				require.NotNil(t, slot.formats[media.TrackSlate], "%d deferred entries", deferredCount)
				if position > 0 && slot.entry.Index != slots[position-1].entry.Index+1 {
					require.Zero(t, slot.entry.PartInSegment, "%d deferred entries", deferredCount)
				}
			}
			opened.retire()
			for range (5 - deferredCount%5) % 5 {
				f.timeline.Next()
			}
		}
	}
}
