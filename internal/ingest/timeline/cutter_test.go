package timeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	showLength = 12 * time.Second
	// oneFrame is the duration of a frame at 60 frames a second.
	oneFrame = time.Second / 60
)

var noFrames [media.TrackCount]int

func isHold(entry *media.IndexEntry) bool { return entry.Hold && !entry.EndOfShow }

func requireAllLive(t *testing.T, summary result) {
	t.Helper()
	assert.Equal(t, noFrames, summary.lateCount, "late frames")
	assert.Equal(t, noFrames, summary.discardedCount, "discarded frames")
	assert.Less(t, summary.maxMisalignment, oneFrame)
}

func TestEveryFrameRateAndSampleRateIsCutLegally(t *testing.T) {
	for _, frameRate := range []float64{10, 12, 15, 18, 20, 24000.0 / 1001, 24, 25, 30000.0 / 1001, 30, 48, 50, 60000.0 / 1001, 60, 120} {
		for _, sampleRate := range []int{16000, 22050, 24000, 32000, 44100, 48000, 96000} {
			t.Run(fmt.Sprintf("%.2f fps %d Hz", frameRate, sampleRate), func(t *testing.T) {
				s := newSimulation(t)
				s.publish(generateAudio(sampleRate, 0, showLength), generateVideo(frameRate, int(2*frameRate+0.5), 21*time.Millisecond, showLength))
				summary := s.finish(true)
				requireAllLive(t, summary)
				assert.Zero(t, summary.silentCount)
				assert.Zero(t, summary.discontinuityCount)
				assert.Equal(t, 6, s.countEntries(func(entry *media.IndexEntry) bool { return entry.Tracks[1].Keyframe && entry.PartInSegment == 0 }))
			})
		}
	}
}

func TestLadderIsCutWithoutDelay(t *testing.T) {
	s := newSimulation(t)
	tracks := [][]*hostFrame{generateAudio(48000, 0, showLength)}
	for rendition, frameRate := range []int{30, 30, 15} {
		tracks = append(tracks, generateFrames(newVideoConfig(media.VideoTrack(rendition), 640>>rendition, 320>>rendition), float64(frameRate), frameRate, 0, showLength))
	}
	s.publish(tracks...)
	requireAllLive(t, s.finish(true))
	require.Equal(t, 61, len(s.records))
	for position, record := range s.records[:60] {
		assert.InDelta(t, 200*time.Millisecond, record.Entry.Duration, float64(time.Millisecond))
		assert.Equal(t, position%5, record.Entry.PartInSegment)
		assert.LessOrEqual(t, record.Entry.CutDelay, testEncoderDelay)
		assert.WithinDuration(t, testStart.Add(time.Duration(position)*200*time.Millisecond), record.Entry.CaptureTime, 2*time.Millisecond)
		assert.LessOrEqual(t, len(record.OriginState), 144)
	}
	assert.True(t, s.records[60].Entry.EndOfShow)
}

func TestEncoderBehavioursLoseNoFrame(t *testing.T) {
	audio := func() []*hostFrame { return generateAudio(48000, 0, showLength) }
	modifyVideo := func(modify func(index int, frame *hostFrame)) []*hostFrame {
		frames := generateVideo(30, 30, 0, showLength)
		for index, frame := range frames {
			modify(index, frame)
		}
		return frames
	}
	random := rand.New(rand.NewPCG(3, 4))
	for name, test := range map[string]struct {
		tracks                     [][]*hostFrame
		expectedDiscontinuityCount int
	}{
		"audio only":             {tracks: [][]*hostFrame{audio()}},
		"video only":             {tracks: [][]*hostFrame{generateVideo(30, 30, 0, showLength)}},
		"long keyframe interval": {tracks: [][]*hostFrame{audio(), generateVideo(30, 250, 0, showLength)}},
		"only keyframes":         {tracks: [][]*hostFrame{audio(), generateVideo(30, 1, 0, showLength)}},
		"irregular keyframes": {tracks: [][]*hostFrame{audio(), modifyVideo(func(index int, frame *hostFrame) {
			frame.Keyframe = slices.Contains([]int{0, 30, 60, 63, 75, 111, 237, 241, 279, 330}, index)
		})}},
		"B-frames": {tracks: [][]*hostFrame{audio(), modifyVideo(func(index int, frame *hostFrame) {
			frame.CompositionOffset = [...]time.Duration{167, 67, 0, 33}[index%4] * time.Millisecond
		})}},
		"variable frame rate": {tracks: [][]*hostFrame{audio(), generateVideo(30, 30, 0, 4*time.Second),
			generateVideo(7.5, 8, 4*time.Second, 8*time.Second), generateVideo(30, 30, 8*time.Second, showLength)}},
		"timestamp jitter": {tracks: [][]*hostFrame{audio(), modifyVideo(func(_ int, frame *hostFrame) {
			frame.DecodeTime += time.Duration(random.IntN(20)) * time.Millisecond
		})}},
		"slow video encoder": {tracks: [][]*hostFrame{audio(), modifyVideo(func(_ int, frame *hostFrame) { frame.sendAt += 300 * time.Millisecond })}},
		"rotation": {expectedDiscontinuityCount: 1, tracks: [][]*hostFrame{
			generateAudio(48000, 0, 6*time.Second), generateAudio(48000, 6100*time.Millisecond, showLength), generateVideo(30, 30, 0, 6*time.Second),
			generateFrames(newVideoConfig(media.TrackVideo0, 180, 320), 30, 30, 6100*time.Millisecond, showLength),
		}},
		"audio starts late": {expectedDiscontinuityCount: 1, tracks: [][]*hostFrame{generateAudio(48000, 4050*time.Millisecond, showLength), generateVideo(30, 30, 0, showLength)}},
		"sample rate changes": {expectedDiscontinuityCount: 1, tracks: [][]*hostFrame{
			generateAudio(48000, 0, 5*time.Second), generateAudio(44100, 5010*time.Millisecond, showLength), generateVideo(30, 30, 0, showLength),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			s.publish(test.tracks...)
			summary := s.finish(true)
			requireAllLive(t, summary)
			assert.Equal(t, test.expectedDiscontinuityCount, summary.discontinuityCount)
			assert.Less(t, s.findLongestPause(), 400*time.Millisecond)
		})
	}
}

func TestGapInOneTrackDoesNotStopTheOther(t *testing.T) {
	for _, gapTrack := range []media.Track{media.TrackAudio, media.TrackVideo0} {
		t.Run(gapTrack.String(), func(t *testing.T) {
			s := newSimulation(t)
			audio, video := generateAudio(48000, 0, showLength), generateVideo(30, 30, 0, showLength)
			otherTrack := media.TrackAudio
			if gapTrack == media.TrackAudio {
				audio, otherTrack = removeFrames(audio, 4100*time.Millisecond, 8*time.Second), media.TrackVideo0
			} else {
				video = removeFrames(video, 4100*time.Millisecond, 7990*time.Millisecond)
			}
			s.publish(audio, video)
			summary := s.finish(true)
			requireAllLive(t, summary)
			assert.Len(t, s.sent[otherTrack], summary.liveCount[otherTrack])
			assert.Less(t, s.findLongestPause(), 400*time.Millisecond)
			assert.Zero(t, s.countEntries(isHold))
		})
	}
}

// Until maxAudioPause has passed, a gap in the audio looks like a change of its device.
func TestOnlyMediaAfterTheStartOfAnAudioGapWaits(t *testing.T) {
	for gapStart := 4 * time.Second; gapStart < 4200*time.Millisecond; gapStart += 20 * time.Millisecond {
		s := newSimulation(t)
		s.publish(removeFrames(generateAudio(48000, 0, showLength), gapStart, 8*time.Second), generateVideo(30, 30, 0, showLength))
		requireAllLive(t, s.finish(true))
		assert.Less(t, s.findLongestPause(), 600*time.Millisecond, "gap from %s", gapStart)
	}
}

func TestAudioDoesNotWaitForVideoData(t *testing.T) {
	s := newSimulation(t)
	video := generateVideo(30, 30, 0, showLength)
	for _, frame := range video[90:180] {
		frame.dataDelay = 6*time.Second - frame.capturedAt
	}
	s.publish(generateAudio(48000, 0, showLength), video)
	summary := s.finish(true)
	assert.Less(t, s.findLongestPause(), 220*time.Millisecond)
	assert.Equal(t, noFrames, summary.discardedCount)
	assert.Zero(t, summary.lateCount[media.TrackAudio])
	assert.Equal(t, 90, summary.lateCount[media.TrackVideo0], "video is absent from 1 s into the delay until the first keyframe 1 s after it")
}

func TestAudioFollowsItsTimestampsForEightHours(t *testing.T) {
	t.Parallel()
	const length, clockError = 8 * time.Hour, 200e-6
	s := newSimulation(t)
	s.failovers = []time.Duration{time.Hour, 5 * time.Hour}
	audio := generateFrames(newAudioConfig(44100), 44100*(1+clockError)/media.AudioFrameSamples, 1, 0, length)
	s.publish(audio, generateVideo(10, 20, 0, length))
	summary := s.finish(true)
	assert.Less(t, summary.maxMisalignment, oneFrame*2)
	assert.Zero(t, summary.discontinuityCount)
	assert.InDelta(t, clockError*float64(len(audio)), summary.discardedCount[media.TrackAudio], 2)
	assert.Zero(t, summary.silentCount)
}

func TestSlowAudioClockIsFilledWithSilence(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateFrames(newAudioConfig(48000), 47520.0/media.AudioFrameSamples, 1, 0, showLength), generateVideo(30, 30, 0, showLength))
	summary := s.finish(true)
	assert.Equal(t, noFrames, summary.discardedCount)
	assert.Less(t, summary.maxMisalignment, oneFrame*2)
	assert.InDelta(t, 5.6, summary.silentCount, 1)
}

func delayFrames(frames []*hostFrame, from, until time.Duration) []*hostFrame {
	for _, frame := range frames {
		if frame.sendAt >= from && frame.sendAt < until {
			frame.sendAt = until - (until-frame.sendAt)/100
		}
	}
	return frames
}

func TestUplinkStallHoldsAndSavesTheBacklog(t *testing.T) {
	s := newSimulation(t)
	const from, until = 4050 * time.Millisecond, 7050 * time.Millisecond
	s.publish(delayFrames(generateAudio(48000, 0, showLength), from, until), delayFrames(generateVideo(30, 30, 0, showLength), from, until))
	summary := s.finish(true)
	assert.Equal(t, noFrames, summary.discardedCount)
	assert.InDelta(t, 13, s.countEntries(isHold), 1)
	assert.Positive(t, summary.lateCount[media.TrackAudio])
	assert.Less(t, summary.maxMisalignment, oneFrame)
	assert.Less(t, s.findLongestPause(), HoldDelay+300*time.Millisecond)
	assert.Less(t, s.records[len(s.records)-2].Entry.CutDelay, 2*testEncoderDelay)
}

func TestBacklogAfterTheReconnectWindowKeepsItsCaptureTimes(t *testing.T) {
	for _, failovers := range [][]time.Duration{nil, {15 * time.Second}} {
		s := newSimulation(t)
		s.failovers = failovers
		const from, until, end = 2 * time.Second, 16 * time.Second, 20 * time.Second
		s.publish(delayFrames(generateAudio(48000, 0, end), from, until), delayFrames(generateVideo(30, 30, 0, end), from, until))
		summary := s.finish(true)
		assert.Equal(t, noFrames, summary.discardedCount)
		assert.Equal(t, 1, summary.discontinuityCount)
		assert.Equal(t, 2, s.countEntries(func(entry *media.IndexEntry) bool { return entry.EndOfShow }))
	}
}

func TestSuspendedHostStartsANewShowWithoutFiller(t *testing.T) {
	s := newSimulation(t)
	s.publish(removeFrames(generateVideo(30, 30, 0, time.Minute), 2*time.Second, 58*time.Second))
	requireAllLive(t, s.finish(true))
	assert.Less(t, s.cutter.findHead(), initialPosition+testReconnectWindow+5*time.Second)
}

func TestNewSessionSavesButDoesNotShowFramesFromBeforeTheEndOfTheTimeline(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateVideo(30, 30, 0, 6*time.Second))
	s.finish(false)
	s.publish(delayFrames(generateVideo(30, 30, 2*time.Second, 9*time.Second), 0, 7*time.Second))
	summary := s.finish(true)
	assert.Equal(t, noFrames, summary.discardedCount)
	assert.InDelta(t, 90, summary.lateCount[media.TrackVideo0], 1)
}

func TestDiscontinuityInTimestampsIsOneDiscontinuity(t *testing.T) {
	for name, shift := range map[string]time.Duration{"forward": time.Hour, "backward": -6 * time.Second, "slightly backward": -time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t)
			audio, video := generateAudio(48000, 0, showLength), generateVideo(30, 30, 0, showLength)
			for _, frame := range slices.Concat(audio, video) {
				if frame.capturedAt >= 5990*time.Millisecond {
					frame.DecodeTime += shift
				}
			}
			s.publish(audio, video)
			summary := s.finish(true)
			requireAllLive(t, summary)
			assert.Equal(t, 1, summary.discontinuityCount)
			assert.InDelta(t, initialPosition+showLength, s.cutter.findHead(), float64(100*time.Millisecond))
		})
	}
}

func TestReconnectContinuesTheShowAndSilenceEndsIt(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 5*time.Second), generateVideo(30, 30, 0, 5*time.Second))
	s.finish(false)
	audio, video := generateAudio(48000, 8*time.Second, showLength), generateVideo(30, 30, 8*time.Second, showLength)
	for _, frame := range slices.Concat(audio, video) {
		frame.DecodeTime -= 8 * time.Second
	}
	s.publish(audio, video)
	summary := s.finish(false)
	requireAllLive(t, summary)
	assert.Equal(t, 1, summary.discontinuityCount)
	assert.InDelta(t, 13, s.countEntries(isHold), 1)

	s.advance(showLength + testReconnectWindow)
	require.True(t, s.cutter.IsLive())
	s.advance(s.now + time.Minute)
	s.checkEntries()
	assert.Equal(t, 1, s.countEntries(func(entry *media.IndexEntry) bool { return entry.EndOfShow }))
	assert.True(t, s.records[len(s.records)-1].Entry.EndOfShow)
	assert.ErrorIs(t, s.cutter.AddEvent(media.Event{ID: "late"}, s.getTime()), ErrNotLive)
}

func TestFailoverLosesAndRepeatsNoFrame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newSimulation(t)
			s.random = rand.New(rand.NewPCG(seed, 0))
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(limit))) }
			for at := 2*testEncoderDelay + drawDuration(time.Second); at < showLength; at += drawDuration(2 * time.Second) {
				s.failovers = append(s.failovers, at)
			}
			frameRate := []float64{15, 24, 29.97, 30, 60}[s.random.IntN(5)]
			tracks := [][]*hostFrame{generateAudio([]int{44100, 48000}[s.random.IntN(2)], 0, showLength)}
			for rendition := range 2 {
				video := generateFrames(newVideoConfig(media.VideoTrack(rendition), 320, 180), frameRate, int(frameRate), 0, showLength)
				maxDataDelay := drawDuration(500*time.Millisecond) + 1
				for _, frame := range video {
					frame.dataDelay = drawDuration(maxDataDelay)
				}
				tracks = append(tracks, video)
			}
			hasStall := seed%2 == 1
			if from, length := time.Second+drawDuration(4*time.Second), drawDuration(6*time.Second); hasStall {
				for _, track := range tracks {
					delayFrames(track, from, from+length)
				}
			}
			s.publish(tracks...)
			summary := s.finish(true)
			assert.Equal(t, noFrames, summary.discardedCount)
			assert.Less(t, summary.maxMisalignment, oneFrame)
			assert.Zero(t, summary.discontinuityCount)
			if !hasStall {
				assert.Equal(t, noFrames, summary.lateCount)
				assert.Zero(t, summary.silentCount)
			}
		})
	}
}

func TestEventsAreAttachedInOrderAtTheirCaptureTime(t *testing.T) {
	s := newSimulation(t)
	s.publish(generateAudio(48000, 0, 2*time.Second))
	addedAt := s.getTime()
	for index := range 5 {
		require.NoError(t, s.cutter.AddEvent(media.Event{ID: fmt.Sprint(index), Type: "bid", Data: make([]byte, 2000)}, addedAt))
	}
	s.advance(6 * time.Second)
	var ids []string
	for _, entry := range s.savedEntries {
		for _, event := range entry.Events {
			ids = append(ids, event.ID)
			assert.True(t, event.Time >= entry.Start && event.Time < entry.End())
			assert.WithinDuration(t, addedAt, entry.CaptureTime.Add(event.Time-entry.Start), time.Duration(len(ids)/4)*targetPartDuration+time.Millisecond)
		}
	}
	assert.Equal(t, []string{"0", "1", "2", "3", "4"}, ids)
}

func TestInvalidInputIsRefused(t *testing.T) {
	s := newSimulation(t)
	s.cutter.Start(publish.Start{Session: 1}, testStart)
	assert.ErrorContains(t, s.cutter.AddFrame(publish.Frame{Track: media.TrackAudio, Size: 1, Data: []byte{0}}, testStart), "precedes the track's configuration")
	assert.ErrorContains(t, s.cutter.Configure(*newAudioConfig(8000)), "sample rate 8000 Hz is not supported")
	assert.Error(t, s.cutter.Configure(media.TrackConfig{Track: media.TrackVideo0, Data: []byte{1, 2, 3}}))

	require.NoError(t, s.cutter.Configure(*newAudioConfig(48000)))
	var err error
	for number := uint64(0); err == nil; number++ {
		require.Less(t, number, uint64(400))
		err = s.cutter.AddFrame(publish.Frame{Track: media.TrackAudio, Number: number, DecodeTime: time.Duration(number) * time.Second, Size: 1, Data: []byte{0}}, testStart)
	}
	assert.ErrorContains(t, err, "faster than real time")
}

// FuzzCutter checks that no sequence of frames breaks the rules for entries.
func FuzzCutter(f *testing.F) {
	f.Add([]byte("\x00\x15\x01\x21\x09\x21\x00\x15\x02\xff\x00\x80\x13\x00\x04\x40"))
	configs := []*media.TrackConfig{
		newAudioConfig(48000), newVideoConfig(media.TrackVideo0, 32, 32), newVideoConfig(media.TrackVideo0+1, 16, 16),
		newAudioConfig(22050), newVideoConfig(media.TrackVideo0, 64, 64),
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		s := newSimulation(t)
		s.session = uint64(testStart.UnixMicro())
		s.resumeSession()
		s.cutter.options.Acknowledge = func(publish.Acknowledgement) {}
		var numbers [media.TrackCount]uint64
		var decodeTimes [media.TrackCount]time.Duration
		for ; len(input) >= 2; input = input[2:] {
			flags, step := input[0], time.Duration(int8(input[1]-32)+32)*time.Millisecond
			config := configs[int(flags&7)%len(configs)]
			if flags&0x10 != 0 {
				step *= 20
			}
			decodeTimes[config.Track] += step
			numbers[config.Track] += 1 + uint64(flags>>7)
			s.advance(s.now + step.Abs()*time.Duration(flags>>5&1))
			frame := &hostFrame{
				Frame:  publish.Frame{Track: config.Track, Number: numbers[config.Track], Keyframe: flags&8 != 0, DecodeTime: decodeTimes[config.Track]},
				config: config, capturedAt: s.now, dataDelay: time.Duration(flags>>6&1) * time.Second,
			}
			if s.stampFrame(frame) {
				s.sendFrame(frame)
			}
		}
		s.cutter.Finish(true, s.getTime())
		s.checkEntries()
	})
}
