package media

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// SourceChunk is a chunk as replicas exchange and store it: with all that a backlog record needs of its frames.
type SourceChunk struct {
	Chunk
	Config TrackConfig
	// Discontinuity is as in SourceFrame.
	Discontinuity uint32
	// Times has one element for each frame.
	Times []SourceTimes
	// headroom is the memory before the Payload of SetFrames. Its first byte is 1 once an encoding uses it.
	headroom []byte
}

// SourceTimes are the times that the publisher gave a frame, in whole microseconds. See GetSessionStart.
type SourceTimes struct{ DecodeTime, CompositionOffset, CaptureOffset time.Duration }

// SetFrames sets Payload, FrameCount and DurationTicks. It leaves room for the other fields, so that the first Encode copies no frame.
func (c *SourceChunk) SetFrames(frames []Frame) {
	size := 96 + len(c.Channel) + len(c.Config.Data) + 16*len(frames)
	buffer := appendFrames(make([]byte, size, size+estimatePayloadSize(frames)), frames)
	c.headroom, c.Payload, c.FrameCount, c.DurationTicks = buffer[:size], buffer[size:], len(frames), 0
	for _, frame := range frames {
		c.DurationTicks += frame.Duration
	}
}

// Encode returns the encoding of c, which ends with its payload. Calls for c and its copies must not be concurrent.
func (c *SourceChunk) Encode() []byte {
	header := c.AppendHeader(make([]byte, 0, 256))
	header = binary.AppendUvarint(append(c.Config.AppendTo(header), byte(c.Config.Codec)), uint64(c.Discontinuity))
	for _, times := range c.Times {
		for _, value := range [...]time.Duration{times.DecodeTime, times.CompositionOffset, times.CaptureOffset} {
			header = binary.AppendVarint(header, value.Microseconds())
		}
	}
	size := len(c.headroom)
	if size <= len(header) || c.headroom[0] != 0 || len(c.Payload) == 0 || &c.headroom[:size+1][size] != &c.Payload[0] {
		return slices.Concat(header, c.Payload)
	}
	c.headroom[0] = 1
	copy(c.headroom[size-len(header):], header)
	return c.headroom[size-len(header) : size+len(c.Payload)]
}

// DecodeSourceChunk is the inverse of SourceChunk.Encode. The result aliases encoded.
func DecodeSourceChunk(encoded []byte) (*SourceChunk, error) {
	chunk := &SourceChunk{Chunk: Chunk{Channel: string(GetChunkChannel(encoded))}}
	if err := chunk.DecodeAfterChannel(encoded); err != nil {
		return nil, err
	}
	return chunk, nil
}

// GetChunkChannel returns the channel of an encoded SourceChunk, or nil if that is truncated. The result aliases encoded.
func GetChunkChannel(encoded []byte) []byte {
	reader := wire.NewReader(encoded)
	return reader.ReadBytes()
}

// DecodeAfterChannel is DecodeSourceChunk into c, except for Channel. It reuses the capacity of c.Times.
func (c *SourceChunk) DecodeAfterChannel(encoded []byte) error {
	reader := wire.NewReader(encoded)
	reader.ReadBytes()
	if c.ReadHeaderAfterChannel(&reader); c.FrameCount > MaxChunkFrames {
		reader.Fail(fmt.Errorf("frame count %d must be at most %d", c.FrameCount, MaxChunkFrames))
	}
	c.Config = ReadTrackConfig(&reader)
	c.Config.Codec, c.Discontinuity = Codec(reader.ReadUint8()), uint32(reader.ReadUvarint())
	for c.Times = c.Times[:0]; len(c.Times) < c.FrameCount && reader.Err() == nil; {
		c.Times = append(c.Times, SourceTimes{fromMicroseconds(reader.ReadVarint()), fromMicroseconds(reader.ReadVarint()), fromMicroseconds(reader.ReadVarint())})
	}
	if c.Payload = reader.ReadRemaining(); reader.Err() != nil {
		return fmt.Errorf("decode a %d-byte chunk: %w", len(encoded), reader.Err())
	}
	return nil
}

// RestoreRun returns the publisher's frames in c. The result aliases c.Payload.
func (c *SourceChunk) RestoreRun() (BacklogRun, error) {
	stored, err := DecodeFrames(nil, c.Payload)
	if err != nil {
		return BacklogRun{}, err
	} else if len(stored) != len(c.Times) {
		return BacklogRun{}, fmt.Errorf("a chunk of track %s has %d frames, expected %d", c.Track, len(stored), len(c.Times))
	}
	run := BacklogRun{Session: c.Session, Config: c.Config, Frames: make([]SourceFrame, len(stored))}
	for index, times := range c.Times {
		run.Frames[index] = SourceFrame{
			Number: c.FirstFrame + uint64(index), Discontinuity: c.Discontinuity, DecodeTime: times.DecodeTime, CompositionOffset: times.CompositionOffset,
			CaptureTime: GetSessionStart(c.Session).Add(times.DecodeTime + times.CaptureOffset), Keyframe: stored[index].Keyframe, Data: stored[index].Data,
		}
	}
	return run, nil
}
