package recording

import (
	"bytes"
	"context"
	"io"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

const partDuration = 200 * time.Millisecond

var showStart = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)

// memoryStore has a show of 4 s with a keyframe every five parts.
type memoryStore struct {
	records []*media.IndexRecord
	video   map[uint64][]byte
	// unknownIndex is a slot for which too few replicas answer, or 0.
	unknownIndex uint64
}

func newMemoryStore(t *testing.T) *memoryStore {
	source, err := synthetic.NewSource(synthetic.Options{Channel: "ch0", VideoBitrates: []int{50_000}, AudioBitrate: 32_000, StartTime: showStart})
	require.NoError(t, err)
	store := &memoryStore{video: map[uint64][]byte{}}
	frameTicks, nextTicks := [2]int64{1024, 3000}, [2]int64{}
	for index := range uint64(20) {
		start := time.Duration(index) * partDuration
		record := &media.IndexRecord{Entry: media.IndexEntry{Index: index, Start: start, Duration: partDuration, CaptureTime: showStart.Add(start)}}
		var payloads [2][]byte
		startTicks := nextTicks
		state := media.OriginState{Session: uint64(showStart.UnixMicro()), IsMapped: true}
		state.Parts = []media.PartFrames{{Track: media.TrackAudio, First: uint64(nextTicks[0] / frameTicks[0])}, {Track: media.TrackVideo0, First: uint64(nextTicks[1] / frameTicks[1])}}
		for source.NextTime() < start+partDuration {
			frame := source.Next()
			slot := min(int(frame.Track-media.TrackAudio), 1)
			payloads[slot] = media.Frame{DecodeTime: nextTicks[slot], Duration: frameTicks[slot], Keyframe: frame.Keyframe, Data: frame.Data}.AppendTo(payloads[slot])
			nextTicks[slot] += frameTicks[slot]
			state.Parts[slot].DecodeTimes = append(state.Parts[slot].DecodeTimes, frame.Time.Round(time.Microsecond))
		}
		for slot, config := range source.Configs() {
			record.Entry.Tracks = append(record.Entry.Tracks, media.TrackEntry{
				Track: config.Track, Timescale: [2]uint32{48000, 90000}[slot], StartTicks: startTicks[slot], DurationTicks: nextTicks[slot] - startTicks[slot],
				InitVersion: config.Version(), Present: true, Keyframe: slot == 0 || index%5 == 0,
			})
		}
		if index%5 == 0 {
			record.Entry.Configs = source.Configs()
		}
		record.Audio, store.video[index], record.OriginState = payloads[0], payloads[1], state.Encode()
		store.records = append(store.records, record)
	}
	return store
}

func (s *memoryStore) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	switch payload := s.video[key.Index]; {
	case key.Index > 0 && key.Index == s.unknownIndex:
		return nil, replica.ErrUnknown
	case key.Track == media.TrackVideo0 && payload != nil:
		return payload, nil
	}
	return nil, replica.ErrAbsent
}

func (s *memoryStore) ScanIndex(_ context.Context, _ string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return func(yield func(*media.IndexRecord, error) bool) {
		for _, record := range s.records {
			if at := record.Entry.CaptureTime; !at.Before(from) && (to.IsZero() || at.Before(to)) && !yield(record, nil) {
				return
			}
		}
	}
}

// exportVideo returns the video of exportFrames.
func exportVideo(t *testing.T, store Store, selection Range) (frameIndexes []int, manifest *Manifest) {
	indexes, manifest := exportFrames(t, store, selection)
	return indexes[0], manifest
}

// exportFrames returns the host's frame index of each video and each audio sample, or -1 for filler.
func exportFrames(t *testing.T, store Store, selection Range) (frameIndexes [2][]int, manifest *Manifest) {
	export, err := Plan(t.Context(), store, selection)
	require.NoError(t, err)
	var file bytes.Buffer
	manifest, err = export.Write(t.Context(), &file)
	require.NoError(t, err)
	require.EqualValues(t, file.Len(), manifest.Size)
	var parts fmp4.Parts
	require.NoError(t, parts.Unmarshal(file.Bytes()))
	for _, part := range parts {
		track, readStamp := part.Tracks[0], synthetic.ReadAudioStamp
		if track.ID == 1 {
			readStamp = synthetic.ReadVideoStamp
			require.InDelta(t, len(frameIndexes[0])*3000, track.BaseTime, 1)
		}
		for _, sample := range track.Samples {
			index := -1
			if stamp, found := readStamp(sample.Payload); found {
				index = int(stamp.Index)
			}
			frameIndexes[track.ID-1] = append(frameIndexes[track.ID-1], index)
		}
	}
	return frameIndexes, manifest
}

func TestExportStartsAtKeyframeAndCarriesEvents(t *testing.T) {
	store := newMemoryStore(t)
	store.records[8].Entry.Events = []media.Event{{ID: "b1", Type: "bid", Time: 1650 * time.Millisecond, Data: []byte(`{"amount":5}`)}}
	frameIndexes, manifest := exportVideo(t, store, Range{From: showStart.Add(1500 * time.Millisecond), To: showStart.Add(3 * time.Second), Rendition: media.TrackVideo0})
	require.Len(t, frameIndexes, 60)
	for offset, index := range frameIndexes {
		require.Equal(t, 30+offset, index)
	}
	require.Empty(t, manifest.Gaps)
	require.Len(t, manifest.Parts, 20)
	require.Equal(t, []Event{{ID: "b1", Type: "bid", Time: showStart.Add(1650 * time.Millisecond), Offset: 0.65, Data: []byte(`{"amount":5}`)}}, manifest.Events)
}

func TestMissingVideoIsSlateUntilNextKeyframe(t *testing.T) {
	store := newMemoryStore(t)
	delete(store.video, 7)
	frameIndexes, manifest := exportVideo(t, store, Range{Rendition: media.TrackVideo0})
	require.Len(t, frameIndexes, 120)
	for offset, index := range frameIndexes {
		if offset >= 42 && offset < 60 {
			offset = -1
		}
		require.Equal(t, offset, index)
	}
	require.Equal(t, []Gap{
		{Track: media.TrackVideo0, From: showStart.Add(7 * partDuration), To: showStart.Add(8 * partDuration), Offset: 1.4, Cause: CauseNotSaved},
		{Track: media.TrackVideo0, From: showStart.Add(8 * partDuration), To: showStart.Add(10 * partDuration), Offset: 1.6, Cause: CauseNoKeyframe},
	}, manifest.Gaps)
}

func TestExportFailsRatherThanGuess(t *testing.T) {
	store := newMemoryStore(t)
	_, err := Plan(t.Context(), store, Range{From: showStart.Add(5 * time.Second), Rendition: media.TrackVideo0})
	require.ErrorIs(t, err, ErrEmpty)
	_, err = Plan(t.Context(), store, Range{Rendition: media.VideoTrack(1)})
	require.ErrorIs(t, err, ErrEmpty)

	store.unknownIndex = 3
	export, err := Plan(t.Context(), store, Range{Rendition: media.TrackVideo0})
	require.NoError(t, err)
	_, err = export.Write(t.Context(), &bytes.Buffer{})
	require.ErrorIs(t, err, replica.ErrUnknown)

	store.unknownIndex, store.records = 0, store.records[:15]
	_, err = export.Write(t.Context(), &bytes.Buffer{})
	require.ErrorIs(t, err, replica.ErrUnknown)
}

func TestChangeOfAudioFormatIsInTheFileAndTheManifest(t *testing.T) {
	store := newMemoryStore(t)
	stereo := media.TrackConfig{Track: media.TrackAudio, Data: []byte{0x11, 0x90}}
	store.records[10].Entry.Configs = []media.TrackConfig{stereo}
	for _, record := range store.records[10:15] {
		record.Entry.Tracks[0].InitVersion = stereo.Version()
	}
	indexes, manifest := exportFrames(t, store, Range{Rendition: media.TrackVideo0})
	require.Len(t, indexes[1], 188)
	require.Len(t, manifest.AudioFormatChanges, 2)
	for index, number := range []int64{94, 141} {
		require.WithinDuration(t, showStart.Add(media.TicksToDuration(number*media.AudioFrameSamples, 48000)), manifest.AudioFormatChanges[index], time.Microsecond)
	}
}

func TestHoldsAtTheEndOfAShowAreLeftOut(t *testing.T) {
	store := newMemoryStore(t)
	for _, index := range []uint64{8, 9, 18, 19} {
		store.records[index].Entry.Hold, store.records[index].OriginState = true, (&media.OriginState{Session: uint64(showStart.UnixMicro())}).Encode()
	}
	store.records[9].Entry.EndOfShow = true
	frameIndexes, manifest := exportVideo(t, store, Range{Rendition: media.TrackVideo0})
	require.Len(t, frameIndexes, 16*6)
	require.Equal(t, []int{47, 60}, frameIndexes[47:49])
	require.WithinDuration(t, showStart.Add(18*partDuration), manifest.To, 25*time.Millisecond)
	// The frames between the shows have numbers, so they are lost.
	requireOneGap(t, store, CauseNotSaved, 8*partDuration, 10*partDuration)
}

func TestSlateKeepsTheReorderDelayOfTheVideo(t *testing.T) {
	store := newMemoryStore(t)
	frames, err := media.DecodeFrames(nil, store.video[15])
	require.NoError(t, err)
	store.video[15] = nil
	for _, frame := range frames {
		frame.CompositionOffset = 6000
		store.video[15] = frame.AppendTo(store.video[15])
	}
	delete(store.video, 16)
	export, err := Plan(t.Context(), store, Range{From: showStart.Add(3100 * time.Millisecond), Rendition: media.TrackVideo0})
	require.NoError(t, err)
	var file bytes.Buffer
	require.NoError(t, export.WriteFile(t.Context(), &file))
	var parts fmp4.Parts
	require.NoError(t, parts.Unmarshal(file.Bytes()))
	var offsets []int32
	for _, part := range parts {
		for _, sample := range part.Tracks[0].Samples {
			if part.Tracks[0].ID == 1 {
				offsets = append(offsets, sample.PTSOffset)
			}
		}
	}
	require.Equal(t, slices.Repeat([]int32{6000}, 30), offsets)
}

// startGeneration moves the records from index on, without video, to generation 1 and a new session.
func (s *memoryStore) startGeneration(index uint64, delay time.Duration) {
	for _, record := range s.records[index:] {
		record.Entry.Index += media.FirstIndex(1) - index
	}
	s.startSession(index, delay)
}

// startSession gives the records from index on to a session whose capture times are delay later.
func (s *memoryStore) startSession(index uint64, delay time.Duration) {
	for _, record := range s.records[index:] {
		state, _ := record.DecodeOriginState()
		state.Session++
		for position := range state.Parts {
			state.Parts[position].CaptureOffset += delay - time.Microsecond
		}
		record.OriginState, record.Entry.CaptureTime, record.Entry.CutDelay = state.Encode(), record.Entry.CaptureTime.Add(delay), max(-delay, 0)
	}
}

func (s *memoryStore) addEvent(index int, id string, sinceStart time.Duration) {
	entry := &s.records[index].Entry
	entry.Events = append(entry.Events, media.Event{ID: id, Type: "bid", Time: entry.Start + sinceStart})
}

func writeManifest(t *testing.T, store Store) *Manifest {
	export, err := Plan(t.Context(), store, Range{Channel: "ch0", Rendition: media.TrackVideo0})
	require.NoError(t, err)
	manifest, err := export.Write(t.Context(), io.Discard)
	require.NoError(t, err)
	return manifest
}

func TestEventThatALaterGenerationRepeatsIsExportedOnce(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{time.Second: 1, 6 * time.Minute: 2} {
		store := newMemoryStore(t)
		store.addEvent(5, "bid", 0)
		store.addEvent(12, "bid", 0)
		store.startGeneration(10, delay)
		manifest := writeManifest(t, store)
		require.Len(t, manifest.Events, expectedCount)
		require.Equal(t, store.records[12].Entry.CaptureTime, manifest.Events[expectedCount-1].Time)
	}
}

func TestEventOffsetLeavesOutTheTimeOffAir(t *testing.T) {
	store := newMemoryStore(t)
	store.addEvent(10, "before", -3500*time.Millisecond)
	store.addEvent(10, "during", -time.Second)
	store.addEvent(11, "after", -100*time.Millisecond)
	store.startGeneration(10, 3*time.Second)
	manifest := writeManifest(t, store)
	// The first show ends with its audio, 5 ms after its video.
	for index, expected := range []float64{1.5, 2.005, 2.1} {
		require.InDelta(t, expected, manifest.Events[index].Offset, 0.001, manifest.Events[index].ID)
	}
}

func TestEventOffsetPrecedesTheOverlapOfTwoHosts(t *testing.T) {
	store := newMemoryStore(t)
	store.startSession(10, -time.Second)
	store.addEvent(10, "before", -500*time.Millisecond)
	store.addEvent(11, "during", -100*time.Millisecond)
	store.addEvent(16, "after", -100*time.Millisecond)
	manifest := writeManifest(t, store)
	// The first host was on air during the overlap.
	for index, expected := range []float64{0.5, 1.1, 3.1} {
		require.InDelta(t, expected, manifest.Events[index].Offset, 0.001, manifest.Events[index].ID)
	}
}

func TestWrongTimesOfAHostCannotMakeAFileOfFiller(t *testing.T) {
	const step = 24 * time.Hour
	for name, captureStep := range map[string]time.Duration{"decode times": -step, "decode and capture times": 0} {
		store := newMemoryStore(t)
		for _, record := range store.records[10:] {
			state, err := record.DecodeOriginState()
			require.NoError(t, err)
			state.Offset -= step
			for position := range state.Parts {
				part := &state.Parts[position]
				for index := range part.DecodeTimes {
					part.DecodeTimes[index] += step
				}
				part.CaptureOffset += captureStep
			}
			record.OriginState = state.Encode()
		}
		require.Less(t, writeManifest(t, store).Size, int64(100_000), name)
	}
}

// An origin of an earlier release can date a picture, or some audio, before the previous one.
func TestFrameThatOverlapsItsTrackKeepsTheTracksInSync(t *testing.T) {
	for position, overlap := range []time.Duration{70 * time.Millisecond, 40 * time.Millisecond} {
		store := newMemoryStore(t)
		state, err := store.records[10].DecodeOriginState()
		require.NoError(t, err)
		state.Offset, state.Parts = overlap, state.Parts[position:position+1]
		for index := range state.Parts[0].DecodeTimes {
			state.Parts[0].DecodeTimes[index] -= overlap
		}
		moved := *store.records[10]
		moved.OriginState = state.Encode()
		// The moved copy of the part comes first, in an entry of its own.
		store.records = slices.Insert(store.records, 10, &moved)
		for index, record := range slices.Backward(store.records[11:]) {
			store.video[record.Entry.Index+1], record.Entry.Index = store.video[record.Entry.Index], uint64(11+index)
		}
		offsets := map[uint64][]float64{}
		for _, part := range writeManifest(t, store).Parts {
			offsets[part.Index] = append(offsets[part.Index], part.Offset)
		}
		require.Len(t, offsets[20], 2)
		require.InDelta(t, offsets[20][0], offsets[20][1], 0.001)
		require.InDelta(t, 19*partDuration.Seconds(), offsets[20][0], 0.1)
	}
}

// retentionStore leaves one more of the oldest entries out of each scan, as the replicas do while a show expires.
type retentionStore struct {
	*memoryStore
	scanCount int
}

func (s *retentionStore) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	s.scanCount++
	return (&memoryStore{records: s.records[s.scanCount-1:]}).ScanIndex(ctx, channel, from, to)
}

func TestExportStartsAtTheEdgeOfRetention(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		store := &retentionStore{memoryStore: newMemoryStore(t)}
		for _, record := range store.records {
			if isLegacy {
				record.OriginState = nil
			}
		}
		manifest := writeManifest(t, store)
		require.WithinRange(t, manifest.From, showStart.Add(time.Millisecond), showStart.Add(3*partDuration))
		require.EqualValues(t, 19, manifest.Parts[len(manifest.Parts)-1].Index)
		require.Equal(t, 3, store.scanCount)
	}
}

func TestRangeThatStartsInTheOverlapOfTwoHostsHasTheFirstHostsPictures(t *testing.T) {
	store := newMemoryStore(t)
	store.startSession(10, -time.Second)
	export, err := Plan(t.Context(), store, Range{From: showStart.Add(1500 * time.Millisecond), Rendition: media.TrackVideo0})
	require.NoError(t, err)
	manifest, err := export.Write(t.Context(), io.Discard)
	require.NoError(t, err)
	var indexes []uint64
	for _, part := range manifest.Parts {
		if part.Track.IsVideo() {
			indexes = append(indexes, part.Index)
		}
	}
	require.Len(t, indexes, 15)
	require.EqualValues(t, 5, indexes[0])
}

// An origin of an earlier release cuts the frames again that its predecessor has saved and not acknowledged.
func TestManifestListsAPartWhoseFramesAnotherPartHas(t *testing.T) {
	store := newMemoryStore(t)
	expected, duplicate := writeManifest(t, store), *store.records[10]
	store.records = slices.Insert(store.records, 10, &duplicate)
	for index, record := range slices.Backward(store.records[11:]) {
		store.video[record.Entry.Index+1], record.Entry.Index = store.video[record.Entry.Index], uint64(11+index)
	}
	actual := writeManifest(t, store)
	require.Equal(t, expected.Size, actual.Size)
	require.Len(t, actual.Parts, len(expected.Parts)+2)
}
