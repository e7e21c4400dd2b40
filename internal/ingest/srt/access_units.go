package srt

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/sobel-market/livedge/internal/ingest/source"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

const (
	// unitPrefixSize covers a start code, the NAL unit's type, and the bit that tells whether a slice is its picture's first.
	unitPrefixSize = 5
	// maxAccessUnitSize leaves room for the packet that starts the next one.
	maxAccessUnitSize = publish.MaxVideoFrameSize + packetSize
	// A multiplexer must send a timestamp every 0.7 s (ISO 13818-1, 2.7.4). Pictures without one wait for the second, up to these limits.
	maxUntimedPictures     = 64
	maxPictureInterval     = time.Second
	defaultPictureInterval = time.Second / 30
)

var errNoTimestamp = errors.New("a frame has no timestamp, and follows none that has one")

// accessUnit describes the start of an elementaryStream's data.
type accessUnit struct {
	// scannedSize is the data in which no further NAL unit starts.
	scannedSize            int
	hasDelimiter, hasSlice bool
	// continuesPicture is true if the first slice is not the first of its picture.
	continuesPicture bool
	timestamp        timestamp
	// timestampEnd is 0 unless the PES of timestamp starts after the unit's first zero byte. It is then the end of that PES, or math.MaxInt.
	timestampEnd int
}

// pictureSplitter is the state of an elementaryStream of H.264.
type pictureSplitter struct {
	unit           accessUnit
	usesDelimiters bool
	// splitsPictures is true once a PES has started inside a picture. maxWholeSize is the largest PES that has ended with one.
	splitsPictures                bool
	previousPESSize, maxWholeSize int
	// latest is the timestamp of the latest picture that had one, or zero. untimedCount pictures have followed it, at interval.
	latest       timestamp
	untimedCount int
	interval     time.Duration
	// untimed are those that wait for interval to be known.
	untimed      []untimedPicture
	untimedBytes int
}

// untimedPicture is distance pictures after pictureSplitter.latest.
type untimedPicture struct {
	source.Packet
	distance int
}

// addVideo writes the access units that data completes.
func (e *elementaryStream) addVideo(data []byte, arrivedAt time.Time) {
	pictures := &e.pictures
	if e.pesSize == 0 && startsPicture(data) {
		pictures.maxWholeSize = max(pictures.maxWholeSize, pictures.previousPESSize)
	} else if e.pesSize == 0 {
		pictures.splitsPictures = true
	}
	earlierSize := len(e.data)
	if e.pesSize == 0 {
		pictures.unit.timestampEnd = min(pictures.unit.timestampEnd, earlierSize)
	}
	e.data, e.pesSize = append(e.data, data...), e.pesSize+len(data)
	for unit := &pictures.unit; ; {
		position := bytes.Index(e.data[unit.scannedSize:], startCode)
		start := unit.scannedSize + position
		if position < 0 || start+unitPrefixSize > len(e.data) {
			unit.scannedSize = max(unit.scannedSize, len(e.data)-unitPrefixSize+1)
			break
		}
		prefix := e.data[start+len(startCode):]
		unit.scannedSize = start + len(startCode)
		if start > 0 && e.data[start-1] == 0 {
			start--
		}
		if unit.hasSlice && startsAccessUnit(prefix) {
			scannedSize := unit.scannedSize - start
			if start > earlierSize {
				e.arrivedAt = arrivedAt
			}
			if start < unit.timestampEnd && pictures.splitsPictures {
				// The PES was cut at an arbitrary byte, so its timestamp belongs to the next unit, the first that starts in it.
				e.timestamps, unit.timestamp = slices.Insert(e.timestamps, 0, unit.timestamp), timestamp{}
			}
			e.writeAccessUnit(start, e.arrivedAt)
			unit.scannedSize, earlierSize, start = scannedSize, earlierSize-start, 0
		}
		e.addNALUnit(prefix, start)
	}
	// Only a timestamp within the next unit's prefix, or the last one before it, can still be taken.
	e.arrivedAt, e.timestamps = arrivedAt, e.timestamps[max(len(e.timestamps)-unitPrefixSize-2, 0):]
	switch {
	case len(e.data) > maxAccessUnitSize:
		e.endsPES = false
		e.interrupt(fmt.Errorf("a frame exceeds the limit of %d bytes", publish.MaxVideoFrameSize))
	case e.remainingSize == 0:
		e.flushPicture()
	}
}

// startsAccessUnit takes the first bytes of a NAL unit that follows a slice (H.264, 7.4.1.2.3).
func startsAccessUnit(prefix []byte) bool {
	if bitstream.HasSliceHeader(prefix) {
		return isFirstSlice(prefix)
	}
	unitType := bitstream.GetUnitType(prefix)
	return h264.NALUTypeSEI <= unitType && unitType <= h264.NALUTypeAccessUnitDelimiter
}

func isFirstSlice(prefix []byte) bool { return prefix[1]&0x80 != 0 }

// startsPicture reports whether data starts with a NAL unit that can be the first of an access unit.
func startsPicture(data []byte) bool {
	unit := bytes.TrimLeft(data, "\x00")
	return len(data)-len(unit) >= len(startCode)-1 && len(unit) > 2 && unit[0] == 1 && startsAccessUnit(unit[1:])
}

// addNALUnit takes the first bytes of the NAL unit whose start code is at offset. An access unit has the timestamp of the PES
// in which its delimiter starts. Without one that is its first slice, since some encoders end a PES with the next parameter sets.
func (e *elementaryStream) addNALUnit(prefix []byte, offset int) {
	unit := &e.pictures.unit
	isDelimiter, isSlice := bitstream.GetUnitType(prefix) == h264.NALUTypeAccessUnitDelimiter, bitstream.HasSliceHeader(prefix)
	if isDelimiter || isSlice && !unit.hasSlice && !unit.hasDelimiter {
		taken, found := e.takeTimestamp(offset)
		if !found {
			// A multiplexer that cuts at three-byte start codes leaves the first zero in the previous PES.
			if taken, found = e.takeTimestamp(offset + 1); found && taken.offset == len(e.data)-e.pesSize {
				unit.timestampEnd = math.MaxInt
			}
		}
		if found {
			unit.timestamp = taken
		}
	}
	if isSlice && !unit.hasSlice {
		unit.hasSlice, unit.continuesPicture = true, !isFirstSlice(prefix)
	}
	unit.hasDelimiter, e.pictures.usesDelimiters = unit.hasDelimiter || isDelimiter, e.pictures.usesDelimiters || isDelimiter
}

// flushPicture writes the last picture if its PES has ended, and the stream has shown that its pictures end with their PES.
// A multiplexer that limits the length of a PES would have split an earlier picture that was at least as large.
func (e *elementaryStream) flushPicture() {
	if maxSize := e.pictures.maxWholeSize; maxSize > 0 && (e.remainingSize < 0 || e.pesSize <= maxSize) {
		e.flushEndedPES()
	}
}

// flushEndedPES writes the last picture if its PES has ended, unless the stream has shown that it splits pictures.
func (e *elementaryStream) flushEndedPES() {
	if e.pictures.unit.hasSlice && e.endsPES && !e.pictures.splitsPictures {
		e.writeAccessUnit(len(e.data), e.arrivedAt)
	}
}

// writeAccessUnit removes the first size bytes of e.data, and writes them from their first start code on.
func (e *elementaryStream) writeAccessUnit(size int, arrivedAt time.Time) {
	pictures, data := &e.pictures, e.takeData(size)
	unit, start := pictures.unit, bytes.Index(data, startCode)
	pictures.unit = accessUnit{}
	packet := source.Packet{IsVideo: true, TrackID: e.trackID, ArrivedAt: arrivedAt, Data: data[start:]}
	switch {
	case pictures.latest.decodeTime == 0 && pictures.usesDelimiters && !unit.hasDelimiter:
		return // The start of the access unit is lost.
	case unit.timestamp.decodeTime != 0 && (!unit.continuesPicture || unit.timestamp.decodeTime != pictures.latest.decodeTime):
		if interval := (unit.timestamp.decodeTime - pictures.latest.decodeTime) / time.Duration(pictures.untimedCount+1); 0 < interval && interval <= maxPictureInterval {
			pictures.interval = interval
		}
		e.writeUntimedPictures()
		pictures.latest, pictures.untimedCount = unit.timestamp, 0
	case pictures.latest.decodeTime == 0:
		e.queue.ReportMalformed(true, errNoTimestamp)
		return
	case !unit.continuesPicture:
		pictures.untimedCount++
	}
	pictures.untimed, pictures.untimedBytes = append(pictures.untimed, untimedPicture{packet, pictures.untimedCount}), pictures.untimedBytes+size
	if pictures.untimedCount == 0 || pictures.interval > 0 || len(pictures.untimed) == maxUntimedPictures || pictures.untimedBytes > maxAccessUnitSize {
		e.writeUntimedPictures()
	}
}

func (e *elementaryStream) writeUntimedPictures() {
	pictures := &e.pictures
	for _, picture := range pictures.untimed {
		picture.DecodeTime = pictures.latest.decodeTime + time.Duration(picture.distance)*cmp.Or(pictures.interval, defaultPictureInterval)
		picture.CompositionOffset = pictures.latest.compositionOffset
		e.queue.WritePacket(picture.Packet)
	}
	pictures.untimed, pictures.untimedBytes = nil, 0
}
