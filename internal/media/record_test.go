package media

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestRecord() *IndexRecord {
	return &IndexRecord{
		Entry: IndexEntry{
			Index: FirstIndex(3) + 7, Segment: FirstIndex(3) + 1, DiscontinuitySequence: 2, Start: 9 * time.Hour, Duration: 200 * time.Millisecond,
			CaptureTime: time.UnixMicro(1_800_000_000_123_456), CutDelay: 120 * time.Millisecond, EndOfShow: true,
			Tracks:  []TrackEntry{{Track: TrackAudio, Timescale: 44100, StartTicks: 1 << 33, DurationTicks: 9216, InitVersion: 5, Present: true}},
			Configs: []TrackConfig{{Track: TrackAudio, Data: []byte{0x12, 0x08}, Bitrate: 64000}},
			Events:  []Event{{ID: "b1", Type: "bid", Time: 9 * time.Hour, Data: []byte(`{}`)}},
		},
		OriginState: []byte{1},
		Audio:       Frame{DecodeTime: 1 << 33, Duration: 1024, CompositionOffset: -3, Keyframe: true, Data: []byte{9, 9}}.AppendTo(nil),
	}
}

func TestIndexRecordRoundTrip(t *testing.T) {
	record := newTestRecord()
	decoded, err := DecodeIndexRecord(record.Encode())
	require.NoError(t, err)
	require.Equal(t, record, decoded)
	frames, err := DecodeFrames(nil, decoded.Audio)
	require.NoError(t, err)
	require.Equal(t, []Frame{{DecodeTime: 1 << 33, Duration: 1024, CompositionOffset: -3, Keyframe: true, Data: []byte{9, 9}}}, frames)

	for size := range len(record.Encode()) - len(record.Audio) {
		_, err := DecodeIndexRecord(record.Encode()[:size])
		require.Error(t, err, "size %d", size)
	}
	_, err = DecodeIndexRecord(append([]byte{2}, record.Encode()[1:]...))
	require.ErrorContains(t, err, "format version 2")
}

func FuzzDecodeIndexRecord(f *testing.F) {
	f.Add(newTestRecord().Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if record, err := DecodeIndexRecord(payload); err == nil {
			again, err := DecodeIndexRecord(record.Encode())
			require.NoError(t, err)
			require.Equal(t, record.Entry.Tracks, again.Entry.Tracks)
		}
	})
}

func TestTickConversionIsExactAfterYears(t *testing.T) {
	for _, timescale := range []uint32{44100, 48000, VideoTimescale} {
		ticks := int64(timescale)*86400*3650 + 12345
		require.Equal(t, ticks, DurationToTicks(TicksToDuration(ticks, timescale), timescale))
	}
}
