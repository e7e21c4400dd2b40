package srt

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media"
)

const (
	// pesPrefixSize covers the start code, the stream ID and the length, and pesHeaderSize the flags too (ISO 13818-1, 2.4.3.6).
	pesPrefixSize = 6
	pesHeaderSize = 9
	timestampSize = 5
	timestampBits = 33
	// counterPeriod is the number of lost packets that the continuity counter does not show.
	counterPeriod = 16
)

var (
	startCode = []byte{0, 0, 1}

	errLostPackets = errors.New("the transport stream has lost packets; raise the encoder's SRT latency")
	errPESHeader   = errors.New("a PES packet has no start code")
	errStreamID    = errors.New("a PID has changed between audio and video without a new program map")
	errPESLength   = errors.New("a PES packet is shorter than its length states")
)

// timestamp is that of a PES, whose data starts at offset of the stream's buffer.
type timestamp struct {
	offset                        int
	decodeTime, compositionOffset time.Duration
}

// elementaryStream is the byte stream of one PID. A frame can start anywhere in a PES and span any number
// of them. A PES gives only the timestamp of the first frame that starts in it, and a hint where a picture ends.
type elementaryStream struct {
	isVideo bool
	trackID uint8
	queue   *source.Queue
	clock   *programClock

	// counter and lastPayload are those of the latest packet, if lastPayload is not nil. maxLostPackets bounds those lost since.
	counter        byte
	lastPayload    []byte
	maxLostPackets int
	// header is the incomplete header of a PES. isInPES is false while the stream waits for the start of one.
	header  []byte
	isInPES bool
	// streamID is that of the latest PES, or 0.
	streamID byte
	// pesSize is the data of the current PES so far, and remainingSize what its length adds to that, or -1 without a true length.
	pesSize, remainingSize int
	// endsPES is true if the latest packet has padding, as only the last of a PES needs.
	endsPES bool
	// hasOverflowed is true once a PES was longer than its length states.
	hasOverflowed bool

	// data starts with an incomplete frame, and timestamps are those in it that no frame has taken.
	data       []byte
	timestamps []timestamp
	// arrivedAt is the arrival of the latest data. followingAudioTime is the decode time of the first audio after it, or 0.
	arrivedAt          time.Time
	followingAudioTime time.Duration

	pictures pictureSplitter
	// audioTime is the decode time of the next audio frame, or 0 if that is unknown.
	audioTime time.Duration
}

func (e *elementaryStream) addPacket(header packetHeader, payload []byte, arrivedAt time.Time) {
	// A multiplexer may send a packet twice.
	if len(payload) == 0 || header.isDamaged || e.maxLostPackets == 0 && header.counter == e.counter && bytes.Equal(payload, e.lastPayload) {
		return
	}
	isConsecutive := header.counter == (e.counter+1)%counterPeriod && e.maxLostPackets < counterPeriod
	switch {
	case e.lastPayload == nil:
	case !isConsecutive && (!header.isDiscontinuity || e.maxLostPackets > 0):
		e.interrupt(errLostPackets)
	case header.isStart && e.remainingSize > 0 && !e.endsPES:
		e.interrupt(errPESLength)
	}
	e.counter, e.lastPayload, e.maxLostPackets = header.counter, payload, 0
	if header.isStart {
		e.header, e.isInPES = make([]byte, 0, packetSize), true
	}
	if e.header != nil {
		payload = e.readHeader(payload)
	}
	if !e.isInPES || e.header != nil {
		return
	}
	hasPadding := header.hasStuffing
	if surplus := payload[min(max(e.remainingSize, 0), len(payload)):]; e.remainingSize >= 0 && len(surplus) > 0 {
		if bytes.Count(surplus, []byte{0xff}) == len(surplus) && !e.hasOverflowed {
			payload, hasPadding = payload[:e.remainingSize], true
		} else {
			// Some encoders state the length of a large picture modulo 2^16.
			e.remainingSize, e.hasOverflowed = -1, true
		}
	}
	if e.remainingSize > 0 {
		e.remainingSize -= len(payload)
	}
	if len(payload) == 0 {
		return
	}
	e.endsPES, e.followingAudioTime = hasPadding, 0
	if e.isVideo {
		e.addVideo(payload, arrivedAt)
	} else {
		e.addAudio(payload, arrivedAt)
	}
}

// readHeader adds payload to the header of a PES, and returns the data that follows the header.
func (e *elementaryStream) readHeader(payload []byte) (data []byte) {
	pes := append(e.header, payload...)
	if e.header = pes; len(pes) < pesHeaderSize || len(pes) < pesHeaderSize+int(pes[8]) {
		return nil
	}
	if e.header = nil; !bytes.HasPrefix(pes, startCode) {
		e.interrupt(errPESHeader)
		return nil
	}
	// Packets of the other kind of media show that a program map is lost.
	previousID := e.streamID
	if e.streamID = pes[3]; previousID != 0 && isVideoStreamID(previousID) != isVideoStreamID(e.streamID) {
		e.interrupt(errStreamID)
		return nil
	}
	fields, data := pes[pesHeaderSize:][:pes[8]], pes[pesHeaderSize+int(pes[8]):]
	e.pictures.previousPESSize, e.pesSize = e.pesSize, 0
	e.remainingSize = max(pesPrefixSize+int(binary.BigEndian.Uint16(pes[4:]))-pesHeaderSize-len(fields), -1)
	if pes[7]&0x80 != 0 && len(fields) >= timestampSize {
		added, presentationTicks := timestamp{offset: len(e.data)}, parseTimestamp(fields)
		decodeTicks := presentationTicks
		if pes[7]&0x40 != 0 && len(fields) >= 2*timestampSize {
			decodeTicks = parseTimestamp(fields[timestampSize:])
		}
		added.decodeTime, added.compositionOffset = e.clock.convert(decodeTicks, presentationTicks)
		e.timestamps = append(slices.DeleteFunc(e.timestamps, func(earlier timestamp) bool { return earlier.offset == added.offset }), added)
	}
	return data
}

// isVideoStreamID reports whether a PES with streamID has video (ISO 13818-1, table 2-22).
func isVideoStreamID(streamID byte) bool { return streamID&0xf0 == 0xe0 }

// takeTimestamp removes the timestamps up to offset, and returns the last of them.
func (e *elementaryStream) takeTimestamp(offset int) (taken timestamp, found bool) {
	for ; len(e.timestamps) > 0 && e.timestamps[0].offset <= offset; e.timestamps = e.timestamps[1:] {
		taken, found = e.timestamps[0], true
	}
	return taken, found
}

// takeData removes the first size bytes of e.data.
func (e *elementaryStream) takeData(size int) (data []byte) {
	data, e.data = e.data[:size:size], e.data[size:]
	for position := range e.timestamps {
		e.timestamps[position].offset -= size
	}
	return data
}

// interrupt drops the incomplete frame, and waits for the next PES. It reports cause, unless that is nil.
func (e *elementaryStream) interrupt(cause error) {
	e.flushPicture()
	e.writeUntimedPictures()
	if cause != nil {
		e.queue.ReportMalformed(e.isVideo, cause)
	}
	e.data, e.timestamps, e.header, e.isInPES, e.endsPES, e.remainingSize, e.pesSize, e.audioTime = nil, nil, nil, false, false, -1, 0, 0
	e.pictures.unit, e.pictures.latest = accessUnit{}, timestamp{}
}

// finish ends the stream. isFlushed is true if the encoder is known to have sent all that it had.
func (e *elementaryStream) finish(isFlushed bool) {
	if e.pictures.unit.hasSlice && e.maxLostPackets == 0 && (e.endsPES || e.remainingSize == 0 || isFlushed && e.remainingSize < 0) {
		e.writeAccessUnit(len(e.data), e.arrivedAt)
	}
	e.interrupt(nil)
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
