package push

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Chunk is consecutive frames of one track. It may precede the entry that lists
// them, and no Part of the response repeats them. It needs Request.AllowsChunks.
type Chunk struct {
	Track media.Track
	// Keyframe is true if the first frame is a keyframe.
	Keyframe bool
	// Index is the lowest index of a part that can have the first frame. It also identifies the generation.
	Index                 uint64
	DiscontinuitySequence uint64
	// Session, FirstFrame and FrameCount identify the host's frames in Data.
	// Filler has no number, so Data may have more samples than FrameCount.
	Session, FirstFrame, FrameCount uint64
	// Start is the first decode time on the timeline. The share of Duration
	// that belongs to the last video frame may be a prediction.
	Start, Duration time.Duration
	// CaptureTime is the cluster time at which the host captured Start.
	CaptureTime time.Time
	// Data is one moof and one mdat box.
	Data []byte
}

// End returns the position on the timeline after the last frame.
func (c Chunk) End() time.Duration { return c.Start + c.Duration }

// NextPosition returns the position of a viewer whose latest chunk of the track is c.
func (c Chunk) NextPosition() FramePosition {
	return FramePosition{
		Session: c.Session, NextFrame: c.FirstFrame + c.FrameCount, End: c.End().Truncate(time.Microsecond),
		CaptureEndMicroseconds: c.CaptureTime.Add(c.Duration).UnixMicro(),
	}
}

// AppendTo implements Message.
func (c Chunk) AppendTo(buffer []byte) []byte {
	return append(c.AppendHeader(buffer, len(c.Data)), c.Data...)
}

// MaxChunkHeaderSize is the most that AppendHeader appends: three bytes and nine varints.
const MaxChunkHeaderSize = 3 + 9*binary.MaxVarintLen64

// AppendHeader appends the message without its data, of which dataSize bytes must follow. It ignores c.Data.
func (c Chunk) AppendHeader(buffer []byte, dataSize int) []byte {
	fields := wire.AppendBool(append(make([]byte, 0, MaxChunkHeaderSize), byte(c.Track)), c.Keyframe)
	for _, value := range [...]uint64{c.Index, c.DiscontinuitySequence, c.Session, c.FirstFrame, c.FrameCount} {
		fields = binary.AppendUvarint(fields, value)
	}
	for _, value := range [...]int64{int64(c.Start), int64(c.Duration), c.CaptureTime.UnixMicro()} {
		fields = binary.AppendVarint(fields, value)
	}
	buffer = binary.AppendUvarint(append(buffer, byte(TypeChunk)), uint64(len(fields)+dataSize))
	return append(buffer, fields...)
}

// DecodeChunk decodes the body of a message of TypeChunk. The result aliases body.
func DecodeChunk(body []byte) (Chunk, error) {
	reader := wire.NewReader(body)
	chunk := readChunk(&reader)
	if err := reader.Err(); err != nil {
		return Chunk{}, fmt.Errorf("decode a %d-byte chunk message: %w", len(body), err)
	}
	return chunk, nil
}

func readChunk(reader *wire.Reader) Chunk {
	return Chunk{
		Track: media.ReadTrack(reader), Keyframe: reader.ReadUint8()&1 != 0,
		Index: reader.ReadUvarint(), DiscontinuitySequence: reader.ReadUvarint(),
		Session: reader.ReadUvarint(), FirstFrame: reader.ReadUvarint(), FrameCount: reader.ReadUvarint(),
		Start: time.Duration(reader.ReadVarint()), Duration: time.Duration(reader.ReadVarint()),
		CaptureTime: time.UnixMicro(reader.ReadVarint()), Data: reader.ReadRemaining(),
	}
}

// FramePosition is the end of the latest Chunk that a viewer has of one track.
// The zero value means that it has none.
type FramePosition struct {
	Session, NextFrame uint64
	// End is on the timeline. It is not negative, and has a resolution of 1 µs.
	End time.Duration
	// CaptureEndMicroseconds is the cluster time at which the host captured End, or 0 if it is unknown. Unlike
	// the other fields, it holds in every rendition and under every origin. A request states it only for video.
	CaptureEndMicroseconds int64
}

// String returns the value of audio_after or video_after.
func (p FramePosition) String() string {
	return fmt.Sprintf("%d.%d.%d", p.Session, p.NextFrame, p.End.Microseconds())
}

func parseFramePosition(name, text string) (FramePosition, error) {
	var values [3]uint64
	fields := strings.SplitN(text, ".", len(values))
	isValid := len(fields) == len(values)
	for index, field := range fields {
		var err error
		values[index], err = strconv.ParseUint(field, 10, 53)
		isValid = isValid && err == nil
	}
	if !isValid {
		return FramePosition{}, fmt.Errorf("%s %.80q must be SESSION.FRAME.MICROSECONDS, three integers from 0 to 2^53-1", name, text)
	}
	return FramePosition{Session: values[0], NextFrame: values[1], End: time.Duration(values[2]) * time.Microsecond}, nil
}
