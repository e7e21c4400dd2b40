package media

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sobel-market/livedge/internal/protocol/wire"
	"github.com/sobel-market/livedge/internal/testbed/property"
)

// maxTestDuration is the limit of the publish protocol for capture offsets.
const maxTestDuration = 40 * 365 * 24 * time.Hour

func draw[T any](t *rapid.T) T { return rapid.Make[T]().Draw(t, "value") }

func drawDuration(t *rapid.T) time.Duration {
	return fromMicroseconds(rapid.Int64Range(-maxTestDuration.Microseconds(), maxTestDuration.Microseconds()).Draw(t, "microseconds"))
}

func drawSession(t *rapid.T) uint64 { return rapid.Uint64Range(0, 1<<53).Draw(t, "session") }

func drawBytes(t *rapid.T) []byte { return rapid.SliceOfN(rapid.Byte(), 1, 300).Draw(t, "bytes") }

// drawList returns nil for an empty list, as the decoders do.
func drawList[T any](t *rapid.T, minCount, maxCount int, drawElement func() T) (list []T) {
	for range rapid.IntRange(minCount, maxCount).Draw(t, "count") {
		list = append(list, drawElement())
	}
	return list
}

func drawMediaTrack(t *rapid.T) Track {
	return rapid.SampledFrom([]Track{TrackAudio, VideoTrack(0), VideoTrack(1), VideoTrack(2), VideoTrack(3), VideoTrack(4)}).Draw(t, "track")
}

// drawTracks returns no video to five renditions, with or without audio.
func drawTracks(t *rapid.T) (tracks []Track) {
	if draw[bool](t) {
		tracks = append(tracks, TrackAudio)
	}
	for rendition := range rapid.IntRange(0, MaxRenditions).Draw(t, "rendition count") {
		tracks = append(tracks, VideoTrack(rendition))
	}
	return tracks
}

func drawConfig(t *rapid.T, track Track) TrackConfig {
	return TrackConfig{Track: track, Codec: draw[Codec](t), Data: drawBytes(t), Bitrate: rapid.IntRange(0, math.MaxInt32).Draw(t, "bitrate")}
}

func drawEntry(t *rapid.T) IndexEntry {
	entry := IndexEntry{
		Index: draw[uint64](t), Segment: draw[uint64](t), PartInSegment: rapid.IntRange(0, 100).Draw(t, "part"), DiscontinuitySequence: draw[uint64](t),
		Start: draw[time.Duration](t), Duration: draw[time.Duration](t), CaptureTime: GetSessionStart(drawSession(t)), CutDelay: drawDuration(t),
		Hold: draw[bool](t), EndOfShow: draw[bool](t), AccessVersion: draw[uint64](t), NextEventSequence: draw[uint64](t), IsShed: draw[bool](t), Tracks: []TrackEntry{},
		Session: drawSession(t), IsHandoverDue: draw[bool](t), ShowStartIndex: draw[uint64](t), BacklogDelay: time.Duration(rapid.IntRange(0, 3600).Draw(t, "backlog delay")) * time.Second,
		Events: drawList(t, 0, 20, func() Event {
			return Event{
				ID: draw[string](t), Type: draw[string](t), Time: draw[time.Duration](t), Data: drawBytes(t), Sequence: draw[uint64](t), Priority: draw[EventPriority](t),
			}
		}),
	}
	for _, track := range drawTracks(t) {
		trackEntry, config := draw[TrackEntry](t), drawConfig(t, track)
		trackEntry.Track, trackEntry.Codec, trackEntry.Timescale = track, config.Codec, max(trackEntry.Timescale, 1)
		trackEntry.FrameCount &= math.MaxInt32
		if entry.Tracks = append(entry.Tracks, trackEntry); entry.PartInSegment == 0 {
			entry.Configs = append(entry.Configs, config)
		}
	}
	return entry
}

func drawOriginState(t *rapid.T) *OriginState {
	state := &OriginState{Session: drawSession(t), ClusterID: draw[uint64](t), IsMapped: draw[bool](t), Discontinuity: draw[uint32](t), Offset: drawDuration(t), CaptureOffset: drawDuration(t)}
	for _, track := range drawTracks(t) {
		part := PartFrames{
			Track: track, First: draw[uint64](t), Discontinuity: draw[uint32](t), DecodeTimes: drawList(t, 0, 256, func() time.Duration { return drawDuration(t) }),
			Digest: draw[uint32](t), IsRepeat: draw[bool](t), Lag: time.Duration(draw[uint16](t)) * time.Millisecond, FirstUnacknowledged: draw[uint64](t),
		}
		if len(part.DecodeTimes) > 0 {
			part.CaptureOffset = drawDuration(t)
		} else if part.IsRepeat && draw[bool](t) {
			part.Repeat = drawBytes(t)
		}
		state.Parts = append(state.Parts, part)
	}
	state.Backlog = drawList(t, 0, 32, func() BacklogRange {
		return BacklogRange{
			Session: drawSession(t), Track: drawMediaTrack(t), First: draw[uint64](t), Count: rapid.IntRange(1, math.MaxInt32).Draw(t, "count"), Discontinuity: draw[uint32](t),
			FirstDecodeTime: drawDuration(t), LastDecodeTime: drawDuration(t), CaptureOffset: drawDuration(t), InitVersion: draw[uint32](t),
		}
	})
	return state
}

func TestEveryIndexRecordRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		state := drawOriginState(t)
		record := &IndexRecord{Entry: drawEntry(t), OriginState: state.Encode(), Audio: drawBytes(t)}
		decoded, err := DecodeIndexRecord(record.Encode())
		require.NoError(t, err)
		require.Equal(t, record, decoded)
		decodedState, err := decoded.DecodeOriginState()
		require.NoError(t, err)
		require.Equal(t, state, decodedState)
		require.Equal(t, state.Session, decoded.FindSession())
	})
}

func TestEntryExtensionRoundTripsWithoutAVersion2State(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		legacyState := slices.Concat(binary.AppendUvarint([]byte{legacyStateVersion}, drawSession(t)), []byte{1}, drawBytes(t))
		for _, state := range [][]byte{legacyState, {}} {
			record := &IndexRecord{Entry: drawEntry(t), OriginState: state, Audio: drawBytes(t)}
			decoded, err := DecodeIndexRecord(record.Encode())
			require.NoError(t, err)
			require.Equal(t, record, decoded)
		}
	})
}

func TestEarlierReleaseReadsARecordAsUnmapped(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		state := drawOriginState(t)
		record := &IndexRecord{Entry: drawEntry(t), OriginState: state.Encode(), Audio: drawBytes(t)}
		reader := wire.NewReader(record.Encode())
		require.Equal(t, record.Entry.Index, ReadIndexEntry(&reader).Index)
		field := wire.NewReader(reader.ReadBytes())
		require.Equal(t, record.Audio, reader.ReadRemaining())
		require.Equal(t, []any{uint8(1), state.Session, false, nil}, []any{field.ReadUint8(), field.ReadUvarint(), field.ReadBool(), field.Err()})
	})
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	state := &OriginState{Session: 7, IsMapped: true}
	record := &IndexRecord{OriginState: wire.AppendBytesField(wire.AppendUintField(state.Encode(), 100, 1), 101, []byte("later"))}
	decoded, err := record.DecodeOriginState()
	require.NoError(t, err)
	require.Equal(t, state, decoded)
	require.NoError(t, record.Entry.DecodeExtension(wire.AppendUintField(nil, 100, 1)))
}

func TestEveryBacklogRecordRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		record := &BacklogRecord{Runs: drawList(t, 1, 16, func() BacklogRun {
			number := rapid.Uint64Range(0, 1<<62).Draw(t, "first")
			return BacklogRun{Session: drawSession(t), Config: drawConfig(t, drawMediaTrack(t)), Frames: drawList(t, 1, 20, func() SourceFrame {
				number++
				return SourceFrame{
					Number: number, Discontinuity: draw[uint32](t), DecodeTime: drawDuration(t), CompositionOffset: drawDuration(t),
					CaptureTime: GetSessionStart(drawSession(t)), Keyframe: draw[bool](t), Data: drawBytes(t),
				}
			})}
		})}
		payload := record.Encode()
		decoded, err := DecodeBacklogRecord(payload)
		require.NoError(t, err)
		require.Equal(t, record, decoded)
		_, err = DecodeFrames(nil, payload)
		require.Error(t, err, "a reader of parts must fail on a backlog record")
		_, err = DecodeBacklogRecord(payload[:len(payload)-1])
		require.Error(t, err)
	})
}

func TestEveryPartAndKeyRoundTrips(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var payload []byte
		frames := drawList(t, 0, 256, func() Frame {
			frame := Frame{DecodeTime: draw[int64](t), Duration: draw[int64](t), CompositionOffset: draw[int64](t), Keyframe: draw[bool](t), Data: drawBytes(t)}
			payload = frame.AppendTo(payload)
			return frame
		})
		decoded, err := DecodeFrames(nil, payload)
		require.NoError(t, err)
		require.Equal(t, frames, decoded)
		require.False(t, IsBacklogRecord(payload))

		key := PartKey{Channel: draw[string](t), Track: draw[Track](t) % Track(TrackCount), Index: draw[uint64](t)}
		reader := wire.NewReader(key.AppendTo(nil))
		require.Equal(t, key, ReadPartKey(&reader))
		require.NoError(t, reader.Err())
	})
}

func TestDefaultCodecKeepsTheVersionOfEarlierReleases(t *testing.T) {
	config := TrackConfig{Data: []byte{0x11, 0x88}}
	require.Equal(t, uint32(1204352662), config.Version())
	config.Codec++
	require.NotEqual(t, uint32(1204352662), config.Version())
}

func FuzzDecodeOriginStateAndBacklogRecord(f *testing.F) {
	f.Add((&OriginState{Parts: []PartFrames{{Track: TrackAudio, DecodeTimes: []time.Duration{0, time.Second}}}, Backlog: []BacklogRange{{Count: 1}}}).Encode())
	f.Add((&BacklogRecord{Runs: []BacklogRun{{Frames: []SourceFrame{{Data: []byte{1}}}}}}).Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if state, err := (&IndexRecord{OriginState: payload}).DecodeOriginState(); err == nil {
			_, err = (&IndexRecord{OriginState: state.Encode()}).DecodeOriginState()
			require.NoError(t, err)
		}
		if record, err := DecodeBacklogRecord(payload); err == nil {
			_, err = DecodeBacklogRecord(record.Encode())
			require.NoError(t, err)
		}
	})
}

func TestBacklogIndexNamesNoEntryAndKeepsItsGeneration(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		entryIndex := FirstIndex(draw[uint32](t)) + rapid.Uint64Range(0, backlogIndexFlag-1).Draw(t, "entry")
		for partIndex, expected := range map[uint64]bool{entryIndex: false, ToBacklogIndex(entryIndex): true} {
			index, isBacklog := SplitPartIndex(partIndex)
			require.Equal(t, []any{entryIndex, expected, GenerationOf(entryIndex)}, []any{index, isBacklog, GenerationOf(partIndex)})
		}
	})
}
