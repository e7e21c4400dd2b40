package recording

import (
	"bytes"
	"context"
	"iter"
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
		for source.NextTime() < start+partDuration {
			frame := source.Next()
			slot := min(int(frame.Track-media.TrackAudio), 1)
			payloads[slot] = media.Frame{DecodeTime: nextTicks[slot], Duration: frameTicks[slot], Keyframe: frame.Keyframe, Data: frame.Data}.AppendTo(payloads[slot])
			nextTicks[slot] += frameTicks[slot]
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
		record.Audio, store.video[index] = payloads[0], payloads[1]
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
	require.Equal(t, []time.Time{showStart.Add(2 * time.Second), showStart.Add(3 * time.Second)}, manifest.AudioFormatChanges)
}

func TestTrailingHoldsAreTrimmedUnlessTheirMediaArrivedLate(t *testing.T) {
	store := newMemoryStore(t)
	for _, index := range []uint64{7, 8, 9, 18, 19} {
		store.records[index].Entry.Hold, store.records[index].Audio = true, nil
		if index != 7 {
			delete(store.video, index)
		}
	}
	store.records[9].Entry.EndOfShow = true
	frameIndexes, manifest := exportVideo(t, store, Range{Rendition: media.TrackVideo0})
	require.Len(t, frameIndexes, 16*6)
	require.Equal(t, []int{47, 60}, frameIndexes[47:49])
	require.NotContains(t, frameIndexes, -1)
	require.Equal(t, showStart.Add(18*partDuration), manifest.To)
	require.Contains(t, manifest.Gaps, Gap{Track: media.TrackVideo0, From: showStart.Add(8 * partDuration), To: showStart.Add(10 * partDuration), Offset: 1.6, Cause: CauseOffAir})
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
	fragments := exportVideoFragments(t, store, showStart.Add(3*time.Second))
	require.Len(t, fragments, 5)
	for _, fragment := range fragments {
		require.EqualValues(t, 6000, fragment.Samples[0].PTSOffset)
	}
}

// exportVideoFragments requires that half of the file's fragments are video, and returns those.
func exportVideoFragments(t *testing.T, store Store, from time.Time) (fragments []*fmp4.PartTrack) {
	export, err := Plan(t.Context(), store, Range{From: from, Rendition: media.TrackVideo0})
	require.NoError(t, err)
	var file bytes.Buffer
	_, err = export.Write(t.Context(), &file)
	require.NoError(t, err)
	var parts fmp4.Parts
	require.NoError(t, parts.Unmarshal(file.Bytes()))
	for index := 0; index < len(parts); index += 2 {
		fragments = append(fragments, parts[index].Tracks[0])
	}
	require.Len(t, parts, 2*len(fragments))
	return fragments
}

func TestSlateAfterAMovedKeyframeKeepsPresentationOrder(t *testing.T) {
	// The origin has moved the decode time of the first of frameCount frames to the start of its part.
	for _, frameCount := range []int{1, 2} {
		store := newMemoryStore(t)
		frames, err := media.DecodeFrames(nil, store.video[5])
		require.NoError(t, err)
		frames[0].CompositionOffset = int64(len(frames)-frameCount) * 3000
		frames[0].Duration += frames[0].CompositionOffset
		frames[1].DecodeTime += frames[0].CompositionOffset
		store.video[5], store.video[6] = nil, nil
		for _, frame := range frames[:frameCount] {
			store.video[5] = frame.AppendTo(store.video[5])
		}
		var presentationTicks []int64
		for _, fragment := range exportVideoFragments(t, store, time.Time{}) {
			decodeTicks := int64(fragment.BaseTime)
			for _, sample := range fragment.Samples {
				presentationTicks = append(presentationTicks, decodeTicks+int64(sample.PTSOffset))
				decodeTicks += int64(sample.Duration)
			}
		}
		require.IsIncreasing(t, presentationTicks)
	}
}

// startGeneration moves the records from index on, without video, to generation 1 and delay later.
func (s *memoryStore) startGeneration(index uint64, delay time.Duration) {
	for _, record := range s.records[index:] {
		record.Entry.Index += media.FirstIndex(1) - index
		record.Entry.CaptureTime = record.Entry.CaptureTime.Add(delay)
	}
}

func (s *memoryStore) addEvent(index int, id string, sinceStart time.Duration) {
	entry := &s.records[index].Entry
	entry.Events = append(entry.Events, media.Event{ID: id, Type: "bid", Time: entry.Start + sinceStart})
}

func TestEventThatALaterGenerationRepeatsIsExportedOnce(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{time.Second: 1, 6 * time.Minute: 2} {
		store := newMemoryStore(t)
		store.addEvent(5, "bid", 0)
		store.addEvent(12, "bid", 0)
		store.startGeneration(10, delay)
		_, manifest := exportVideo(t, store, Range{Rendition: media.TrackVideo0})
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
	_, manifest := exportVideo(t, store, Range{Rendition: media.TrackVideo0})
	for index, expected := range []float64{1.5, 2, 2.1} {
		require.InDelta(t, expected, manifest.Events[index].Offset, 0.001, manifest.Events[index].ID)
	}
}

func TestEventOffsetPrecedesTheOverlapOfTwoHosts(t *testing.T) {
	store := newMemoryStore(t)
	for _, record := range store.records[10:] {
		record.Entry.DiscontinuitySequence++
		record.Entry.CaptureTime = record.Entry.CaptureTime.Add(-time.Second)
	}
	store.addEvent(10, "before", -500*time.Millisecond)
	store.addEvent(11, "during", -100*time.Millisecond)
	_, manifest := exportVideo(t, store, Range{Rendition: media.TrackVideo0})
	for index, expected := range []float64{0.5, 2.1} {
		require.InDelta(t, expected, manifest.Events[index].Offset, 0.001, manifest.Events[index].ID)
	}
}
