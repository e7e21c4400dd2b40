package recording

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/ingest/timeline"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/replica"
	"github.com/sobel-market/livedge/internal/protocol/publish"
	"github.com/sobel-market/livedge/internal/testbed/synthetic"
)

// cutStore holds what the origins of several generations cut from one session.
type cutStore struct {
	// reorderedFrameRate, unless it is 0, gives cutGeneration that rate and the composition offsets of three B-frames.
	reorderedFrameRate int
	// captureOffset is the CaptureOffset of every frame that cutGeneration sends.
	captureOffset time.Duration

	t        *testing.T
	records  []*media.IndexRecord
	payloads map[media.PartKey][]byte
}

func (s *cutStore) Append(part media.Part) {
	if s.payloads[part.PartKey] = part.Payload; part.Track == media.TrackIndex {
		record, err := media.DecodeIndexRecord(part.Payload)
		require.NoError(s.t, err)
		s.records = append(s.records, record)
	}
}

func (*cutStore) FindSaved(media.Track, uint64) (media.SaveNotice, bool) {
	return media.SaveNotice{}, false
}

func (s *cutStore) ReadPart(_ context.Context, key media.PartKey) ([]byte, error) {
	if payload := s.payloads[key]; payload != nil {
		return payload, nil
	}
	return nil, replica.ErrAbsent
}

func (s *cutStore) ScanIndex(ctx context.Context, channel string, from, to time.Time) iter.Seq2[*media.IndexRecord, error] {
	return (&memoryStore{records: s.records}).ScanIndex(ctx, channel, from, to)
}

// cutGeneration sends the frames from start.FirstUnacknowledged up to end, none before resumedAt.
func (s *cutStore) cutGeneration(generation uint32, start publish.Start, resumedAt, end time.Duration) *timeline.Cutter {
	source, err := synthetic.NewSource(synthetic.Options{Channel: "ch0", FrameRate: float64(s.reorderedFrameRate), VideoBitrates: []int{50_000}, AudioBitrate: 32_000, StartTime: showStart})
	require.NoError(s.t, err)
	cutter, err := timeline.NewCutter(timeline.Options{
		Channel: "ch0", Log: s, NextIndex: media.FirstIndex(generation), ReconnectWindow: time.Minute, Acknowledge: func(publish.Acknowledgement) {},
	}, showStart.Add(resumedAt))
	require.NoError(s.t, err)
	start.Session = uint64(showStart.UnixMicro())
	cutter.Start(start, showStart.Add(resumedAt))
	for _, config := range source.Configs() {
		require.NoError(s.t, cutter.Configure(config))
	}
	var numbers [media.TrackCount]uint64
	for source.NextTime() < end {
		decodeTime, frame := source.NextTime(), source.Next()
		header := publish.Frame{Track: frame.Track, Keyframe: frame.Keyframe, Number: numbers[frame.Track], DecodeTime: decodeTime, CaptureOffset: s.captureOffset, Size: len(frame.Data)}
		if numbers[frame.Track]++; header.Number < start.FirstUnacknowledged[frame.Track] {
			continue
		}
		if frame.Track.IsVideo() {
			if s.reorderedFrameRate > 0 {
				header.CompositionOffset = []time.Duration{5, 2, 0, 1}[header.Number%4] * time.Second / time.Duration(s.reorderedFrameRate)
			}
			require.NoError(s.t, cutter.AddVideoData(frame.Track, header.Number, frame.Data))
		} else {
			header.Data = frame.Data
		}
		require.NoError(s.t, cutter.AddFrame(header, showStart.Add(max(resumedAt, decodeTime))))
	}
	return cutter
}

// countFrames returns the number of frames of track in the first partCount parts.
func (s *cutStore) countFrames(track media.Track, partCount int) (count uint64) {
	for _, record := range s.records[:partCount] {
		state, err := record.DecodeOriginState()
		require.NoError(s.t, err)
		count += uint64(len(state.FindPart(track).DecodeTimes))
	}
	return count
}

// The gateway moves the capture times back when its encoder sends faster than real time.
func TestResendWithEarlierCaptureTimesIsExportedOnce(t *testing.T) {
	for _, acknowledged := range []struct{ audio, video int }{{13, 13}, {11, 11}, {13, 9}, {9, 12}} {
		for _, hasHoldEntries := range []bool{false, true} {
			t.Run(fmt.Sprintf("acknowledged=%v,holds=%t", acknowledged, hasHoldEntries), func(t *testing.T) {
				store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
				first := store.cutGeneration(0, publish.Start{}, 0, 2610*time.Millisecond)
				var start publish.Start
				start.FirstUnacknowledged[media.TrackIndex] = 1
				start.FirstUnacknowledged[media.TrackAudio] = store.countFrames(media.TrackAudio, acknowledged.audio)
				start.FirstUnacknowledged[media.TrackVideo0] = store.countFrames(media.TrackVideo0, acknowledged.video)
				if hasHoldEntries {
					first.Tick(showStart.Add(5 * time.Second))
				}
				store.captureOffset = -1700 * time.Millisecond
				finishSession(store.cutGeneration(1, start, 6*time.Second, 8*time.Second), true, showStart.Add(8*time.Second))

				indexes, manifest := exportFrames(t, store, Range{Channel: "ch0", Rendition: media.TrackVideo0})
				for track, expectedCount := range []int{240, 375} {
					require.Len(t, indexes[track], expectedCount)
					require.IsIncreasing(t, indexes[track])
				}
				require.Empty(t, manifest.Gaps)
			})
		}
	}
}

func TestFramesThatTwoGenerationsHaveAreExportedOnce(t *testing.T) {
	// The first generation has 13 entries with media. The counts are of parts.
	for _, test := range []struct {
		acknowledgedAudio, acknowledgedVideo, savedVideo int
		hasHoldEntries                                   bool
	}{{13, 13, 13, false}, {12, 12, 13, false}, {11, 9, 12, false}, {13, 7, 7, false}, {12, 11, 11, true}, {0, 0, 2, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
			first := store.cutGeneration(0, publish.Start{}, 0, 2610*time.Millisecond)
			require.Len(t, store.records, 13)
			var start publish.Start
			start.FirstUnacknowledged[media.TrackIndex] = 1
			start.FirstUnacknowledged[media.TrackAudio] = store.countFrames(media.TrackAudio, test.acknowledgedAudio)
			start.FirstUnacknowledged[media.TrackVideo0] = store.countFrames(media.TrackVideo0, test.acknowledgedVideo)
			if test.hasHoldEntries {
				first.Tick(showStart.Add(5 * time.Second))
			}
			maps.DeleteFunc(store.payloads, func(key media.PartKey, _ []byte) bool { return key.Index >= uint64(test.savedVideo) })
			finishSession(store.cutGeneration(1, start, 6*time.Second, 8*time.Second), true, showStart.Add(8*time.Second))

			indexes, manifest := exportFrames(t, store, Range{Channel: "ch0", Rendition: media.TrackVideo0})
			for track, expectedCount := range []int{240, 375} {
				require.Len(t, indexes[track], expectedCount)
				for expected, actual := range indexes[track] {
					require.Equal(t, expected, actual, "track %d", track)
				}
			}
			require.Empty(t, manifest.Gaps)
		})
	}
}
