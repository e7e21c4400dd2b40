// Package mpegts writes HLS segments as MPEG transport streams (ISO 13818-1) with H.264, AAC and timed ID3.
// Its output is a pure function of its input. journal/replay-and-archive.md compares it with a library.
package mpegts

import (
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

const (
	packetSize  = 188
	payloadSize = packetSize - 4

	programMapPID = 0x1000
	videoPID      = 0x100
	audioPID      = 0x101
	metadataPID   = 0x102

	flagDiscontinuity = 0x80
	flagRandomAccess  = 0x40
	flagClock         = 0x10

	// clockLeadTicks is how far the program clock precedes the decode times.
	clockLeadTicks = 45_000
)

var (
	startCode           = []byte{0, 0, 0, 1}
	accessUnitDelimiter = []byte{byte(h264.NALUTypeAccessUnitDelimiter), 0xf0}

	programAssociationTable = encodeSection(0, []byte{0, 1, 0xe0 | programMapPID>>8, programMapPID & 0xff})
	// The descriptors are those of Apple's "Timed Metadata for HTTP Live Streaming", section 2.3.
	programMapTable = encodeSection(2, slices.Concat(
		[]byte{0xe0 | videoPID>>8, videoPID & 0xff, 0xf0, 17}, []byte("\x25\x0f\xff\xffID3 \xffID3 \x00\x1f\x00\x01"),
		[]byte{0x1b, 0xe0 | videoPID>>8, videoPID & 0xff, 0xf0, 0},
		[]byte{0x0f, 0xe0 | audioPID>>8, audioPID & 0xff, 0xf0, 0},
		[]byte{0x15, 0xe0 | metadataPID>>8, metadataPID & 0xff, 0xf0, 15}, []byte("\x26\x0d\xff\xffID3 \xffID3 \x00\x0f"),
	))
)

// encodeSection returns a pointer field and a table section with body.
func encodeSection(tableID byte, body []byte) []byte {
	section := append([]byte{tableID, 0xb0, byte(len(body) + 9), 0, 1, 0xc1, 0, 0}, body...)
	checksum := ^uint32(0)
	for _, value := range section {
		checksum ^= uint32(value) << 24
		for range 8 {
			checksum = checksum<<1 ^ 0x04c11db7*(checksum>>31)
		}
	}
	return binary.BigEndian.AppendUint32(append([]byte{0}, section...), checksum)
}

// Writer builds one segment. Times are in ticks of 90 kHz, and are written modulo 2^33.
type Writer struct {
	segment []byte
	// packet is the PES packet that is being built.
	packet []byte
	// packetCounts is indexed by PID - videoPID.
	packetCounts [3]int
}

// NewWriter starts a segment with room for mediaSize bytes of frames. It reuses the memory of buffer, which may be nil.
func NewWriter(buffer []byte, mediaSize int) *Writer {
	w := &Writer{segment: slices.Grow(buffer[:0], mediaSize+mediaSize/16+16<<10)}
	w.appendPackets(0, new(int), programAssociationTable, 0, 0)
	w.appendPackets(programMapPID, new(int), programMapTable, 0, 0)
	return w
}

// Bytes returns the segment.
func (w *Writer) Bytes() []byte { return w.segment }

// WriteVideo appends an access unit of length-prefixed NAL units.
func (w *Writer) WriteVideo(decodeTicks, presentationTicks int64, isKeyframe bool, accessUnit []byte) {
	w.packet = appendTimestamp(appendTimestamp(append(w.packet[:0], 0, 0, 1, 0xe0, 0, 0, 0x84, 0xc0, 10), 3, presentationTicks), 1, decodeTicks)
	isFirst := true
	for unit := range bitstream.NALUnits(accessUnit) {
		if isFirst && bitstream.GetUnitType(unit) != h264.NALUTypeAccessUnitDelimiter {
			w.packet = append(append(w.packet, startCode...), accessUnitDelimiter...)
		}
		w.packet, isFirst = append(append(w.packet, startCode...), unit...), false
	}
	flags := byte(flagClock)
	if isKeyframe {
		flags |= flagRandomAccess
	}
	w.appendPackets(videoPID, &w.packetCounts[0], w.packet, flags, decodeTicks-clockLeadTicks)
}

// MaxAudioBytes is the limit of WriteAudio.
const MaxAudioBytes = 1<<16 - 9

// WriteAudio appends consecutive ADTS frames.
func (w *Writer) WriteAudio(ticks int64, frames []byte) {
	w.writeBounded(audioPID, 0xc0, ticks, frames)
}

// WriteText appends an ID3v2.4 tag with one TXXX frame. description and value must be UTF-8 without NUL, and under 60,000 bytes.
func (w *Writer) WriteText(ticks int64, description string, value []byte) {
	appendSize := func(tag []byte, size int) []byte {
		return append(tag, 0, byte(size>>14&0x7f), byte(size>>7&0x7f), byte(size&0x7f))
	}
	text := slices.Concat([]byte("\x03"+description+"\x00"), value, []byte{0})
	tag := appendSize(append(appendSize([]byte("ID3\x04\x00\x00"), 10+len(text)), "TXXX"...), len(text))
	w.writeBounded(metadataPID, 0xbd, ticks, append(append(tag, 0, 0), text...))
}

func (w *Writer) writeBounded(pid int, streamID byte, ticks int64, data []byte) {
	w.packet = binary.BigEndian.AppendUint16(append(w.packet[:0], 0, 0, 1, streamID), uint16(8+len(data)))
	w.packet = append(appendTimestamp(append(w.packet, 0x84, 0x80, 5), 2, ticks), data...)
	w.appendPackets(pid, &w.packetCounts[pid-videoPID], w.packet, 0, 0)
}

func appendTimestamp(buffer []byte, prefix byte, ticks int64) []byte {
	return append(buffer, prefix<<4|byte(ticks>>29)&0x0e|1, byte(ticks>>22), byte(ticks>>14)|1, byte(ticks>>7), byte(ticks<<1)|1)
}

// appendPackets divides payload into transport packets, the first of which has the adaptation flags.
func (w *Writer) appendPackets(pid int, packetCount *int, payload []byte, flags byte, clockTicks int64) {
	if *packetCount == 0 {
		// Segments are built independently, so each restarts the continuity counters.
		flags |= flagDiscontinuity
	}
	for unitStart := byte(0x40); len(payload) > 0; unitStart, flags = 0, 0 {
		fieldSize := 0
		if flags&flagClock != 0 {
			fieldSize = 8
		} else if flags != 0 {
			fieldSize = 2
		}
		size := min(len(payload), payloadSize-fieldSize)
		w.segment = append(w.segment, 0x47, unitStart|byte(pid>>8), byte(pid), 0x10|byte(*packetCount&0x0f))
		if size < payloadSize {
			w.segment[len(w.segment)-1] |= 0x20
			w.appendAdaptationField(payloadSize-size, flags, clockTicks)
		}
		w.segment, payload = append(w.segment, payload[:size]...), payload[size:]
		*packetCount++
	}
}

func (w *Writer) appendAdaptationField(size int, flags byte, clockTicks int64) {
	end := len(w.segment) + size
	if w.segment = append(w.segment, byte(size-1)); size > 1 {
		w.segment = append(w.segment, flags)
	}
	if flags&flagClock != 0 {
		w.segment = append(binary.BigEndian.AppendUint32(w.segment, uint32(clockTicks>>1)), byte(clockTicks<<7)|0x7e, 0)
	}
	for len(w.segment) < end {
		w.segment = append(w.segment, 0xff)
	}
}
