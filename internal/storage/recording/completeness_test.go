package recording

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/storage/recording/mp4file"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// hostSchedule is what one generation receives of a session.
type hostSchedule struct {
	options synthetic.Options
	// The host sends the frames from firstNumbers on that it captures before end.
	firstNumbers [media.TrackCount]uint64
	end          time.Duration
	// acknowledged has the later frames that the host does not resend either.
	acknowledged [media.TrackCount][]int
	// Frames captured from outageStart on arrive no earlier than outageEnd.
	outageStart, outageEnd time.Duration
	// The host captures nothing for pause, from pauseStart on.
	pauseStart, pause time.Duration
	// jump is added to the timestamps from pauseStart on.
	jump time.Duration
	// omittedTrack is neither configured nor sent.
	omittedTrack media.Track
	// lags delays the arrival of each track.
	lags [media.TrackCount]time.Duration
	// mutedTrack alone captures nothing for mute, from muteStart on.
	mutedTrack      media.Track
	muteStart, mute time.Duration
}

// getCaptureTime returns when the host captures the frame of track that the source has at sourceTime.
func (s *hostSchedule) getCaptureTime(track media.Track, sourceTime time.Duration) time.Duration {
	if track == s.mutedTrack && sourceTime >= s.muteStart {
		sourceTime += s.mute
	}
	if sourceTime >= s.pauseStart {
		sourceTime += s.pause
	}
	return sourceTime
}

func (s *cutStore) runSchedule(generation uint32, schedule hostSchedule) {
	options := schedule.options
	options.Channel, options.VideoBitrates, options.StartTime = "ch0", []int{50_000}, showStart
	source, err := synthetic.NewSource(options)
	require.NoError(s.t, err)
	type sentFrame struct {
		header   publish.Frame
		sendTime time.Duration
	}
	var frames []sentFrame
	var numbers [media.TrackCount]uint64
	for source.NextTime() < schedule.end {
		sourceTime, frame := source.NextTime(), source.Next()
		decodeTime := schedule.getCaptureTime(frame.Track, sourceTime)
		if decodeTime >= schedule.end+schedule.pause || frame.Track == schedule.omittedTrack {
			continue
		}
		header := publish.Frame{Track: frame.Track, Keyframe: frame.Keyframe, Number: numbers[frame.Track], DecodeTime: decodeTime, Size: len(frame.Data), Data: frame.Data}
		if decodeTime >= schedule.pauseStart {
			header.DecodeTime, header.CaptureOffset = decodeTime+schedule.jump, -schedule.jump
		}
		if numbers[frame.Track]++; header.Number >= schedule.firstNumbers[frame.Track] && !slices.Contains(schedule.acknowledged[frame.Track], int(header.Number)) {
			frames = append(frames, sentFrame{header, decodeTime + schedule.lags[frame.Track]})
		}
	}
	slices.SortStableFunc(frames, func(a, b sentFrame) int { return cmp.Compare(a.sendTime, b.sendTime) })
	var cutter *timeline.Cutter
	var elapsed time.Duration
	for _, frame := range frames {
		header, arrivalTime := frame.header, frame.sendTime
		if arrivalTime >= schedule.outageStart {
			arrivalTime = max(arrivalTime, schedule.outageEnd)
		}
		if cutter == nil {
			elapsed = arrivalTime
			cutter, err = timeline.NewCutter(timeline.Options{
				Channel: "ch0", Log: s, NextIndex: media.FirstIndex(generation), ReconnectWindow: 30 * time.Second, Acknowledge: func(publish.Acknowledgement) {},
			}, showStart.Add(elapsed))
			require.NoError(s.t, err)
			cutter.Start(publish.Start{Session: uint64(showStart.UnixMicro()), FirstUnacknowledged: schedule.firstNumbers}, showStart.Add(elapsed))
			for _, config := range source.Configs() {
				if config.Track != schedule.omittedTrack {
					require.NoError(s.t, cutter.Configure(config))
				}
			}
			defer func() {
				finishSession(cutter, true, showStart.Add(max(schedule.end+schedule.pause+slices.Max(schedule.lags[:]), schedule.outageEnd)))
			}()
		}
		for ; elapsed+50*time.Millisecond < arrivalTime; elapsed += 50 * time.Millisecond {
			cutter.Tick(showStart.Add(elapsed + 50*time.Millisecond))
		}
		if elapsed = arrivalTime; header.Track.IsVideo() {
			header.Data = nil
			require.NoError(s.t, cutter.AddVideoData(header.Track, header.Number, frame.header.Data))
		}
		require.NoError(s.t, cutter.AddFrame(header, showStart.Add(arrivalTime)))
	}
}

// finishSession is Cutter.Finish and the ticks in which entries take the backlog.
func finishSession(cutter *timeline.Cutter, endsShow bool, now time.Time) {
	cutter.Finish(endsShow, now)
	for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += 50 * time.Millisecond {
		cutter.Tick(now.Add(elapsed))
	}
}

// deleteVideo removes the video part and the video backlog record of the entry at index.
func (s *cutStore) deleteVideo(index uint64) {
	delete(s.payloads, media.PartKey{Channel: "ch0", Track: media.TrackVideo0, Index: index})
	delete(s.payloads, media.PartKey{Channel: "ch0", Track: media.TrackVideoBacklog, Index: index})
}

// listDecodableFrames returns the indexes of the video and audio frames that are saved, as are all that they depend on.
func (s *cutStore) listDecodableFrames() (indexes [2][]int) {
	for position, track := range []media.Track{media.TrackVideo0, media.TrackAudio} {
		isKeyframe := map[int]bool{}
		for _, record := range s.records {
			payload := s.payloads[media.PartKey{Channel: "ch0", Track: track, Index: record.Entry.Index}]
			if track == media.TrackAudio {
				payload = record.Audio
			}
			frames, err := media.DecodeFrames(nil, payload)
			require.NoError(s.t, err)
			if backlog, err := media.DecodeBacklogRecord(s.payloads[media.PartKey{Channel: "ch0", Track: media.GetBacklogTrack(track), Index: record.Entry.Index}]); err == nil {
				for _, run := range backlog.Runs {
					for _, frame := range run.Frames {
						frames = append(frames, media.Frame{Keyframe: frame.Keyframe, Data: frame.Data})
					}
				}
			}
			for _, frame := range frames {
				if stamp, found := stampReaders[position](frame.Data); found {
					isKeyframe[int(stamp.Index)] = frame.Keyframe
				}
			}
		}
		for _, index := range slices.Sorted(maps.Keys(isKeyframe)) {
			if count := len(indexes[position]); isKeyframe[index] || count > 0 && indexes[position][count-1] == index-1 {
				indexes[position] = append(indexes[position], index)
			}
		}
	}
	return indexes
}

var stampReaders = [2]func([]byte) (synthetic.Stamp, bool){synthetic.ReadVideoStamp, synthetic.ReadAudioStamp}

// exportHostFrames returns the indexes of the host's video and audio frames in the export from from on.
func (s *cutStore) exportHostFrames(from time.Time) (indexes [2][]int, manifest *Manifest) {
	return s.exportHostRange(from, time.Time{})
}

func (s *cutStore) exportHostRange(from, to time.Time) (indexes [2][]int, manifest *Manifest) {
	export, err := Plan(s.t.Context(), s, Range{Channel: "ch0", Rendition: media.TrackVideo0, From: from, To: to})
	require.NoError(s.t, err)
	var file bytes.Buffer
	manifest, err = export.Write(s.t.Context(), &file)
	require.NoError(s.t, err)
	var parts fmp4.Parts
	require.NoError(s.t, parts.Unmarshal(file.Bytes()))
	for _, part := range parts {
		position := part.Tracks[0].ID - 1
		for _, sample := range part.Tracks[0].Samples {
			if stamp, found := stampReaders[position](sample.Payload); found {
				indexes[position] = append(indexes[position], int(stamp.Index))
			}
		}
	}
	return indexes, manifest
}

func TestExportHasEveryDecodableFrameOfOverlappingGenerations(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
			schedule := hostSchedule{options: synthetic.Options{
				FrameRate: []float64{2, 8, 12, 30, 60}[random.IntN(5)], KeyframeInterval: time.Duration(1+random.IntN(4)) * time.Second, AudioBitrate: min(random.IntN(4), 1) * 32_000,
			}}
			for generation := range uint32(2 + random.IntN(2)) {
				if generation > 0 {
					// The previous generation ends abruptly. It has live video, and holes in the backlog before that.
					store.records = store.records[:len(store.records)-3]
					holeEnd := len(store.records) - random.IntN(10)
					for _, record := range store.records[holeEnd-random.IntN(20) : holeEnd] {
						if random.IntN(4) > 0 {
							store.deleteVideo(record.Entry.Index)
						}
					}
					for position, indexes := range store.listDecodableFrames() {
						count, first := 0, &schedule.firstNumbers[[]media.Track{media.TrackVideo0, media.TrackAudio}[position]]
						for count < len(indexes) && indexes[count] == count {
							count++
						}
						*first = uint64(max(int(*first), count-random.IntN(12)))
					}
					schedule.firstNumbers[media.TrackIndex], schedule.outageEnd = 1, schedule.end+time.Second
				}
				schedule.end += time.Duration(9000+random.IntN(2000)) * time.Millisecond
				store.runSchedule(generation, schedule)
			}
			expected := store.listDecodableFrames()
			actual, manifest := store.exportHostFrames(time.Time{})
			require.Equal(t, expected, actual, "%+v", schedule.options)
			if video := expected[0]; video[len(video)-1] == len(video)-1 {
				for _, gap := range manifest.Gaps {
					require.Less(t, manifest.To.Sub(gap.From), time.Second, "%+v has %+v", schedule.options, gap)
				}
			}
			fromSeconds := 4 + 6*random.Float64()
			actual, _ = store.exportHostFrames(showStart.Add(time.Duration(fromSeconds * float64(time.Second))))
			for position, frameRate := range []float64{schedule.options.FrameRate, 48000.0 / media.AudioFrameSamples} {
				isEarlier := func(index int) bool { return float64(index) < fromSeconds*frameRate+1 }
				require.Equal(t, slices.DeleteFunc(expected[position], isEarlier), slices.DeleteFunc(actual[position], isEarlier), "%+v from %f s", schedule.options, fromSeconds)
			}
		})
	}
}

func TestExportHasEveryFrameAroundAPauseOrAnOutage(t *testing.T) {
	const start = 4300 * time.Millisecond
	for name, schedule := range map[string]hostSchedule{
		"pause of 3 s":     {pauseStart: start, pause: 3 * time.Second},
		"pause of 15 s":    {pauseStart: start, pause: 15 * time.Second},
		"outage":           {outageStart: start, outageEnd: 15 * time.Second},
		"pause in backlog": {outageStart: start, outageEnd: 15 * time.Second, pauseStart: 6300 * time.Millisecond, pause: 700 * time.Millisecond},
		"outage ends show": {outageStart: start, outageEnd: 39 * time.Second},
	} {
		for _, frameRate := range []float64{2, 4, 30} {
			t.Run(fmt.Sprint(name, " at ", frameRate), func(t *testing.T) {
				store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
				schedule.options, schedule.end = synthetic.Options{FrameRate: frameRate, KeyframeInterval: 4 * time.Second, AudioBitrate: 32_000}, 42*time.Second
				store.runSchedule(0, schedule)
				actual, _ := store.exportHostFrames(time.Time{})
				require.Equal(t, store.listDecodableFrames(), actual)
				require.Len(t, actual[0], int(42*frameRate))
			})
		}
	}
}

func TestExportOfLateMedia(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	store.runSchedule(0, hostSchedule{options: synthetic.Options{AudioBitrate: 32_000}, end: 27 * time.Second, outageStart: 3 * time.Second, outageEnd: 24 * time.Second})
	t.Run("starts at its keyframe", func(t *testing.T) {
		actual, manifest := store.exportHostFrames(showStart.Add(15500 * time.Millisecond))
		require.Equal(t, 15*30, actual[0][0])
		require.Empty(t, manifest.Gaps)
	})
	t.Run("omits what depends on an unsaved part", func(t *testing.T) {
		for key, payload := range store.payloads {
			if record, err := media.DecodeBacklogRecord(payload); err == nil && key.Track == media.TrackVideoBacklog && record.Runs[0].Frames[0].Number < 100 {
				store.deleteVideo(key.Index)
			}
		}
		actual, _ := store.exportHostFrames(time.Time{})
		require.Equal(t, store.listDecodableFrames(), actual)
		require.Less(t, len(actual[0]), 27*30-6)
	})
}

func TestKeyframeAtTheEndOfABacklogLeavesNoGap(t *testing.T) {
	for outageEnd := 7 * time.Second; outageEnd < 8*time.Second; outageEnd += 50 * time.Millisecond {
		store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
		store.runSchedule(0, hostSchedule{options: synthetic.Options{AudioBitrate: 32_000}, end: 10 * time.Second, outageStart: 2170 * time.Millisecond, outageEnd: outageEnd})
		_, manifest := store.exportHostFrames(time.Time{})
		require.Empty(t, manifest.Gaps, "outage until %s", outageEnd)
	}
}

func TestRangeThatEndsInAReconnectHasItsEvent(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	cutter, err := timeline.NewCutter(timeline.Options{Channel: "ch0", Log: store, ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {}}, showStart)
	require.NoError(t, err)
	publishSession(t, cutter, showStart, 3*time.Second)
	require.NoError(t, cutter.AddEvent(media.Event{ID: "sold", Type: "bid"}, showStart.Add(3400*time.Millisecond)))
	publishSession(t, cutter, showStart.Add(4200*time.Millisecond), 3*time.Second)
	export, err := Plan(t.Context(), store, Range{Channel: "ch0", Rendition: media.TrackVideo0, To: showStart.Add(3700 * time.Millisecond)})
	require.NoError(t, err)
	manifest, err := export.Write(t.Context(), &bytes.Buffer{})
	require.NoError(t, err)
	require.Len(t, manifest.Events, 1)
}

// expiringStore removes the records before expiredCount when the video of triggerIndex is read.
type expiringStore struct {
	*memoryStore
	triggerIndex, expiredCount uint64
	hasExpired                 atomic.Bool
}

func (s *expiringStore) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	if key.Index == s.triggerIndex {
		s.hasExpired.Store(true)
	}
	if s.hasExpired.Load() && key.Index < s.expiredCount {
		return nil, replica.ErrRemoved
	}
	return buildLargePart(key.Index, mp4file.BufferSize/4), nil
}

func (s *expiringStore) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	if s.hasExpired.Load() {
		from = s.records[s.expiredCount].Entry.CaptureTime
	}
	return s.memoryStore.ScanIndex(ctx, channel, from, to)
}

func TestExpiryDuringAnExportIsNeverFiller(t *testing.T) {
	writeExport := func(triggerIndex uint64) (*Manifest, error) {
		export, err := Plan(t.Context(), &expiringStore{memoryStore: newMemoryStore(t), triggerIndex: triggerIndex, expiredCount: 15}, Range{Rendition: media.TrackVideo0})
		require.NoError(t, err)
		return export.Write(t.Context(), &bytes.Buffer{})
	}
	_, err := writeExport(10)
	require.ErrorIs(t, err, replica.ErrUnknown)

	manifest, err := writeExport(1)
	require.NoError(t, err, "an expiry before the first byte only shortens the range")
	require.Equal(t, showStart.Add(15*partDuration), manifest.From)
	require.Empty(t, manifest.Gaps)
}

func TestResendAcrossAnEncoderRestartHasEachFrameOnce(t *testing.T) {
	for _, jump := range []time.Duration{-6 * time.Second, -500 * time.Millisecond, time.Hour} {
		for _, pause := range []time.Duration{0, 1200 * time.Millisecond, 4 * time.Second} {
			t.Run(fmt.Sprint(jump, " after ", pause), func(t *testing.T) {
				store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
				schedule := hostSchedule{options: synthetic.Options{AudioBitrate: 32_000}, end: 10 * time.Second, pauseStart: 6 * time.Second, pause: pause, jump: jump}
				store.runSchedule(0, schedule)
				store.records = store.records[:len(store.records)-3]
				schedule.firstNumbers[media.TrackIndex], schedule.firstNumbers[media.TrackAudio], schedule.firstNumbers[media.TrackVideo0] = 1, 170, 90
				schedule.end, schedule.outageEnd = 14*time.Second, 11*time.Second+pause
				store.runSchedule(1, schedule)
				actual, manifest := store.exportHostFrames(time.Time{})
				require.Equal(t, store.listDecodableFrames(), actual)
				require.Len(t, actual[0], 14*30)
				require.False(t, slices.ContainsFunc(manifest.Gaps, func(gap Gap) bool { return gap.Cause == CauseOffAir }))
			})
		}
	}
}
