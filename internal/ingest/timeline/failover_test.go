package timeline

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func generateLadder(renditionCount, frameRate, keyframeEvery int, end time.Duration) (tracks [][]*hostFrame) {
	for rendition := range renditionCount {
		tracks = append(tracks, generateFrames(newVideoConfig(media.VideoTrack(rendition), 320, 180), float64(frameRate), keyframeEvery, 0, end))
	}
	return tracks
}

func TestFailoverKeepsEveryLadderLive(t *testing.T) {
	t.Parallel()
	const length = 6 * time.Second
	for renditionCount := range media.MaxRenditions + 1 {
		for _, hasAudio := range []bool{true, false}[:min(renditionCount+1, 2)] {
			for _, frameRate := range []int{15, 24, 30, 60} {
				for _, isLegacyHost := range []bool{false, true} {
					t.Run(fmt.Sprintf("%d renditions audio=%v %d fps legacy=%v", renditionCount, hasAudio, frameRate, isLegacyHost), func(t *testing.T) {
						s := newSimulation(t)
						s.isLegacyHost, s.failovers = isLegacyHost, []time.Duration{330 * time.Millisecond, 2010 * time.Millisecond, 2150 * time.Millisecond, 4720 * time.Millisecond}
						s.configuresBeforeResend = true
						tracks := generateLadder(renditionCount, frameRate, 2*frameRate, length)
						for _, frame := range slices.Concat(tracks...) {
							frame.dataDelay = time.Duration(s.random.IntN(300)) * time.Millisecond
						}
						if hasAudio {
							tracks = append(tracks, generateAudio(48000, 0, length))
						}
						s.publish(tracks...)
						summary := s.finish(true)
						requireAllLive(t, summary)
						assert.Equal(t, [3]int{}, [3]int{summary.discontinuityCount, summary.silentCount, summary.duplicateCount})
					})
				}
			}
		}
	}
}

// Each kind of host has an outage, a jump of its timestamps and several failovers.
func TestHostThatSkipsToLiveOrHasVersion1LosesNoFrame(t *testing.T) {
	t.Parallel()
	const length = 20 * time.Second
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.random, s.resumesAtNextFrame = rand.New(rand.NewPCG(seed, 4)), true
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(limit))) }
			if s.isLegacyHost = seed%2 == 1; !s.isLegacyHost {
				s.maxLiveAge = time.Second
			}
			for at := drawDuration(8 * time.Second); at < length-4*time.Second; at += drawDuration(4 * time.Second) {
				s.failovers = append(s.failovers, at)
			}
			tracks := append(generateLadder(s.random.IntN(3), 30, 30, length), generateAudio(48000, 0, length))
			addTimestampJump([]time.Duration{0, time.Hour, -800 * time.Millisecond}[s.random.IntN(3)], tracks...)
			from, duration := time.Second+drawDuration(5*time.Second), drawDuration(9*time.Second)
			for _, track := range tracks {
				delayFrames(track, from, from+duration)
			}
			s.publish(tracks...)
			assert.Equal(t, noFrames, s.finish(true).discardedCount)
			for _, track := range tracks {
				assert.False(t, track[len(track)-1].outcome.IsBacklog, "the last frame of track %s is late", track[0].Track)
			}
		})
	}
}

// startAfterLegacyTail gives s the slots that release 65ef63e saved of frames, and starts the next origin.
func (s *simulation) startAfterLegacyTail(frames []*hostFrame) {
	file, err := os.ReadFile("testdata/tail-65ef63e.json")
	require.NoError(s.t, err)
	var parts []struct {
		Track   uint8
		Index   uint64
		Payload []byte
	}
	require.NoError(s.t, json.Unmarshal(file, &parts))
	for _, part := range parts {
		key := media.PartKey{Channel: "ch0", Track: media.Track(part.Track), Index: part.Index}
		s.Append(media.Part{PartKey: key, Payload: part.Payload})
		s.markSaved(key)
	}
	s.saves, s.session, s.now = nil, s.records[0].FindSession(), frames[len(frames)-1].sendAt+testSaveDelay
	for _, frame := range frames {
		frame.Number, frame.id = uint64(len(s.sent[frame.Track])), uint64(len(s.allFrames))
		s.stampFrame(frame)
		s.sent[frame.Track], s.allFrames, s.sentInOrder = append(s.sent[frame.Track], frame), append(s.allFrames, frame), append(s.sentInOrder, frame)
	}
	s.startCutter()
	s.resumeSession()
}

// The tail has 2 s of audio and four renditions, whose data arrives up to 600 ms after the headers.
func TestTailOfAnEarlierReleaseContinuesWithoutAGap(t *testing.T) {
	for _, isLegacyHost := range []bool{true, false} {
		frames := slices.Concat(generateAudio(48000, 0, 4*time.Second), slices.Concat(generateLadder(4, 30, 120, 4*time.Second)...))
		slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
		sentCount := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.capturedAt >= 2*time.Second })
		s := newSimulation(t)
		s.isLegacyHost = isLegacyHost
		s.startAfterLegacyTail(frames[:sentCount])
		s.sendFrames(frames[sentCount:])
		s.cutter.Finish(true, s.getTime())
		s.advance(s.now + time.Second)
		s.checkEntries()
		for _, frame := range frames {
			require.True(t, frame.outcome != nil && frame.outcome.Saved && !frame.outcome.IsBacklog, "frame %d of track %s", frame.Number, frame.Track)
			payload := s.records[frame.outcome.PartIndex-media.FirstIndex(1)].Audio
			if frame.Track.IsVideo() {
				payload = s.payloads[media.PartKey{Channel: "ch0", Track: frame.Track, Index: frame.outcome.PartIndex}]
			}
			require.Equal(t, media.HashPayload(payload), frame.outcome.Hash)
			require.Contains(t, string(payload), string(frame.encodeData()))
		}
		assert.Zero(t, s.countEntries(func(entry *media.IndexEntry) bool {
			return entry.DiscontinuitySequence > 0 || !entry.EndOfShow && slices.ContainsFunc(entry.Tracks, func(track media.TrackEntry) bool { return !track.Present })
		}))
	}
}

func TestUnreadableTailDoesNotKeepTheHostOffAir(t *testing.T) {
	for name, damage := range map[string]func(*media.IndexRecord){
		"later version": func(record *media.IndexRecord) { record.OriginState[0] = 9 },
		"truncated":     func(record *media.IndexRecord) { record.OriginState = record.OriginState[:len(record.OriginState)-1] },
		"unknown codec": func(record *media.IndexRecord) {
			for position := range record.Entry.Configs {
				record.Entry.Configs[position].Codec = 200
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			frames := slices.Concat(generateAudio(48000, 0, 8*time.Second), generateVideo(30, 30, 0, 8*time.Second))
			slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
			s := newSimulation(t)
			s.publish(frames[:300])
			options := s.cutter.options
			for _, record := range s.records {
				damaged, err := media.DecodeIndexRecord(record.Encode())
				require.NoError(t, err)
				damage(damaged)
				options.NextIndex, options.Tail = record.Entry.Index+1, append(options.Tail, damaged)
			}
			var err error
			s.cutter, err = NewCutter(options, s.getTime())
			require.Error(t, err)
			s.resumeSession()
			s.sendFrames(frames[300:])
			s.cutter.Finish(true, s.getTime())
			s.advance(s.now + time.Second)
			s.checkEntries()
			for _, frame := range frames {
				require.True(t, frame.outcome != nil && frame.outcome.Saved, "frame %d of track %s", frame.Number, frame.Track)
			}
			assert.False(t, frames[len(frames)-1].outcome.IsBacklog)
		})
	}
}

// generateLongBacklog returns 280 s of a 4 Mbit/s show that the host sends at once, at its end.
func generateLongBacklog() (frames []*hostFrame, end time.Duration) {
	end = 280 * time.Second
	frames = slices.Concat(generateAudio(48000, 0, end), generateVideo(2, 2, 0, end))
	for _, frame := range frames {
		if frame.capturedAt > 2*time.Second {
			frame.sendAt = end + frame.capturedAt/8
		}
		if frame.Track.IsVideo() {
			frame.paddingSize = 250_000
		}
	}
	return frames, end
}

func TestBacklogAfterTheEndOfAShowDrainsFasterThanRealTimeAndStartsNoShow(t *testing.T) {
	t.Parallel()
	s := newSimulation(t)
	s.maxLiveAge = time.Second
	frames, end := generateLongBacklog()
	s.publish(frames)
	summary := s.finish(true)
	assert.Equal(t, noFrames, summary.discardedCount)
	assert.Zero(t, summary.duplicateCount)
	assert.Less(t, s.now-end, end/5)
	last := slices.IndexFunc(s.records, func(record *media.IndexRecord) bool { return record.Entry.EndOfShow })
	for _, record := range s.records[last:] {
		require.True(t, record.Entry.Hold && record.Entry.EndOfShow)
	}
}

func TestNewOriginAcknowledgesTheSavedBacklogWithoutAResend(t *testing.T) {
	s := newSimulation(t)
	audio, video := delayFrames(generateAudio(48000, 0, showLength), 3*time.Second, 9*time.Second), delayFrames(generateVideo(30, 30, 0, showLength), 3*time.Second, 9*time.Second)
	s.publish(audio, video)
	require.Positive(t, s.finish(false).lateCount[media.TrackAudio])
	for _, frame := range s.allFrames {
		frame.outcome = nil
	}
	s.sentInOrder = nil
	s.failOver()
	assert.Equal(t, noFrames, s.checkFrames().discardedCount)
}

func TestTimelineSkipsTheTimeInWhichNoOriginRan(t *testing.T) {
	const pauseStart, pauseEnd = 3 * time.Second, 63 * time.Second
	for _, hostDelay := range []time.Duration{0, 3 * time.Second} {
		frames := generateAudio(48000, 0, pauseEnd+6*time.Second)
		sentCount := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.sendAt >= pauseStart })
		s := newSimulation(t)
		s.maxLiveAge = time.Second
		s.publish(frames[:sentCount])
		s.now = pauseEnd
		s.sendFrames(delayFrames(frames[sentCount:], pauseStart, pauseEnd+hostDelay+time.Second))
		assert.Equal(t, noFrames, s.finish(true).discardedCount)
		assert.Less(t, len(s.records), int(11*time.Second/targetPartDuration), "host delay %s", hostDelay)
		assert.False(t, frames[len(frames)-1].outcome.IsBacklog)
		assert.Positive(t, s.countEntries(isHold))
	}
}

func TestHostThatBreaksItsPromisesIsRefused(t *testing.T) {
	s := newSimulation(t)
	audio := generateAudio(48000, 0, time.Second)
	s.publish(audio)
	header := audio[len(audio)-1].header
	header.Number, header.Size, header.Data = header.Number+1, 1, []byte{1}
	assert.ErrorContains(t, s.cutter.AddFrame(header, s.getTime()), "must exceed")
	assert.ErrorContains(t, s.cutter.AddBacklogFrame(header, media.TrackConfig{}, s.getTime()), "precedes the track's configuration")
	assert.ErrorContains(t, s.cutter.Configure(media.TrackConfig{Track: media.TrackAudio, Codec: 1, Data: []byte{1}}), "codec 1 of track audio is not supported")
}

func TestJumpToLiveFollowsAHoldEntry(t *testing.T) {
	frames := removeFrames(generateAudio(48000, 0, 10*time.Second), 3*time.Second, 8*time.Second)
	sentCount := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.capturedAt >= 8*time.Second })
	s := newSimulation(t)
	s.publish(frames[:sentCount])
	s.now = frames[sentCount].sendAt
	s.sendFrames(frames[sentCount:])
	requireAllLive(t, s.finish(true))
	position := slices.IndexFunc(s.records, func(record *media.IndexRecord) bool { return record.Entry.DiscontinuitySequence > 0 })
	assert.True(t, s.records[position-1].Entry.Hold)
	assert.Equal(t, 1, s.countEntries(isHold))
}

func TestFramesOfALostSlotAreSavedInTheBacklog(t *testing.T) {
	s, video := newSimulation(t), generateVideo(30, 30, 0, 2*time.Second)
	for _, frame := range video {
		frame.dataDelay = time.Second
	}
	s.publish(generateAudio(48000, 0, 2*time.Second), video)
	s.advance(s.now + testSaveDelay)
	s.lostSlot = media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: s.records[8].Entry.Index}
	s.failOver()
	s.advance(s.now + expiryInterval + time.Second)
	s.checkEntries()
	for number, frame := range video {
		require.True(t, frame.outcome.Saved)
		require.Equal(t, number/6 == 8, frame.outcome.IsBacklog, "picture %d", number)
	}
}

func TestSkippedFramesThatFollowAStartOnTheControlLaneAreSaved(t *testing.T) {
	s, audio := newSimulation(t), generateAudio(48000, 0, 3*time.Second)
	s.publish(audio[:50])
	s.skipsFrames = true
	s.sendFrames(audio[50:80])
	s.skipsFrames = false
	s.sendFrames(audio[80:100])
	s.resumeSession()
	s.sendFrames(audio[100:])
	summary := s.finish(true)
	assert.Equal(t, 30, summary.lateCount[media.TrackAudio])
	assert.Zero(t, summary.duplicateCount)
}

func TestHostThatSkipsToLiveHasABacklogUntilItsSkippedFramesArrive(t *testing.T) {
	s, audio := newSimulation(t), generateAudio(48000, 0, 3*time.Second)
	s.publish(audio[:50])
	s.skipsFrames = true
	s.sendFrames(audio[50:100])
	s.skipsFrames = false
	s.sendFrames(audio[100:])
	end := testStart.Add(2 * time.Second)
	assert.True(t, s.cutter.HasBacklog(end, s.getTime()))
	s.maxLiveAge = time.Nanosecond
	s.resumeSession()
	assert.False(t, s.cutter.HasBacklog(end, s.getTime()))
}

// The host sends its newest audio first, and then video from before the jump whose data the earlier origin lacks.
func TestHostOfVersion1StaysAlignedAcrossAJumpAndAFailover(t *testing.T) {
	for _, jump := range []time.Duration{-2 * time.Second, 500 * time.Millisecond, 2 * time.Second, time.Hour} {
		for _, outageStart := range []time.Duration{4 * time.Second, time.Minute} {
			audio, video := generateAudio(48000, 0, 16*time.Second), generateVideo(30, 30, 0, 16*time.Second)
			addTimestampJump(jump, audio, video)
			for _, frame := range video[150:330] {
				frame.dataDelay = time.Minute
			}
			frames := slices.Concat(delayFrames(audio, outageStart, 9*time.Second), delayFrames(video, outageStart, 9*time.Second))
			slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
			sentCount := slices.IndexFunc(frames, func(frame *hostFrame) bool { return frame.sendAt > 11*time.Second })
			s := newSimulation(t)
			s.isLegacyHost, s.configuresBeforeResend = true, true
			s.publish(frames[:sentCount])
			for _, frame := range video {
				frame.dataDelay = 0
			}
			slices.SortStableFunc(s.sentInOrder, func(a, b *hostFrame) int { return cmp.Compare(a.Track, b.Track) })
			s.failOver()
			s.sendFrames(frames[sentCount:])
			summary := s.finish(true)
			assert.Equal(t, noFrames, summary.discardedCount)
			assert.Less(t, summary.maxDecodeTimeError, maxCaptureError, "jump %s, outage from %s", jump, outageStart)
		}
	}
}

func TestHostOfVersion1KeepsItsDecodeTimesAfterATailWithoutAnOffset(t *testing.T) {
	audio, video := generateAudio(48000, 0, showLength), generateVideo(30, 30, 0, showLength)
	frames := slices.Concat(delayFrames(audio, 0, 6*time.Second), delayFrames(video, 0, 6*time.Second))
	slices.SortStableFunc(frames, func(a, b *hostFrame) int { return cmp.Compare(a.sendAt, b.sendAt) })
	for _, frame := range video {
		frame.dataDelay = time.Minute
	}
	s := newSimulation(t)
	s.isLegacyHost, s.hasChangedGeneration, s.configuresBeforeResend = true, true, true
	s.publish(frames[:300])
	s.advance(s.now + time.Second)
	for _, frame := range video {
		frame.dataDelay = 0
	}
	// The host defers its old video until the live frames have started.
	deferred := s.sentInOrder
	s.sentInOrder = nil
	s.failOver()
	s.sendFrames(slices.DeleteFunc(frames[300:], func(frame *hostFrame) bool { return frame.Track.IsVideo() }))
	for _, frame := range deferred {
		if frame.outcome == nil {
			s.sendFrame(frame)
		}
	}
	assert.Less(t, s.finish(true).maxDecodeTimeError, maxCaptureError)
}
