package media

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Every version of the origin state starts with its version and the session.
const (
	legacyStateVersion = 1
	originStateVersion = 2
)

const (
	fieldIsMapped      = 1
	fieldDiscontinuity = 2
	fieldOffset        = 3
	fieldCaptureOffset = 4
	fieldPart          = 5
	fieldBacklog       = 6
	fieldClusterID     = 7

	fieldPartTrack               = 1
	fieldPartFirst               = 2
	fieldPartDecodeTimes         = 3
	fieldPartCaptureOffset       = 4
	fieldPartDigest              = 5
	fieldPartIsRepeat            = 6
	fieldPartRepeat              = 7
	fieldPartLag                 = 8
	fieldPartDiscontinuity       = 9
	fieldPartFirstUnacknowledged = 10

	fieldRangeSession       = 1
	fieldRangeTrack         = 2
	fieldRangeFirst         = 3
	fieldRangeCount         = 4
	fieldRangeDiscontinuity = 5
	fieldRangeDecodeTime    = 6
	fieldRangeSpan          = 7
	fieldRangeCaptureOffset = 8
	fieldRangeInitVersion   = 9
)

// TimestampTolerance covers RTMP's rounding to milliseconds.
const TimestampTolerance = 2 * time.Millisecond

// ErrLegacyOriginState reports a record of release 65ef63e or earlier, whose origin state has version 1.
var ErrLegacyOriginState = errors.New("the origin state has version 1")

// OriginState names the publisher's frames in the parts and backlog records of one entry.
type OriginState struct {
	// Session was current when the entry was written, or is 0.
	Session uint64
	// IsMapped is false for a hold entry at which the session has no offset.
	// Discontinuity, Offset and CaptureOffset are then zero.
	IsMapped bool
	// Discontinuity is the highest number that has started an entry.
	Discontinuity uint32
	// Offset plus a decode time is a position on the timeline. It changes only with a new
	// DiscontinuitySequence: for a new session, show or generation, and where the timeline leaves out time.
	Offset time.Duration
	// CaptureOffset is that of the newest frame at the cut. See GetSessionStart.
	CaptureOffset time.Duration
	// Parts has one element for each of the entry's Tracks, in that order.
	Parts []PartFrames
	// Backlog describes each run of the entry's backlog records, in their order. A slot without a run never exists.
	Backlog []BacklogRange
	// ClusterID is that of the origin. It is 0 in a cluster that was never restored, and from an earlier release.
	ClusterID uint64
}

// PartFrames names the frames in one track's part of an entry. Each frame is named at most once in a generation.
type PartFrames struct {
	Track Track
	// First is the number of the first frame. Without frames, it is the first that could still be on time.
	First uint64
	// Discontinuity is that of every frame in the part. Without frames, it is that of the track's latest frame, or higher.
	Discontinuity uint32
	// DecodeTimes has the publisher's decode time of each frame. If it is empty and IsRepeat is
	// false, the part never exists. A part can have frames although its track is not Present.
	DecodeTimes []time.Duration
	// CaptureOffset is that of the first frame.
	CaptureOffset time.Duration
	// Digest covers the content of the frames of a video part. It is 0 if the host sent no checksums.
	Digest uint32
	// IsRepeat marks a video part that shows the frame before First again, and has no frame of the
	// publisher. Repeat is its access unit, or nil if that frame had not arrived at the cut.
	IsRepeat bool
	Repeat   []byte
	// Lag is how long the track constantly arrives after the others, in whole milliseconds.
	Lag time.Duration
	// FirstUnacknowledged is set only in the first entry of a generation: the host's lowest unacknowledged frame when it arrived there.
	FirstUnacknowledged uint64
}

// End returns the number after the part's last frame.
func (p *PartFrames) End() uint64 { return p.First + uint64(len(p.DecodeTimes)) }

// BacklogRange describes a BacklogRun in the entry's slot of GetBacklogTrack(Track).
type BacklogRange struct {
	Session       uint64
	Track         Track
	First         uint64
	Count         int
	Discontinuity uint32
	// FirstDecodeTime and CaptureOffset are those of the first frame, and LastDecodeTime that of the last.
	FirstDecodeTime, LastDecodeTime time.Duration
	CaptureOffset                   time.Duration
	// InitVersion is TrackConfig.Version.
	InitVersion uint32
}

// FindPart returns the element of Parts for track, or nil.
func (s *OriginState) FindPart(track Track) *PartFrames {
	for position := range s.Parts {
		if s.Parts[position].Track == track {
			return &s.Parts[position]
		}
	}
	return nil
}

// Encode returns the value of IndexRecord.OriginState. Times keep microseconds.
func (s *OriginState) Encode() []byte {
	buffer := binary.AppendUvarint(append(make([]byte, 0, 192), originStateVersion), s.Session)
	buffer = wire.AppendBoolField(buffer, fieldIsMapped, s.IsMapped)
	buffer = wire.AppendUintField(buffer, fieldDiscontinuity, uint64(s.Discontinuity))
	buffer = wire.AppendIntField(buffer, fieldOffset, s.Offset.Microseconds())
	buffer = wire.AppendIntField(buffer, fieldCaptureOffset, s.CaptureOffset.Microseconds())
	buffer = wire.AppendUintField(buffer, fieldClusterID, s.ClusterID)
	var scratch [96]byte
	for position := range s.Parts {
		buffer = wire.AppendBytesField(buffer, fieldPart, s.Parts[position].appendFields(scratch[:0], s.CaptureOffset))
	}
	for position := range s.Backlog {
		buffer = wire.AppendBytesField(buffer, fieldBacklog, s.Backlog[position].appendFields(scratch[:0], s.Session))
	}
	return buffer
}

func (r *BacklogRange) appendFields(buffer []byte, baseSession uint64) []byte {
	buffer = wire.AppendUintField(wire.AppendUintField(buffer, fieldRangeSession, r.Session^baseSession), fieldRangeTrack, uint64(r.Track))
	buffer = wire.AppendUintField(wire.AppendUintField(buffer, fieldRangeFirst, r.First), fieldRangeCount, uint64(r.Count))
	buffer = wire.AppendUintField(buffer, fieldRangeDiscontinuity, uint64(r.Discontinuity))
	buffer = wire.AppendIntField(buffer, fieldRangeDecodeTime, r.FirstDecodeTime.Microseconds())
	buffer = wire.AppendIntField(buffer, fieldRangeSpan, r.LastDecodeTime.Microseconds()-r.FirstDecodeTime.Microseconds())
	buffer = wire.AppendIntField(buffer, fieldRangeCaptureOffset, r.CaptureOffset.Microseconds())
	return wire.AppendUintField(buffer, fieldRangeInitVersion, uint64(r.InitVersion))
}

// appendFields writes decode times as second differences, which take one byte at a constant frame rate.
func (p *PartFrames) appendFields(buffer []byte, baseCaptureOffset time.Duration) []byte {
	buffer = wire.AppendUintField(wire.AppendUintField(buffer, fieldPartTrack, uint64(p.Track)), fieldPartFirst, p.First)
	if len(p.DecodeTimes) > 0 {
		differences, interval := binary.AppendVarint(make([]byte, 0, 48), p.DecodeTimes[0].Microseconds()), int64(0)
		for index, decodeTime := range p.DecodeTimes[1:] {
			next := decodeTime.Microseconds() - p.DecodeTimes[index].Microseconds()
			differences, interval = binary.AppendVarint(differences, next-interval), next
		}
		buffer = wire.AppendBytesField(buffer, fieldPartDecodeTimes, differences)
		buffer = wire.AppendIntField(buffer, fieldPartCaptureOffset, p.CaptureOffset.Microseconds()-baseCaptureOffset.Microseconds())
	}
	buffer = wire.AppendBoolField(wire.AppendUintField(buffer, fieldPartDigest, uint64(p.Digest)), fieldPartIsRepeat, p.IsRepeat)
	if p.Repeat != nil {
		buffer = wire.AppendBytesField(buffer, fieldPartRepeat, p.Repeat)
	}
	buffer = wire.AppendUintField(buffer, fieldPartDiscontinuity, uint64(p.Discontinuity))
	buffer = wire.AppendUintField(buffer, fieldPartFirstUnacknowledged, p.FirstUnacknowledged)
	return wire.AppendUintField(buffer, fieldPartLag, uint64(p.Lag.Milliseconds()))
}

// FindSession returns the session that was current when r was written, or 0. It reads every version of the origin state.
func (r *IndexRecord) FindSession() uint64 {
	reader := wire.NewReader(r.OriginState)
	reader.ReadUint8()
	return reader.ReadUvarint()
}

// FindClusterID returns that field of the origin state, or 0 if it cannot be read.
func (r *IndexRecord) FindClusterID() uint64 {
	if state, err := r.DecodeOriginState(); err == nil {
		return state.ClusterID
	}
	return 0
}

// DecodeOriginState is the inverse of OriginState.Encode. The result aliases r.OriginState.
// For a record of an earlier release, the error is ErrLegacyOriginState.
func (r *IndexRecord) DecodeOriginState() (*OriginState, error) {
	reader := wire.NewReader(r.OriginState)
	if version := reader.ReadUint8(); version == legacyStateVersion {
		return nil, ErrLegacyOriginState
	} else if version != originStateVersion {
		reader.Fail(fmt.Errorf("version %d is not supported, expected %d", version, originStateVersion))
	}
	state := &OriginState{Session: reader.ReadUvarint()}
	for field := range reader.ReadFields(reader.ReadRemaining()) {
		switch field.Number {
		case fieldIsMapped:
			state.IsMapped = field.Uint != 0
		case fieldDiscontinuity:
			state.Discontinuity = uint32(field.Uint)
		case fieldOffset:
			state.Offset = fromMicroseconds(field.Int())
		case fieldCaptureOffset:
			state.CaptureOffset = fromMicroseconds(field.Int())
		case fieldClusterID:
			state.ClusterID = field.Uint
		case fieldPart:
			state.Parts = append(state.Parts, readPartFrames(&reader, field.Bytes, state.CaptureOffset))
		case fieldBacklog:
			state.Backlog = append(state.Backlog, readBacklogRange(&reader, field.Bytes, state.Session))
		}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode the origin state of entry %d: %w", r.Entry.Index, err)
	}
	return state, nil
}

func readPartFrames(reader *wire.Reader, message []byte, baseCaptureOffset time.Duration) (part PartFrames) {
	for field := range reader.ReadFields(message) {
		switch field.Number {
		case fieldPartTrack:
			part.Track = checkTrack(reader, field.Uint)
		case fieldPartFirst:
			part.First = field.Uint
		case fieldPartDecodeTimes:
			part.DecodeTimes = readDecodeTimes(reader, field.Bytes)
		case fieldPartCaptureOffset:
			part.CaptureOffset = fromMicroseconds(field.Int())
		case fieldPartDigest:
			part.Digest = uint32(field.Uint)
		case fieldPartIsRepeat:
			part.IsRepeat = field.Uint != 0
		case fieldPartRepeat:
			part.Repeat = field.Bytes
		case fieldPartDiscontinuity:
			part.Discontinuity = uint32(field.Uint)
		case fieldPartFirstUnacknowledged:
			part.FirstUnacknowledged = field.Uint
		case fieldPartLag:
			part.Lag = time.Duration(field.Uint) * time.Millisecond
		}
	}
	if len(part.DecodeTimes) > 0 {
		part.CaptureOffset += baseCaptureOffset
	}
	return part
}

func readDecodeTimes(parent *wire.Reader, differences []byte) []time.Duration {
	reader := wire.NewReader(differences)
	decodeTime, interval := reader.ReadVarint(), int64(0)
	decodeTimes := append(make([]time.Duration, 0, 1+reader.Len()), fromMicroseconds(decodeTime))
	for reader.Len() > 0 {
		interval += reader.ReadVarint()
		decodeTime += interval
		decodeTimes = append(decodeTimes, fromMicroseconds(decodeTime))
	}
	if err := reader.Err(); err != nil {
		parent.Fail(err)
	}
	return decodeTimes
}

func readBacklogRange(reader *wire.Reader, message []byte, baseSession uint64) (frames BacklogRange) {
	for field := range reader.ReadFields(message) {
		switch field.Number {
		case fieldRangeSession:
			frames.Session = field.Uint
		case fieldRangeTrack:
			frames.Track = checkTrack(reader, field.Uint)
		case fieldRangeFirst:
			frames.First = field.Uint
		case fieldRangeCount:
			frames.Count = int(field.Uint)
		case fieldRangeDiscontinuity:
			frames.Discontinuity = uint32(field.Uint)
		case fieldRangeDecodeTime:
			frames.FirstDecodeTime = fromMicroseconds(field.Int())
		case fieldRangeSpan:
			frames.LastDecodeTime = fromMicroseconds(field.Int())
		case fieldRangeCaptureOffset:
			frames.CaptureOffset = fromMicroseconds(field.Int())
		case fieldRangeInitVersion:
			frames.InitVersion = uint32(field.Uint)
		}
	}
	frames.Session ^= baseSession
	frames.LastDecodeTime += frames.FirstDecodeTime
	return frames
}

// FindAudioFrameIndex returns the index of the frame nearest to position, on the
// grid of audio frames that has index 0 at startTicks. It is negative for an earlier frame.
func FindAudioFrameIndex(position time.Duration, startTicks int64, sampleRate uint32) int64 {
	ticks := DurationToTicks(position, sampleRate) - startTicks + AudioFrameSamples/2
	if ticks < 0 {
		ticks -= AudioFrameSamples - 1
	}
	return ticks / AudioFrameSamples
}

// RestoreFrames returns the publisher's frames in payload, which is the part that trackEntry describes.
// It leaves out the silence and the repeats that the origin added. Composition offsets are exact
// to one tick, and capture times follow from that of the first frame. The result aliases payload.
func (s *OriginState) RestoreFrames(trackEntry TrackEntry, payload []byte) ([]SourceFrame, error) {
	part := s.FindPart(trackEntry.Track)
	stored, err := DecodeFrames(nil, payload)
	if part == nil || err != nil {
		return nil, err
	}
	frames := make([]SourceFrame, len(part.DecodeTimes))
	for index, decodeTime := range part.DecodeTimes {
		storedIndex := int64(index)
		if !part.Track.IsVideo() {
			storedIndex = FindAudioFrameIndex(decodeTime+s.Offset, trackEntry.StartTicks, trackEntry.Timescale)
		}
		if storedIndex < 0 || storedIndex >= int64(len(stored)) {
			return nil, fmt.Errorf("a part of track %s with %d frames lacks frame %d", part.Track, len(stored), part.First+uint64(index))
		}
		frame := stored[storedIndex]
		frames[index] = SourceFrame{
			Number: part.First + uint64(index), Discontinuity: part.Discontinuity, DecodeTime: decodeTime,
			CaptureTime: GetSessionStart(s.Session).Add(decodeTime + part.CaptureOffset), Keyframe: frame.Keyframe, Data: frame.Data,
		}
		if part.Track.IsVideo() {
			ticks := frame.CompositionOffset - computeCompositionShift(DurationToTicks(decodeTime+s.Offset, VideoTimescale), frame.DecodeTime)
			frames[index].CompositionOffset = TicksToDuration(ticks, VideoTimescale).Round(time.Microsecond)
		}
	}
	return frames, nil
}
