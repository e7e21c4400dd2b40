package distribution

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/network/transport"
)

// requireNoRepair checks that no hub has fetched a part or received invalid data.
func (s *simulation) requireNoRepair() {
	s.t.Helper()
	for tier, hubs := range s.hubs {
		for name, hub := range hubs {
			require.Zero(s.t, testutil.ToFloat64(hub.metrics.fetches), "fetches of the %s hub of %s", tier, name)
			require.Zero(s.t, testutil.ToFloat64(hub.metrics.invalid), "invalid data at the %s hub of %s", tier, name)
		}
	}
}

// countMediaBytes returns the payload bytes of the items of track that have crossed a link.
func (s *simulation) countMediaBytes(from, to string, track media.Track) int {
	return s.getLinkSnapshot(from, to).payloadBytes[track]
}

// sleepUntilPhase waits until phase after the start of a part.
func sleepUntilPhase(phase time.Duration) {
	time.Sleep(time.Until(time.Now().Truncate(partDuration).Add(partDuration + phase)))
}

func TestChunksReachEveryNodeAtTheDelayOfItsLinks(t *testing.T) {
	simulateChunks(t, 3, func(s *simulation) {
		h := s.startHost(testChannel)
		transits := map[string]time.Duration{"a-edge-0": backhaulDelay + siteDelay}
		for number := range 3 {
			transits[fmt.Sprint("b-edge-", number)], transits[fmt.Sprint("d-edge-", number)] = chunkDelay+2*siteDelay, chunkDelay+siteDelay
		}
		viewers := map[string]*viewer{}
		for node := range transits {
			viewers[node] = s.startViewer(node, testChannel, Demand{Tracks: allTracks})
		}
		time.Sleep(5 * time.Second)
		for node, v := range viewers {
			for track := range allTracks.All() {
				v.requireStreamed(track, 3, h.newest.Load()-1, transits[node])
				v.requireComplete(track, 0, h.newest.Load()-1, steadyPause)
			}
		}
		s.requireNoRepair()
	})
}

func TestStreamedMediaCrossesEachLinkOnce(t *testing.T) {
	const partCount = 25
	for _, assignment := range []plan.Assignment{{Cut: plan.CutAllEdge}, {Cut: plan.DefaultCut, ChunkMilliseconds: 100}, {Cut: plan.CutAllRegional}} {
		t.Run(fmt.Sprint(assignment), func(t *testing.T) {
			simulateChunks(t, 2, func(s *simulation) {
				s.startHost(testChannel)
				s.setAssignment(assignment, false)
				owner, other := s.findOwner("d")
				s.startViewer(other, testChannel, topDemand)
				time.Sleep(3*time.Second + chunkInterval/8)
				relay := s.getPrimary(TierEdge, owner)
				links := [][2]string{{s.getPrimary(TierRelay, relay), relay}, {relay, owner}, {owner, other}}
				countBytes := func() (counts [][2]int) {
					for _, link := range links {
						counts = append(counts, [2]int{
							s.countMediaBytes(link[0], link[1], topTrack),
							s.countMediaBytes(link[0], link[1], media.TrackAudio) + s.countMediaBytes(link[0], link[1], media.TrackIndex),
						})
					}
					return counts
				}
				before := countBytes()
				time.Sleep(partCount * partDuration)
				const maxEntrySize = 200
				for position, after := range countBytes() {
					require.InEpsilon(s.t, partCount*len(newPayload(topTrack, 20)), after[0]-before[position][0], 0.001, "video on link %v", links[position])
					require.InDelta(s.t, partCount*(len(newPayload(media.TrackAudio, 20))+maxEntrySize/2), after[1]-before[position][1], partCount*maxEntrySize/2,
						"audio on link %v", links[position])
				}
				s.requireNoRepair()
			})
		})
	}
}

func TestFeedThatStartsInsideAPartStreamsThatPart(t *testing.T) {
	for phase := 10 * time.Millisecond; phase < partDuration; phase += chunkInterval {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			simulateChunks(t, 1, func(s *simulation) {
				h := s.startHost(testChannel)
				time.Sleep(3*time.Second + phase)
				open := h.newest.Load() + 1
				v := s.startViewer("d-edge-0", testChannel, topDemand)
				time.Sleep(2 * time.Second)
				v.requireStreamed(topTrack, open+1, h.newest.Load()-1, 3*chunkDelay)
				v.requireComplete(topTrack, open-4, h.newest.Load()-1, steadyPause)
				require.Zero(s.t, testutil.ToFloat64(s.hubs[TierEdge]["d-edge-0"].metrics.duplicateBytes))
				s.requireNoRepair()
			})
		})
	}
}

func TestOnlyTracksWithViewersOfChunksAreStreamed(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		s.startHost(testChannel)
		getDemand := func() media.TrackSet { return s.hubs[TierReplica]["a-0"].GetChunkDemand(testChannel) }
		v := s.startViewer("a-edge-0", testChannel, Demand{})
		v.Subscription.SetDemand(Demand{Tracks: allTracks})
		time.Sleep(2 * time.Second)
		require.Zero(t, s.getLinkSnapshot("a-0", "a-edge-0").itemCounts[itemChunk])
		require.Zero(t, getDemand())

		streamed := newTrackSet(media.TrackAudio, lowTrack)
		v.Subscription.SetDemand(Demand{Tracks: allTracks, Streamed: streamed})
		time.Sleep(2 * time.Second)
		require.Equal(t, streamed, getDemand())
		require.InDelta(t, 2*2*time.Second/chunkInterval, s.getLinkSnapshot("a-0", "a-edge-0").itemCounts[itemChunk], 2*chunksPerPart)

		v.Close()
		time.Sleep(time.Second)
		require.Equal(t, streamed, getDemand(), "another route may take over")
		time.Sleep(returnDelay)
		require.Zero(t, getDemand())
	})
}

func TestChunkLengthTradesDelayForMessages(t *testing.T) {
	simulateChunks(t, 2, func(s *simulation) {
		h := s.startHost(testChannel)
		_, other := s.findOwner("b")
		v := s.startViewer(other, testChannel, topDemand)
		time.Sleep(time.Second)
		const partCount = 20
		// At 100 ms a part has two groups. Audio that just misses the second one takes a third message.
		for _, form := range []struct {
			milliseconds    uint8
			messagesPerPart float64
		}{{0, chunksPerPart}, {100, 2.5}, {plan.WholeParts, 0}, {0, chunksPerPart}} {
			assignment := plan.Assignment{Cut: plan.DefaultCut, ChunkMilliseconds: form.milliseconds}
			s.setAssignment(assignment, false)
			time.Sleep(5 * time.Second)
			messages := s.hubs[TierEdge][other].metrics.receivedChunks
			first, countBefore := h.newest.Load(), testutil.ToFloat64(messages)
			time.Sleep(partCount * partDuration)
			messagesPerPart := (testutil.ToFloat64(messages) - countBefore) / 2 / partCount
			require.LessOrEqual(t, messagesPerPart, form.messagesPerPart, "%d ms", form.milliseconds)
			if assignment.IsStreamed() {
				v.requireStreamed(topTrack, first, h.newest.Load()-1, chunkDelay+2*siteDelay+assignment.GetChunkLength())
			}
		}
		v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
		require.Zero(t, testutil.ToFloat64(s.hubs[TierEdge][other].metrics.duplicateBytes))
		s.requireNoRepair()
	})
}

func TestMoveToLongerChunksRaisesTheDelayGradually(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(2 * time.Second)
		s.setAssignment(plan.Assignment{Cut: plan.DefaultCut, ChunkMilliseconds: plan.WholeParts - 1}, false)
		time.Sleep(10 * time.Second)
		var previous time.Duration
		for first := uint64(partsPerSegment); first+partsPerSegment < h.newest.Load(); first += partsPerSegment {
			age := v.getMaxFrameAge(topTrack, first, first+partsPerSegment-1)
			require.LessOrEqual(t, age, cmp.Or(previous, age)+2*chunkInterval, "age from part %d on", first)
			previous = max(previous, age)
		}
		require.Greater(t, previous, partDuration+chunkDelay-2*chunkInterval)
		v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
	})
}

// requireAnnouncedEnd checks that the chunks have ended, that the viewer had time to grow its buffer
// before, and that it was told by how much later the frames of track come in whole parts.
func (v *viewer) requireAnnouncedEnd(track media.Track, streamedIndex, wholeIndex uint64) {
	v.t.Helper()
	increase := v.getMaxFrameAge(track, wholeIndex, wholeIndex) - v.getMaxFrameAge(track, streamedIndex, streamedIndex)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	require.Greater(v.t, time.Since(v.chunkAt), time.Second)
	require.False(v.t, v.announcedAt.IsZero(), "the end was not announced")
	require.GreaterOrEqual(v.t, v.chunkAt.Sub(v.announcedAt), media.ChunkEndingTime-partDuration-2*TickInterval)
	require.InDelta(v.t, increase, v.announcedIncrease, float64(chunkInterval/2))
}

func TestMoveToWholePartsIsAnnouncedAtEveryNodeOfTheSite(t *testing.T) {
	simulateChunks(t, 2, func(s *simulation) {
		h := s.startHost(testChannel)
		viewers := []*viewer{s.startViewer("b-edge-0", testChannel, topDemand), s.startViewer("b-edge-1", testChannel, topDemand)}
		time.Sleep(2 * time.Second)
		streamedIndex := h.newest.Load() - 1
		s.setAssignment(plan.Assignment{Cut: plan.CutAfterPackage, ChunkMilliseconds: plan.WholeParts}, false)
		time.Sleep(4 * time.Second)
		for _, v := range viewers {
			v.requireAnnouncedEnd(topTrack, streamedIndex, h.newest.Load()-2)
			v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
		}
	})
}

func TestLinkThatStartsToShedAnnouncesTheEndOfItsChunks(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("a-edge-0", testChannel, Demand{Tracks: newTrackSet(topTrack, lowTrack)})
		time.Sleep(2 * time.Second)
		streamedIndex := h.newest.Load() - 1
		for _, node := range s.members.Nodes {
			s.updateLink(node.Name, "a-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond = 200_000 })
		}
		time.Sleep(4 * time.Second)
		v.requireAnnouncedEnd(lowTrack, streamedIndex, h.newest.Load()-2)
	})
}

// dropNextChunk makes the link drop the next chunk of track attemptCount times.
func (s *simulation) dropNextChunk(from, to string, track media.Track, attemptCount int) {
	var dropped *media.Chunk
	s.updateLink(from, to, func(link *simulatedLink) {
		link.intercept = func(message transport.Message, last item) bool {
			if last.itemType != itemChunk || last.track != track || attemptCount == 0 || dropped != nil && dropped.FirstFrame != last.chunk.FirstFrame {
				return false
			}
			dropped, attemptCount = last.chunk, attemptCount-1
			time.AfterFunc(backhaulDelay, message.OnDrop)
			return true
		}
	})
}

func TestDroppedChunkIsSentAgainWithoutAFetch(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(time.Second)
		for number := range 2 * chunksPerPart {
			sleepUntilPhase(time.Duration(number/2) * chunkInterval)
			s.dropNextChunk("b-0", "b-edge-0", []media.Track{media.TrackAudio, topTrack}[number%2], 1)
			time.Sleep(partDuration)
		}
		time.Sleep(time.Second)
		v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
		v.requireStreamed(topTrack, 3, h.newest.Load()-1, chunkDelay+siteDelay+backhaulDelay)
		s.requireNoRepair()
	})
}

func TestStreamingResumesAfterThePartOfALostChunk(t *testing.T) {
	for _, track := range []media.Track{media.TrackAudio, topTrack} {
		t.Run(track.String(), func(t *testing.T) {
			simulateChunks(t, 2, func(s *simulation) {
				h := s.startHost(testChannel)
				owner, other := s.findOwner("b")
				v := s.startViewer(other, testChannel, topDemand)
				time.Sleep(2*time.Second + chunkDelay)
				lost := h.newest.Load() + 1
				s.dropNextChunk("b-0", owner, track, 2)
				time.Sleep(3 * time.Second)
				missingCount, _ := v.measureChunks(track, lost, lost)
				require.Positive(s.t, missingCount)
				v.requireComplete(topTrack, 0, h.newest.Load()-1, 4*partDuration)
				v.requireStreamed(topTrack, lost+4, h.newest.Load()-1, chunkDelay+2*siteDelay)
			})
		})
	}
}

func TestPartThatTheReplicaDidNotGetInChunksTravelsWhole(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		const irregular = 10
		h := s.startHost(testChannel)
		// The origin stops streaming inside the part.
		h.editChunk.Store(new(func(chunk *media.Chunk) {
			if chunk.Index == irregular && chunk.Start()%partDuration >= 2*chunkInterval {
				chunk.FrameCount = 0
			}
		}))
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(4 * time.Second)
		v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
		require.LessOrEqual(t, v.getMaxAge(topTrack, 3), directDelay+time.Millisecond)
		v.requireStreamed(topTrack, irregular+3, h.newest.Load()-1, chunkDelay)
		s.requireNoRepair()
	})
}

func TestPartWhoseChunksHaveOtherBytesIsFetchedAtOnce(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		v.ignoresChunks.Store(true)
		h.editChunk.Store(new(func(chunk *media.Chunk) {
			if chunk.Index == 15 && chunk.Start()%partDuration < chunkInterval {
				chunk.Payload[len(chunk.Payload)-1]++
			}
		}))
		time.Sleep(5 * time.Second)
		v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
		require.LessOrEqual(t, v.getMaxAge(topTrack, 10), chunkDelay+2*backhaulDelay+2*time.Millisecond)
		metrics := s.hubs[TierEdge]["b-edge-0"].metrics
		require.EqualValues(t, 2, testutil.ToFloat64(metrics.mismatchedParts), "the index record and the video part")
		require.EqualValues(t, 2, testutil.ToFloat64(metrics.fetches))
	})
}

func TestChunksOfADeposedOriginAreNotReleased(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		h.origin.Store(1)
		v := s.startViewer("a-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		// The deposed origin is ahead, with other content, and the viewer's relay is on its node.
		for index := h.newest.Load() + 1; index < h.newest.Load()+5; index++ {
			for number := range chunksPerPart {
				chunk := newChunk(newEntry(index), topTrack, number)
				chunk.Channel, chunk.Epoch = testChannel, 1
				chunk.Payload[len(chunk.Payload)-1]++
				s.hubs[TierReplica]["a-0"].OnChunk(chunk)
				header, payload := encodeChunks([]*heldChunk{{chunk: chunk}}, false, time.Now())
				s.hubs[TierEdge]["a-edge-0"].handleItems("a-1", header, payload)
			}
		}
		time.Sleep(2 * time.Second)
		v.requireStreamed(topTrack, 3, h.newest.Load()-1, chunkDelay+siteDelay)
		s.requireNoRepair()
	})
}

func TestChunksStopSoonAfterTheLastSavedEntry(t *testing.T) {
	simulateForm(t, 1, formImmediate, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("a-edge-0", testChannel, topDemand)
		time.Sleep(3*time.Second + time.Millisecond)
		// An origin that is cut off from its followers saves nothing, and never hears of its successor.
		h.isStalled.Store(true)
		last := h.newest.Load()
		for index := last + 1; index <= last+20; index++ {
			for number := range chunksPerPart {
				time.Sleep(chunkInterval)
				chunk := newChunk(newEntry(index), topTrack, number)
				chunk.Channel, chunk.Epoch = testChannel, 1
				s.hubs[TierReplica]["a-0"].OnChunk(chunk)
			}
		}
		missingCount, _ := v.measureChunks(topTrack, last+1, last+20)
		require.EqualValues(t, media.MaxChunkLead/chunkInterval, 20*chunksPerPart-missingCount)
	})
}

func TestUnsavedChunksAreNotReleased(t *testing.T) {
	simulateForm(t, 2, formSaved, func(s *simulation) {
		h := s.startHost(testChannel)
		h.sendsNoChunkNotices.Store(true)
		var viewers []*viewer
		for _, node := range []string{"a-edge-0", "b-edge-0", "b-edge-1", "d-edge-0", "d-edge-1"} {
			viewers = append(viewers, s.startViewer(node, testChannel, topDemand))
		}
		time.Sleep(3 * time.Second)
		for _, v := range viewers {
			v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
			v.mutex.Lock()
			require.Empty(t, v.frameAges)
			v.mutex.Unlock()
		}
		s.requireNoRepair()
	})
}

func TestRemoteRelayReleasesChunksAtTheEarliestNotice(t *testing.T) {
	simulateForm(t, 1, formSaved, func(s *simulation) {
		// The origin learns of a save after 80 ms, and its own notice would reach region d after 120 ms.
		for _, relay := range []string{"d-0", "d-1"} {
			s.updateLink("c-0", relay, func(link *simulatedLink) { link.delay = regionDelay / 4 })
		}
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(5 * time.Second)
		require.Equal(t, "a-0", s.getPrimary(TierRelay, s.getPrimary(TierEdge, "d-edge-0")))
		v.savedTransit = regionDelay + time.Millisecond + regionDelay/4 + backhaulDelay
		v.requireStreamed(topTrack, 5, h.newest.Load()-1, chunkDelay)
	})
}

func TestChunksWaitForTheirAccessVersion(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(2*time.Second + time.Millisecond)
		h.editChunk.Store(new(func(chunk *media.Chunk) { chunk.AccessVersion = 1 }))
		first := h.newest.Load() + 1
		time.Sleep(2 * time.Second)
		missingCount, _ := v.measureChunks(topTrack, first, first+8)
		require.Equal(t, 9*chunksPerPart, missingCount)

		record, _ := s.directory.FindChannel(testChannel)
		changed := *record
		changed.AccessVersion, changed.Revision = 1, s.directory.Revision()+1
		s.directory.Apply(cluster.Update{Revision: changed.Revision, Channels: []*cluster.Channel{&changed}})
		first = h.newest.Load() + 2
		time.Sleep(2 * time.Second)
		v.requireStreamed(topTrack, first, h.newest.Load()-1, chunkDelay+siteDelay)
	})
}

func TestLinkThatShedsLiveVideoCarriesWholeParts(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("a-edge-0", testChannel, Demand{Tracks: newTrackSet(topTrack, lowTrack)})
		time.Sleep(2 * time.Second)
		setCap := func(bitsPerSecond int64) {
			for _, node := range s.members.Nodes {
				s.updateLink(node.Name, "a-edge-0", func(link *simulatedLink) { link.videoBitsPerSecond = bitsPerSecond })
			}
		}
		setCap(200_000)
		time.Sleep(2 * time.Second)
		chunkCount := s.getLinkSnapshot("a-0", "a-edge-0").itemCounts[itemChunk]
		time.Sleep(2 * time.Second)
		require.Equal(t, chunkCount, s.getLinkSnapshot("a-0", "a-edge-0").itemCounts[itemChunk])
		setCap(0)
		time.Sleep(returnDelay + time.Second)
		first := h.newest.Load()
		time.Sleep(2 * time.Second)
		v.requireComplete(lowTrack, 0, h.newest.Load()-1, steadyPause)
		v.requireStreamed(topTrack, first, h.newest.Load()-1, backhaulDelay+siteDelay)
	})
}

func TestHandoverKeepsEveryChunk(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("d-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		relay := s.getPrimary(TierEdge, "d-edge-0")
		s.hubs[TierRelay][relay].Drain(s.ctx)
		require.NotEqual(t, relay, s.getPrimary(TierEdge, "d-edge-0"))
		time.Sleep(2 * time.Second)
		v.requireStreamed(topTrack, 3, h.newest.Load()-1, chunkDelay)
	})
}

func TestReturnToTheFirstRouteDelaysNoFrame(t *testing.T) {
	for _, tier := range []Tier{TierEdge, TierRelay} {
		t.Run(string(tier), func(t *testing.T) {
			simulateChunks(t, 1, func(s *simulation) {
				h, node := s.startHost(testChannel), "d-edge-0"
				v := s.startViewer(node, testChannel, topDemand)
				if time.Sleep(3 * time.Second); tier == TierRelay {
					node = s.getPrimary(TierEdge, node)
				}
				first := s.getPrimary(tier, node)
				s.setCut(true, node, first)
				time.Sleep(3 * time.Second)
				s.setCut(false, node, first)
				from := h.newest.Load()
				require.NotEqual(t, first, s.getPrimary(tier, node))
				time.Sleep(2 * returnDelay)
				require.Equal(t, first, s.getPrimary(tier, node))
				require.LessOrEqual(s.t, v.getMaxFrameAge(topTrack, from, h.newest.Load()-1), v.getMaxFrameAge(topTrack, from-3, from-1))
			})
		})
	}
}

func TestPartInPiecesFromAnEarlierReleaseIsAssembled(t *testing.T) {
	simulateChunks(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		edge := s.hubs[TierEdge]["b-edge-0"]
		// The relay ignores the demand for chunks, and sends each video part in three pieces, in varying order.
		h.editChunk.Store(new(func(chunk *media.Chunk) { chunk.FrameCount = 0 }))
		s.updateLink("b-0", "b-edge-0", func(link *simulatedLink) {
			link.intercept = func(_ transport.Message, last item) bool {
				if last.itemType != itemPart || !last.track.IsVideo() {
					return false
				}
				pieces := []item{last, last, last}
				pieces[0].itemType, pieces[0].hash, pieces[0].flags, pieces[0].payload = itemPrefix, 0, 0, last.payload[:4000]
				pieces[1].itemType, pieces[1].hash, pieces[1].flags, pieces[1].offset, pieces[1].payload = itemPrefix, 0, 0, 4000, last.payload[4000:9000]
				pieces[2].offset, pieces[2].payload = 9000, last.payload[9000:]
				time.AfterFunc(backhaulDelay, func() {
					for _, piece := range slices.Concat(pieces[last.index%3:], pieces[:last.index%3]) {
						edge.handleItems("b-0", piece.appendWithoutPayload(newItemHeader(time.Now(), 0)), piece.payload)
					}
				})
				return true
			}
		})
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(4 * time.Second)
		v.requireComplete(topTrack, 0, h.newest.Load()-1, steadyPause)
		s.requireNoRepair()
	})
}

func TestRequestForChunksIsOneForPartsToAnEarlierRelease(t *testing.T) {
	plain := request{channel: testChannel, viewerCount: 300, interest: interest{mode: modeFull, demanded: allTracks}}
	streamed := plain
	streamed.streamed, streamed.chunkLength = allTracks.With(media.TrackAudio), 100*time.Millisecond
	// Release 65ef63e reads the viewer count, which 8 bytes of ranges follow, as the low 32 bits of a varint.
	plainBytes, streamedBytes := plain.appendTo(nil), streamed.appendTo(nil)
	start := len(plainBytes) - 8 - 2
	require.Equal(t, plainBytes[:start], streamedBytes[:start])
	count, size := binary.Uvarint(streamedBytes[start:])
	require.EqualValues(t, plain.viewerCount, uint32(count))
	require.Equal(t, plainBytes[start+2:], streamedBytes[start+size:])
}
