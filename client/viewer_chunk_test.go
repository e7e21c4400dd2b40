package client_test

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/client/internal/scan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/fmp4"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

const (
	mockFramesPerPart = 6
	mockFrameTicks    = media.VideoTimescale / 30
	// mockChunkDelay runs from the capture of a frame until an edge has it.
	mockChunkDelay = 200 * time.Millisecond
)

func getFrameTime(frame uint64) time.Duration {
	return media.TicksToDuration(int64(frame*mockFrameTicks), media.VideoTimescale)
}

// countFrames returns the number of frames that are captured up to elapsed.
func countFrames(elapsed time.Duration) uint64 {
	return uint64(media.DurationToTicks(elapsed, media.VideoTimescale)/mockFrameTicks) + 1
}

// buildChunk returns the frames from first until next. The first frame of a part has the previous index, as a lower bound may.
func (s *mockShow) buildChunk(track media.Track, first, next uint64) push.Chunk {
	framesPerKeyframe := s.keyframeInterval * mockFramesPerPart
	chunk := push.Chunk{
		Track: track, Keyframe: first%framesPerKeyframe == 0, Index: (first - first%2) / mockFramesPerPart, Session: 1, FirstFrame: first, FrameCount: next - first,
		Start: getFrameTime(first), Duration: getFrameTime(next) - getFrameTime(first), CaptureTime: s.start.Add(getFrameTime(first)),
	}
	if first%(2*mockFramesPerPart) == 0 {
		chunk.Index--
	}
	size := uint64(mockBitrates[track]/8/30) * (next - first)
	if track.IsVideo() {
		// A keyframe is four times as large as the others.
		if size = size * framesPerKeyframe / (framesPerKeyframe + 3); chunk.Keyframe {
			size += 3 * size / (next - first)
		}
	}
	chunk.Data = fmp4.AppendFragment(nil, 1, 1, []media.Frame{{
		DecodeTime: int64(first * mockFrameTicks), Duration: int64(chunk.FrameCount * mockFrameTicks), Keyframe: chunk.Keyframe, Data: mockFrameData[:size],
	}})
	return chunk
}

// mockCursor is the position of one track in a response with chunks.
type mockCursor struct{ nextIndex, nextFrame uint64 }

// serveChunks sends whole parts until it reaches the newest entry, and then each frame when it arrives.
func (e *mockEdge) serveChunks(ctx context.Context, request push.Request, send func(...push.Message), sendStatus func()) {
	var cursors [media.TrackCount]mockCursor
	for track := range request.Tracks.All() {
		from, after := request.From, request.AudioAfter
		if track.IsVideo() {
			from, after = cmp.Or(request.VideoFrom, from), request.VideoAfter
		}
		if interval := e.show.keyframeInterval; track.IsVideo() && request.AlignToKeyframe && from%interval != 0 {
			send(push.Gap{Track: track, From: from, To: from + interval - from%interval, Cause: push.CauseKeyframe})
			from += interval - from%interval
		}
		if e.repeatsFrame && after.NextFrame > 0 {
			after.NextFrame--
		}
		cursors[track] = mockCursor{from, max(from*mockFramesPerPart, after.NextFrame)}
	}
	video, _ := request.VideoTrack()
	isAdaptive := e.adapts && request.MaxRendition != 0
	if isAdaptive {
		send(push.Switch{Track: max(video, media.TrackAudio), Reason: push.SwitchStart, Index: cursors[video].nextIndex})
	}
	for nextEntry, hasMoved := request.From, false; ctx.Err() == nil; {
		elapsed := time.Since(e.show.start) - time.Duration(e.chunkDelay.Load())
		if suspension := e.suspension.Load(); suspension != nil && time.Now().Before(suspension[1]) {
			time.Sleep(time.Until(suspension[1]))
			continue
		}
		if e.isSilent.Load() || e.isCutOff.Load() {
			if time.Sleep(push.HeartbeatInterval); !e.isSilent.Load() {
				sendStatus()
			}
			continue
		}
		var messages []push.Message
		if next := media.Track(e.nextTrack.Load()); isAdaptive && next != 0 && next != max(video, media.TrackAudio) {
			// The new track starts at the previous keyframe.
			index := nextEntry - nextEntry%e.show.keyframeInterval
			messages = append(messages, push.Switch{Track: next, Reason: push.SwitchCongestion, Index: index})
			if request.Tracks, video = media.TrackSet(0).With(media.TrackAudio).With(next), next; next.IsVideo() {
				cursors[next] = mockCursor{index, index * mockFramesPerPart}
			}
		}
		for newest := uint64((elapsed - e.show.videoLag - mockPipelineDelay) / mockPartDuration); ; nextEntry++ {
			for track := range request.Tracks.All() {
				messages = e.show.appendParts(messages, track, &cursors[track], nextEntry)
			}
			if nextEntry > newest {
				break
			}
			entry := e.show.buildEntry(nextEntry)
			entry.Session, messages = 1, append(messages, push.Entry{IndexEntry: entry})
		}
		nextFrame := countFrames(elapsed - mockChunkDelay)
		for track := range request.Tracks.All() {
			frameCount := nextFrame
			if track.IsVideo() {
				frameCount = countFrames(elapsed - mockChunkDelay - e.show.videoLag)
			}
			for cursor := &cursors[track]; cursor.nextFrame < frameCount; cursor.nextFrame++ {
				messages = append(messages, e.show.buildChunk(track, cursor.nextFrame, cursor.nextFrame+1))
			}
		}
		if e.isDraining.Load() && !hasMoved {
			messages, hasMoved = append(messages, push.Move{}), true
		}
		send(messages...)
		time.Sleep(max(time.Until(e.show.start.Add(getFrameTime(nextFrame)+mockChunkDelay+time.Duration(e.chunkDelay.Load()))), time.Microsecond))
	}
}

// appendParts completes the parts of track before the index next.
func (s *mockShow) appendParts(messages []push.Message, track media.Track, cursor *mockCursor, next uint64) []push.Message {
	for ; cursor.nextIndex < next; cursor.nextIndex++ {
		part, end := push.Part{Track: track, Index: cursor.nextIndex}, (cursor.nextIndex+1)*mockFramesPerPart
		if cursor.nextFrame == end-mockFramesPerPart {
			part.Data = s.buildPart(track, part.Index)
		} else if cursor.nextFrame < end {
			messages = append(messages, s.buildChunk(track, cursor.nextFrame, end))
		}
		messages, cursor.nextFrame = append(messages, part), max(cursor.nextFrame, end)
	}
	return messages
}

func (v *viewing) addFrames(track media.Track, data []byte, overlapEnd time.Duration) {
	if fragment, err := scan.ReadFragment(data); err == nil {
		first := max(fragment.DecodeTime, media.DurationToTicks(overlapEnd, media.VideoTimescale))
		for ticks := first; ticks < fragment.DecodeTime+fragment.Duration; ticks += mockFrameTicks {
			v.frames[track] = append(v.frames[track], uint64(ticks/mockFrameTicks))
		}
	}
}

// isConsecutive reports whether the trace got each frame of track once, in order.
func (v *viewing) isConsecutive(track media.Track) bool {
	frames := v.frames[track]
	return len(frames) > 0 && slices.IsSorted(frames) && len(slices.Compact(slices.Clone(frames))) == len(frames) && frames[len(frames)-1]-frames[0] == uint64(len(frames)-1)
}

// testChunks runs test with a streamed show, at several phases of a part.
func testChunks(t *testing.T, test func(*testing.T, *viewing)) {
	for phase := range time.Duration(6) {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.isStreamed = true
			time.Sleep(phase * 171 * time.Millisecond)
			test(t, v)
		}, client.ProtocolPush, client.ProtocolPushSingle)
	}
}

func TestViewerPlaysChunks(t *testing.T) {
	testChunks(t, func(t *testing.T, v *viewing) {
		v.play(0)
		v.finish(10 * time.Second)
		assert.Equal(t, []client.Rung{0}, v.rungs)
		assertGapAtMost(t, 0, v.audio)
		assertGapAtMost(t, 0, v.video)
		assert.True(t, v.isConsecutive(media.TrackAudio) && v.isConsecutive(media.TrackVideo0))
		assert.Greater(t, len(v.eventIDs), 5)
		for _, played := range v.audio[len(v.audio)/2:] {
			require.InDelta(t, 300, v.measureDelay(played).Milliseconds(), 40)
		}
	})
}

func TestViewerWhoWaitedForTheShowPlaysVideoThatLagsItsAudio(t *testing.T) {
	for _, lag := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(lag.String(), func(t *testing.T) {
			testChunks(t, func(t *testing.T, v *viewing) {
				v.show.videoLag = lag
				v.show.edges["a"].rejection.Store(http.StatusServiceUnavailable)
				v.play(3 * time.Second)
				v.show.edges["a"].rejection.Store(0)
				v.finish(10 * time.Second)
				assert.Less(t, v.video[0].Start.Sub(v.audio[0].Start), time.Second, "audio before the first picture")
				assertGapAtMost(t, getFrameTime(1), v.video)
			})
		})
	}
}

func TestViewerResumesAtTheNextFrame(t *testing.T) {
	for name, change := range map[string]func(*viewing){
		"reconnect": func(v *viewing) { v.viewer.Reconnect() },
		"kill":      func(v *viewing) { v.show.edges["a"].kill() },
		"silence":   func(v *viewing) { v.show.edges["a"].isSilent.Store(true) },
		"cut off":   func(v *viewing) { v.show.edges["a"].isCutOff.Store(true) },
		"move":      func(v *viewing) { v.show.edges["a"].isDraining.Store(true) },
		"move to an edge without chunks": func(v *viewing) {
			v.show.edges["b"].lacksChunks = true
			v.show.edges["a"].isDraining.Store(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			testChunks(t, func(t *testing.T, v *viewing) {
				v.play(5 * time.Second)
				change(v)
				v.finish(8 * time.Second)
				assert.True(t, v.isConsecutive(media.TrackAudio), "audio frames %v", v.frames[media.TrackAudio])
				assert.True(t, v.isConsecutive(media.TrackVideo0), "video frames %v", v.frames[media.TrackVideo0])
				assert.Empty(t, v.gaps)
				for position := 1; position < len(v.audio); position++ {
					require.InDelta(t, v.audio[position-1].MediaEnd, v.audio[position].MediaStart, 1000)
				}
			})
		})
	}
}

// A keyframe's chunk precedes the message that ends the previous part by 50 ms.
func TestViewerEndsThePartBeforeAKeyframeAfterAReconnect(t *testing.T) {
	for phase := range time.Duration(40) {
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.isStreamed = true
			v.play(3*time.Second + phase*50*time.Millisecond)
			v.show.edges["a"].kill()
			v.finish(time.Second)
			require.Greater(t, len(v.videoIndexes), 15)
			for position := 1; position < len(v.videoIndexes); position++ {
				require.Equal(t, v.videoIndexes[position-1]+1, v.videoIndexes[position], "video parts at phase %d", phase)
			}
		}, client.ProtocolPush)
	}
}

func TestViewerMovesToASlowerEdgeWithoutAStall(t *testing.T) {
	for _, lacksChunks := range []bool{false, true} {
		testChunks(t, func(t *testing.T, v *viewing) {
			v.show.edges["b"].lacksChunks = lacksChunks
			v.show.edges["b"].chunkDelay.Store(int64(150 * time.Millisecond))
			v.play(5 * time.Second)
			v.show.edges["a"].isDraining.Store(true)
			time.Sleep(3 * time.Second)
			v.show.edges["a"].kill()
			v.finish(3 * time.Second)
			assertGapAtMost(t, 0, v.audio)
			assertGapAtMost(t, 0, v.video)
		})
	}
}

func TestViewerMovesToAnEdgeThatPausesAfterItsFirstChunks(t *testing.T) {
	testChunks(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		v.show.edges["a"].isDraining.Store(true)
		time.Sleep(350 * time.Millisecond)
		v.show.edges["b"].suspension.Store(&[2]time.Time{time.Now(), time.Now().Add(300 * time.Millisecond)})
		v.finish(3 * time.Second)
		assertGapAtMost(t, 0, v.audio)
		assertGapAtMost(t, 0, v.video)
	})
}

func TestViewerReportsFramesThatAnEdgeRepeats(t *testing.T) {
	testChunks(t, func(t *testing.T, v *viewing) {
		v.show.edges["a"].repeatsFrame = true
		v.play(5 * time.Second)
		v.viewer.Reconnect()
		v.finish(2 * time.Second)
		assert.False(t, v.isConsecutive(media.TrackAudio))
		assert.False(t, v.isConsecutive(media.TrackVideo0))
		for position := 1; position < len(v.audio); position++ {
			require.InDelta(t, v.audio[position-1].MediaEnd, v.audio[position].MediaStart, 1000, "each frame plays once")
		}
	})
}

func TestViewerFollowsTheBandwidthWithChunks(t *testing.T) {
	testChunks(t, func(t *testing.T, v *viewing) {
		v.lastMile.SetProfile(newLastMileProfile(1))
		v.play(10 * time.Second)
		assert.Equal(t, client.Rung(2), v.viewer.Status().Rung)
		v.lastMile.SetProfile(newLastMileProfile(20))
		time.Sleep(10 * time.Second)
		assert.Equal(t, client.Rung(0), v.viewer.Status().Rung)
		v.lastMile.SetProfile(newLastMileProfile(1.8))
		v.finish(40 * time.Second)
		assert.Equal(t, client.Rung(1), v.rungs[len(v.rungs)-1])
	})
}

func TestViewerCoversAnAnnouncedHandover(t *testing.T) {
	for _, isStreamed := range []bool{false, true} {
		testProtocols(t, func(t *testing.T, v *viewing) {
			edge := v.show.edges["a"]
			first := edge.findNewestIndex() + 25
			v.show.isStreamed, v.show.handoverIndexes = isStreamed, [2]uint64{first, first + 11}
			v.play(0)
			time.Sleep(time.Until(v.show.findArrival(first+10)) + time.Millisecond)
			edge.suspension.Store(&[2]time.Time{time.Now(), time.Now().Add(430 * time.Millisecond)})
			v.finish(8 * time.Second)
			assertGapAtMost(t, 0, v.audio)
			assertGapAtMost(t, 0, v.video)
			assert.InDelta(t, v.measureDelay(v.audio[20]), v.measureDelay(v.audio[len(v.audio)-1]), float64(40*time.Millisecond))
		})
	}
}

func TestViewerWhoJoinsJustBeforeAHandoverDoesNotStall(t *testing.T) {
	testChunks(t, func(t *testing.T, v *viewing) {
		edge := v.show.edges["a"]
		last := edge.findNewestIndex() + 3
		v.show.handoverIndexes = [2]uint64{last - 10, last + 1}
		v.play(0)
		time.Sleep(time.Until(v.show.findArrival(last)) + time.Millisecond)
		edge.suspension.Store(&[2]time.Time{time.Now(), time.Now().Add(400 * time.Millisecond)})
		v.finish(3 * time.Second)
		assertGapAtMost(t, 0, v.audio)
	})
}

func TestViewerMovesToAnEdgeThatPausesAfterTheOverlap(t *testing.T) {
	testChunks(t, func(t *testing.T, v *viewing) {
		v.play(5 * time.Second)
		v.show.edges["a"].isDraining.Store(true)
		time.Sleep(1500 * time.Millisecond)
		v.show.edges["b"].suspension.Store(&[2]time.Time{time.Now(), time.Now().Add(300 * time.Millisecond)})
		v.finish(3 * time.Second)
		assertGapAtMost(t, 0, v.audio)
	})
}

func TestViewerWithOnlyOnPartReceivesEveryPartWhole(t *testing.T) {
	testChunks(t, func(t *testing.T, v *viewing) {
		var err error
		v.viewer, err = client.NewViewer(client.ViewerOptions{
			EdgeURLs: v.edgeOrder, Channel: "show", Dial: v.show.dial,
			Trace: client.ViewerTrace{OnPart: func(part client.ViewerPart) { v.addFrames(part.Track, part.Data, 0) }},
		})
		require.NoError(t, err)
		v.play(5 * time.Second)
		v.stop()
		require.NoError(t, <-v.result)
		assert.Greater(t, len(v.frames[media.TrackVideo0]), 4*30)
		assert.True(t, v.isConsecutive(media.TrackAudio) && v.isConsecutive(media.TrackVideo0))
	})
}
