package srt

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// pesPrefixSize covers the start code, the stream ID and the length, and pesHeaderSize the flags too (ISO 13818-1, 2.4.3.6).
	pesPrefixSize = 6
	pesHeaderSize = 9
	timestampSize = 5
	timestampBits = 33
	maxPESSize    = publish.MaxVideoFrameSize + pesHeaderSize + 255
)

// elementaryStream assembles the PES packets of one PID.
type elementaryStream struct {
	isVideo bool
	trackID uint8
	// counter is the continuity counter of the latest packet, if hasPackets is true.
	counter    byte
	hasPackets bool
	// pes is incomplete, or nil while the stream waits for a start. arrivedAt is the arrival of its latest packet.
	pes       []byte
	arrivedAt time.Time
	// followingAudioTime is the decode time of the first audio after that packet, or 0.
	followingAudioTime time.Duration
	// decodeTime and compositionOffset are those of the latest PES with timestamps.
	decodeTime, compositionOffset time.Duration
}

// addPacket passes each PES that packet completes to write. It returns an error if media is lost.
func (e *elementaryStream) addPacket(packet []byte, arrivedAt time.Time, write func(*elementaryStream, []byte)) (err error) {
	isStart, hasAdaptation, hasPayload, counter := packet[1]&0x40 != 0, packet[3]&0x20 != 0, packet[3]&0x10 != 0, packet[3]&0xf
	payload, isDiscontinuity := packet[4:], false
	if hasAdaptation {
		isDiscontinuity = payload[0] > 0 && payload[1]&0x80 != 0
		payload = payload[min(1+int(payload[0]), len(payload)):]
	}
	isChecked := e.hasPackets && !isDiscontinuity
	// A multiplexer may send a packet twice.
	if !hasPayload || isChecked && counter == e.counter && bytes.HasSuffix(e.pes, payload) {
		return nil
	}
	if isChecked && counter != (e.counter+1)&0xf {
		e.pes, err = nil, errors.New("the transport stream has lost packets; raise the encoder's SRT latency")
	}
	e.counter, e.hasPackets = counter, true
	if isStart {
		e.flush(write)
	} else if e.pes == nil {
		return err
	}
	e.pes, e.arrivedAt, e.followingAudioTime = append(e.pes, payload...), arrivedAt, 0
	if size := findPESSize(e.pes); size > 0 && len(e.pes) >= size {
		e.flush(write)
	} else if len(e.pes) > maxPESSize {
		e.pes, err = nil, fmt.Errorf("a frame exceeds the limit of %d bytes", publish.MaxVideoFrameSize)
	}
	return err
}

func (e *elementaryStream) isUnbounded() bool { return findPESSize(e.pes) == 0 }

func (e *elementaryStream) flush(write func(*elementaryStream, []byte)) {
	if pes := e.pes; pes != nil {
		e.pes = nil
		write(e, pes)
	}
}

// findPESSize returns the size that the start of pes states, or 0.
func findPESSize(pes []byte) int {
	if len(pes) < pesPrefixSize || pes[4] == 0 && pes[5] == 0 {
		return 0
	}
	return pesPrefixSize + int(pes[4])<<8 + int(pes[5])
}

type pesHeader struct {
	hasTimestamps                  bool
	decodeTicks, presentationTicks int64
}

func parsePES(pes []byte) (header pesHeader, data []byte, err error) {
	size := findPESSize(pes)
	if size == 0 {
		size = len(pes)
	}
	if size > len(pes) || size < pesHeaderSize || !bytes.HasPrefix(pes, []byte{0, 0, 1}) || size < pesHeaderSize+int(pes[8]) {
		return header, nil, fmt.Errorf("a PES packet of %d bytes is truncated or has no start code", len(pes))
	}
	fields, data := pes[pesHeaderSize:][:pes[8]], pes[pesHeaderSize+int(pes[8]):size]
	if header.hasTimestamps = pes[7]&0x80 != 0 && len(fields) >= timestampSize; header.hasTimestamps {
		header.presentationTicks = parseTimestamp(fields)
		if header.decodeTicks = header.presentationTicks; pes[7]&0x40 != 0 && len(fields) >= 2*timestampSize {
			header.decodeTicks = parseTimestamp(fields[timestampSize:])
		}
	}
	return header, data, nil
}

func parseTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(field[1])<<22 | int64(field[2]>>1)<<15 | int64(field[3])<<7 | int64(field[4]>>1)
}

// programClock removes the wrap of a program's timestamps, which occurs every 26.5 hours.
type programClock struct {
	// ticks is the latest decode time. It starts one period after 0, so that a wrap between the tracks' first frames gives no negative time.
	ticks int64
}

func (c *programClock) convert(decodeTicks, presentationTicks int64) (decodeTime, compositionOffset time.Duration) {
	if c.ticks == 0 {
		c.ticks = decodeTicks + 1<<timestampBits
	}
	c.ticks += subtractTimestamps(decodeTicks, c.ticks)
	return media.TicksToDuration(c.ticks, media.VideoTimescale), media.TicksToDuration(subtractTimestamps(presentationTicks, decodeTicks), media.VideoTimescale)
}

// subtractTimestamps returns the difference of the least magnitude modulo 2^33.
func subtractTimestamps(minuend, subtrahend int64) int64 {
	return (minuend - subtrahend) << (64 - timestampBits) >> (64 - timestampBits)
}
