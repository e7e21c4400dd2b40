package history

import (
	"encoding/binary"
	"math"

	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// codec appends fields to buffer, or reads them if reader is set, so that one
// list of an event's fields defines both directions.
type codec struct {
	buffer []byte
	reader *wire.Reader
}

type integer interface {
	~uint8 | ~uint16 | ~uint64 | ~int | ~int64
}

func codeIntegers[T integer](c *codec, values ...*T) {
	if c.reader != nil {
		for _, value := range values {
			*value = T(c.reader.ReadVarint())
		}
		return
	}
	buffer := c.buffer
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, int64(*value))
	}
	c.buffer = buffer
}

func (c *codec) codeString(value *string) {
	if c.reader != nil {
		*value = c.reader.ReadString()
	} else {
		c.buffer = wire.AppendBytes(c.buffer, *value)
	}
}

// codeLength codes the length of a list, and allocates the list when it reads.
func codeLength[T any](c *codec, list *[]T) {
	if c.reader == nil {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(len(*list)))
	} else if count := c.reader.ReadCount(math.MaxInt32); count > 0 {
		*list = make([]T, count)
	}
}

func (c *codec) codeEvent(e *Event) {
	codeIntegers(c, &e.Kind)
	codeIntegers(c, &e.Flags)
	codeIntegers(c, &e.Track)
	codeIntegers(c, &e.Viewer, &e.Index, &e.LastIndex, &e.Hash)
	codeIntegers(c, &e.Channel, &e.Node, &e.Status, &e.Size)
	codeIntegers(c, &e.Time, &e.End, &e.Requested, &e.Capture, &e.LastCapture, &e.MediaStart, &e.MediaEnd)
	c.codeString(&e.Text)
	switch e.Kind {
	case KindPart, KindChunk, KindProbe:
		c.codeFrames(&e.Frames)
		c.codeSamples(&e.Samples)
	case KindReadBack:
		c.codeFrames(&e.Frames)
		c.codeSamples(&e.Samples)
		c.codeFrames(&e.Sent)
	case KindJoin:
		if c.reader != nil {
			e.Session = &Session{}
		}
		c.codeSession(e.Session)
	case KindHost:
		if c.reader != nil {
			e.Counts = &HostCounts{}
		}
		codeIntegers(c, &e.Counts.Sent, &e.Counts.Saved, &e.Counts.Late)
	}
}

func (c *codec) codeFrames(frames *Frames) {
	codeIntegers(c, &frames.First, &frames.Last, &frames.Digest)
	codeIntegers(c, &frames.Count)
	codeIntegers(c, &frames.Substitute)
	codeIntegers(c, &frames.Capture, &frames.MediaStart, &frames.MediaEnd)
	c.codeString(&frames.Defect)
}

func (c *codec) codeSamples(samples *[]Sample) {
	codeLength(c, samples)
	for index := range *samples {
		codeIntegers(c, &(*samples)[index].Capture)
		codeIntegers(c, &(*samples)[index].Hash)
	}
}

func (c *codec) codeSession(session *Session) {
	codeIntegers(c, &session.Cohort, &session.Site)
	codeIntegers(c, &session.Planned)
	c.codeString(&session.Popularity)
	codeLength(c, &session.Bandwidth)
	for index := range session.Bandwidth {
		step := &session.Bandwidth[index]
		bits := math.Float64bits(step.Kbps)
		codeIntegers(c, &step.At)
		if codeIntegers(c, &bits); c.reader != nil {
			step.Kbps = math.Float64frombits(bits)
		}
	}
	codeLength(c, &session.Reconnects)
	for index := range session.Reconnects {
		codeIntegers(c, &session.Reconnects[index])
	}
}
