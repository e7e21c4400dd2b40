package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// A frame that reaches the origin after the entry for its time is written goes into a backlog record
// of the next entry, which names it in OriginState.Backlog. Only the origin that wrote the entry
// appends its records, so each slot has one possible content. If that origin fails first, the slot
// may stay empty, and the host resends the frames. After the end of a show, backlog records get
// entries of their own, which have both Hold and EndOfShow and belong to no show.
const (
	// TrackAudioBacklog holds backlog records with audio. Under an entry with
	// a version 1 origin state, the slot may instead hold that entry's late audio.
	TrackAudioBacklog = TrackAudio
	// TrackVideoBacklog holds backlog records with video of any renditions. The slate itself is never saved.
	TrackVideoBacklog = TrackSlate

	// FullBacklogRecordBytes is the size of most backlog records with video. One of a high bitrate is larger.
	FullBacklogRecordBytes = 1 << 20

	// BacklogReach bounds the time from the capture of a frame in a backlog record until its entry is written, apart from IndexEntry.BacklogDelay.
	BacklogReach = 6 * time.Minute
	// MaxBacklogDelay bounds that delay.
	MaxBacklogDelay = time.Hour

	// backlogIndexFlag is above the entries of any generation, which would take 13 years to reach it.
	backlogIndexFlag = 1 << (generationShift - 1)

	backlogFormatVersion = 1
	// backlogMarker is a varint that overflows, so DecodeFrames fails on a backlog record.
	backlogMarker = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f"
)

// GetBacklogTrack returns the track whose slots hold the late frames of track.
func GetBacklogTrack(track Track) Track {
	if track.IsVideo() {
		return TrackVideoBacklog
	}
	return TrackAudioBacklog
}

// ToBacklogIndex returns the part index under which acknowledgements and the
// API name the late frames of the entry at index. It is in the entry's generation.
func ToBacklogIndex(index uint64) uint64 { return index | backlogIndexFlag }

// SplitPartIndex returns the entry of a part index, and whether that is a result of ToBacklogIndex.
func SplitPartIndex(partIndex uint64) (index uint64, isBacklog bool) {
	return partIndex &^ backlogIndexFlag, partIndex&backlogIndexFlag != 0
}

// BacklogRecord is late frames. It needs no entry to be understood.
// A frame may also be in other records, or in a part.
type BacklogRecord struct {
	Runs []BacklogRun
}

// BacklogRun is frames of one track with consecutive numbers, one configuration and one discontinuity number.
type BacklogRun struct {
	Session uint64
	Config  TrackConfig
	// Frames is not empty. Video keyframes have their parameter sets in-band.
	Frames []SourceFrame
}

// Describe returns what the entry of the record states about r.
func (r *BacklogRun) Describe() BacklogRange {
	first := &r.Frames[0]
	return BacklogRange{
		Session: r.Session, Track: r.Config.Track, First: first.Number, Count: len(r.Frames), Discontinuity: first.Discontinuity,
		FirstDecodeTime: first.DecodeTime, LastDecodeTime: r.Frames[len(r.Frames)-1].DecodeTime,
		CaptureOffset: first.CaptureTime.Sub(GetSessionStart(r.Session)) - first.DecodeTime, InitVersion: r.Config.Version(),
	}
}

// MinPause is the shortest time without a picture that can get filler in a replay. It ends a BacklogRun.
const MinPause = time.Second

// IsBacklogRecord reports whether payload is an encoded BacklogRecord, and not a sequence of frames.
func IsBacklogRecord(payload []byte) bool { return bytes.HasPrefix(payload, []byte(backlogMarker)) }

// Encode returns the payload of r.
func (r *BacklogRecord) Encode() []byte {
	size := 32
	for _, run := range r.Runs {
		size += 32 + len(run.Config.Data)
		for _, frame := range run.Frames {
			size += 32 + len(frame.Data)
		}
	}
	payload := append(append(make([]byte, 0, size), backlogMarker...), backlogFormatVersion)
	for _, run := range r.Runs {
		payload = append(run.Config.AppendTo(binary.AppendUvarint(payload, run.Session)), byte(run.Config.Codec))
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, run.Frames[0].Number), uint64(len(run.Frames)))
		for _, frame := range run.Frames {
			payload = binary.AppendUvarint(wire.AppendBool(payload, frame.Keyframe), uint64(frame.Discontinuity))
			payload = binary.AppendVarint(payload, frame.DecodeTime.Microseconds())
			payload = binary.AppendVarint(payload, frame.CompositionOffset.Microseconds())
			payload = binary.AppendVarint(payload, frame.CaptureTime.UnixMicro()-int64(run.Session))
			payload = wire.AppendBytes(payload, frame.Data)
		}
	}
	return payload
}

// DecodeBacklogRecord is the inverse of BacklogRecord.Encode. The result aliases payload.
func DecodeBacklogRecord(payload []byte) (*BacklogRecord, error) {
	if !IsBacklogRecord(payload) {
		return nil, fmt.Errorf("a %d-byte payload lacks the marker of a backlog record", len(payload))
	}
	reader := wire.NewReader(payload[len(backlogMarker):])
	if version := reader.ReadUint8(); version != backlogFormatVersion {
		reader.Fail(fmt.Errorf("format version %d is not supported, expected %d", version, backlogFormatVersion))
	}
	record := &BacklogRecord{}
	for reader.Len() > 0 {
		record.Runs = append(record.Runs, readBacklogRun(&reader))
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode a %d-byte backlog record: %w", len(payload), err)
	}
	return record, nil
}

func readBacklogRun(reader *wire.Reader) BacklogRun {
	run := BacklogRun{Session: reader.ReadUvarint(), Config: ReadTrackConfig(reader)}
	run.Config.Codec = Codec(reader.ReadUint8())
	first, count := reader.ReadUvarint(), reader.ReadCount(math.MaxInt32)
	if count == 0 {
		reader.Fail(errors.New("a run must have a frame"))
	}
	for index := 0; index < count && reader.Err() == nil; index++ {
		run.Frames = append(run.Frames, SourceFrame{
			Number: first + uint64(index), Keyframe: reader.ReadBool(), Discontinuity: uint32(reader.ReadUvarint()),
			DecodeTime: fromMicroseconds(reader.ReadVarint()), CompositionOffset: fromMicroseconds(reader.ReadVarint()),
			CaptureTime: time.UnixMicro(int64(run.Session) + reader.ReadVarint()), Data: reader.ReadBytes(),
		})
	}
	return run
}

func fromMicroseconds(count int64) time.Duration { return time.Duration(count) * time.Microsecond }
