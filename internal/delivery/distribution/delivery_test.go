package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/delivery/stage"
	"github.com/sobel-market/livedge/internal/media"
)

var (
	topDemand      = Demand{Tracks: newTrackSet(topTrack), ViewerCount: 1}
	playlistDemand = Demand{Tracks: newTrackSet(topTrack), Playlists: newTrackSet(topTrack), ViewerCount: 1}
)

// steadyPause allows for a change of route, which may lengthen the path.
const steadyPause = partDuration + 2*regionDelay

// directDelay is the least time from a cut in region a to a saved part at the edge of region d.
const directDelay = 2*regionDelay + time.Millisecond + backhaulDelay

// chunkDelay is the least time from the origin in region a to the edge of region d.
const chunkDelay = regionDelay + backhaulDelay

func TestEveryCutDeliversIdenticalBytesWithoutExtraDelay(t *testing.T) {
	for cut := range plan.Cut(plan.CutCount) {
		simulateCase(t, fmt.Sprint("cut ", cut), 1, func(s *simulation) {
			h := s.startHost(testChannel)
			s.setAssignment(plan.Assignment{Cut: cut}, false)
			time.Sleep(8 * time.Second)
			first := h.newest.Load()
			v := s.startViewer("d-edge-0", testChannel, playlistDemand)
			time.Sleep(5 * time.Second)

			v.requireComplete(topTrack, first, h.newest.Load()-1, steadyPause)
			require.LessOrEqual(t, v.getMaxAge(topTrack, first+3), directDelay+time.Millisecond)
			require.Contains(t, v.getSummary().playlists, h.newest.Load()-1)
			relay := s.getPrimary(TierEdge, "d-edge-0")
			counts := s.getLinkSnapshot(relay, "d-edge-0").itemCounts
			require.Equal(t, s.form != formParts, counts[itemChunk] > 0, "chunks on the backhaul")
			v.requireStreamed(topTrack, first+3, h.newest.Load()-1, chunkDelay)
			require.Equal(t, cut == plan.CutAllRegional, counts[itemPlaylist] > 0, "playlists on the backhaul")
			report := s.getReport(TierEdge, "d-edge-0").Channels[testChannel]
			require.Equal(t, relay, report.Upstream)
			require.Equal(t, cut, report.Active.Cut)
			require.InEpsilon(t, 40*partSizes[topTrack], report.Bitrates[topTrack], 0.02)
		})
	}
}

func TestRelaySharesThePartsOfItsOwnReplica(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		time.Sleep(3 * time.Second)
		first := h.newest.Load()
		v := s.startViewer("a-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		index := h.newest.Load() - 1
		v.requireComplete(topTrack, first, index, steadyPause)
		v.requireStreamed(topTrack, first+3, index, backhaulDelay+siteDelay)
		getPayload := func(tier Tier) []byte {
			held := s.hubs[tier]["a-0"].lockStream([]byte(testChannel), time.Now())
			defer held.mutex.Unlock()
			payload, _ := held.encodePart(held.window.rows.findRow(fromMediaIndex(index)), topTrack, stage.FormSaved)
			return payload
		}
		require.Same(t, &getPayload(TierReplica)[0], &getPayload(TierRelay)[0])
	})
}

func TestColdJoinTakesOneRoundTripPerHopAndSendsEachPartOnce(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		time.Sleep(10*time.Second + 500*time.Millisecond)
		newest := h.newest.Load()
		keyframe := newest - 6
		require.Zero(t, newEntry(keyframe).PartInSegment)
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(2*(backhaulDelay+regionDelay) + time.Millisecond)
		v.requireComplete(topTrack, keyframe, newest, 0)
		require.Len(t, v.listMissing(topTrack, keyframe-partsPerSegment, keyframe-1), partsPerSegment)
		require.GreaterOrEqual(t, newest-v.getSummary().first.Index, uint64(27), "the live window")

		time.Sleep(3*time.Second + partDuration*3/4)
		partCount := int(h.newest.Load()-keyframe) + 1
		videoBytes := s.getLinkSnapshot(s.getPrimary(TierEdge, "d-edge-0"), "d-edge-0").videoBytes
		require.InDelta(t, partCount*partSizes[topTrack], videoBytes, float64(partSizes[topTrack]))
	})
}

func TestFirstTrackAfterAColdJoinNeedsOnlyTheRelay(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		time.Sleep(10*time.Second + 500*time.Millisecond)
		newest := h.newest.Load()
		v := s.startViewer("d-edge-0", testChannel, Demand{})
		time.Sleep(2*(backhaulDelay+regionDelay) + time.Millisecond)
		v.SetDemand(Demand{Tracks: allTracks})
		time.Sleep(2*backhaulDelay + time.Millisecond)
		v.requireComplete(topTrack, newest-6, newest, steadyPause)
	})
}

func TestViewerJoinsBeforeTheShowStarts(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		remote, local := s.startViewer("d-edge-0", testChannel, topDemand), s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(5 * time.Second)
		h := s.startHost(testChannel)
		time.Sleep(5 * time.Second)
		remote.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
		local.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
	})
}

func TestShowStartsAtItsFirstPartIfTheLocalFollowerMissedIt(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		h.missedCount.Store(2)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(4 * time.Second)
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, 3*partDuration)
	})
}

func TestBackfillReachesFiveSecondsBack(t *testing.T) {
	for _, warmTime := range []time.Duration{0, 2 * time.Second} {
		simulateCase(t, fmt.Sprint("after ", warmTime), 2, func(s *simulation) {
			h := s.startHost(testChannel)
			time.Sleep(10 * time.Second)
			for _, node := range []string{"d-edge-0", "d-edge-1"} {
				v := s.startViewer(node, testChannel, topDemand)
				time.Sleep(warmTime)
				newest := h.newest.Load()
				v.SetDemand(Demand{Tracks: newTrackSet(topTrack, middleTrack)})
				v.Backfill(topTrack, newest-24)
				v.Backfill(middleTrack, newest-24)
				time.Sleep(2*(backhaulDelay+regionDelay) + 5*time.Millisecond)
				v.requireComplete(topTrack, newest-24, newest-1, steadyPause)
				v.requireComplete(middleTrack, newest-24, newest-1, steadyPause)
			}
		})
	}
}

func TestUnsavedContentIsNeverDelivered(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		h.origin.Store(1)
		v := s.startViewer("a-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		// A deposed origin goes on cutting other content under its old epoch.
		for index := h.newest.Load() + 2; index < h.newest.Load()+10; index++ {
			record := &media.IndexRecord{Entry: *newEntry(index), Audio: newPayload(media.TrackAudio, 0)}
			deposed := s.hubs[TierReplica]["a-0"]
			deposed.OnPart(media.Part{PartKey: media.PartKey{Channel: testChannel, Index: index}, Payload: record.Encode()}, 1)
			deposed.OnPart(media.Part{PartKey: media.PartKey{Channel: testChannel, Track: topTrack, Index: index}, Payload: newPayload(topTrack, 0)}, 1)
		}
		time.Sleep(3 * time.Second)
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
	})
}

func TestLostReorderedAndDuplicatedMessagesAreRepaired(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		h := s.startHost(testChannel)
		viewers := []*viewer{s.startViewer("d-edge-0", testChannel, topDemand), s.startViewer("d-edge-1", testChannel, playlistDemand), s.startViewer("b-edge-0", testChannel, topDemand)}
		time.Sleep(2 * time.Second)
		s.setFaults(0.1, 0.05, 150*time.Millisecond)
		time.Sleep(20 * time.Second)
		s.setFaults(0, 0, 0)
		last := h.newest.Load()
		time.Sleep(3 * time.Second)
		for _, v := range viewers {
			v.requireComplete(topTrack, media.FirstIndex(0), last, 1500*time.Millisecond)
		}
	})
}

func TestSlowVideoIsNotSentTwice(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		s.restartWithoutLocalRelay("a-0") // The jitter then applies to two hops.
		h := s.startHost(testChannel)
		v := s.startViewer("a-edge-0", testChannel, topDemand)
		s.setFaults(0, 0, 700*time.Millisecond)
		time.Sleep(10 * time.Second)
		v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-8, steadyPause)
		// A part in chunks is as late as the latest of them, and so is rarely overtaken.
		require.True(t, s.form != formParts || testutil.ToFloat64(s.hubs[TierEdge]["a-edge-0"].metrics.fetches) > 0)
		require.LessOrEqual(t, s.getLinkSnapshot("a-0", "a-edge-0").videoBytes, int(h.newest.Load()+2)*(partSizes[topTrack]+10))
	})
}

func TestNewGenerationContinuesAtOnce(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		h.generation.Store(1)
		time.Sleep(3 * time.Second)
		require.Empty(t, v.listMissing(topTrack, media.FirstIndex(1), h.newest.Load()-1))
		require.Equal(t, 1, v.getSummary().gapCount)
		require.LessOrEqual(t, v.getSummary().maxPause, steadyPause)
	})
}

func TestSiteReceivesEachPartOnceAndSpreadsItThroughATree(t *testing.T) {
	const edgeCount = 14
	simulate(t, edgeCount, func(s *simulation) {
		h := s.startHost(testChannel)
		var viewers []*viewer
		for number := range edgeCount {
			viewers = append(viewers, s.startViewer(fmt.Sprint("b-edge-", number), testChannel, topDemand))
		}
		time.Sleep(6 * time.Second)
		childCounts := map[string]int{}
		for number, v := range viewers {
			v.requireComplete(topTrack, media.FirstIndex(0), h.newest.Load()-1, steadyPause)
			childCounts[s.getPrimary(TierEdge, fmt.Sprint("b-edge-", number))]++
		}
		require.Equal(t, 1, childCounts["b-0"], "nodes that the relay feeds")
		for parent, count := range childCounts {
			require.LessOrEqual(t, count, maxFanOut, parent)
		}
	})
}

func TestStreamsEndWithTheirLastSubscriber(t *testing.T) {
	simulate(t, 2, func(s *simulation) {
		s.startHost(testChannel)
		closed, vanished := s.startViewer("d-edge-0", testChannel, topDemand), s.startViewer("c-edge-0", testChannel, topDemand)
		time.Sleep(2 * time.Second)
		closed.Close()
		s.setIsolated(true, "c-edge-0")
		time.Sleep(6 * time.Second)
		vanished.Close()
		time.Sleep(time.Second)
		for _, tier := range []Tier{TierRelay, TierEdge} {
			for name, hub := range s.hubs[tier] {
				require.Empty(t, hub.listStreams(), "%s hub of %s", tier, name)
			}
		}
	})
}
