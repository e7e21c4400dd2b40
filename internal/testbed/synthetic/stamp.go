package synthetic

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/media/bitstream"
	"github.com/sobel-market/livedge/internal/protocol/wire"
)

// Stamp identifies a synthetic frame from its bytes alone.
type Stamp struct {
	// Channel aliases the frame, so that reading a stamp does not allocate.
	Channel []byte
	Track   media.Track
	// Index counts the track's frames from 0.
	Index       uint64
	CaptureTime time.Time
}

const (
	// seiUUID marks the H.264 user data message that carries a stamp.
	seiUUID = "livedge.stamp.v1"
	// dataElementHeader starts a byte-aligned AAC data stream element.
	dataElementHeader  = 0x81
	maxDataElementSize = 254
)

// appendTo writes no zero byte, so a NAL unit needs no emulation prevention:
// the last byte of a positive varint is never zero.
func (s Stamp) appendTo(buffer []byte) []byte {
	buffer = append(wire.AppendBytes(buffer, s.Channel), byte(s.Track))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, s.Index+1), uint64(s.CaptureTime.UnixMicro()))
}

func readStamp(data []byte) (Stamp, bool) {
	reader := wire.NewReader(data)
	stamp := Stamp{
		Channel: reader.ReadBytes(), Track: media.ReadTrack(&reader),
		Index: reader.ReadUvarint() - 1, CaptureTime: time.UnixMicro(int64(reader.ReadUvarint())),
	}
	return stamp, reader.Err() == nil
}

// ReadVideoStamp returns the stamp of an access unit. A slate has none.
func ReadVideoStamp(accessUnit []byte) (Stamp, bool) {
	for unit := range bitstream.NALUnits(accessUnit) {
		if len(unit) > 3 && unit[0] == 6 && unit[1] == 5 && bytes.HasPrefix(unit[3:], []byte(seiUUID)) {
			return readStamp(unit[3+len(seiUUID):])
		}
	}
	return Stamp{}, false
}

// ReadAudioStamp returns the stamp of an AAC frame. Silence has none.
func ReadAudioStamp(frame []byte) (Stamp, bool) {
	if len(frame) < 2 || frame[0] != dataElementHeader {
		return Stamp{}, false
	}
	return readStamp(frame[2:])
}

// appendStampUnit appends an SEI NAL unit of about size bytes: a message with
// the stamp, and a second one with padding if there is room.
func appendStampUnit(accessUnit []byte, stamp Stamp, size int, random *rand.Rand) []byte {
	start := len(accessUnit)
	accessUnit = stamp.appendTo(append(append(accessUnit, 0, 0, 0, 0, 6, 5, 0), seiUUID...))
	accessUnit[start+6] = byte(len(accessUnit) - start - 7)
	// The size field takes one byte for each 255, and the first 16 bytes serve as the UUID.
	if paddingSize := (size - (len(accessUnit) - start) - 3) * 255 / 256; paddingSize > 16 {
		accessUnit = append(accessUnit, 5)
		for range paddingSize / 255 {
			accessUnit = append(accessUnit, 255)
		}
		accessUnit = appendPadding(append(accessUnit, byte(paddingSize%255)), paddingSize, random)
	}
	accessUnit = append(accessUnit, 0x80)
	binary.BigEndian.PutUint32(accessUnit[start:], uint32(len(accessUnit)-start-4))
	return accessUnit
}

// encodeAudioFrame returns about size bytes: data stream elements with the
// stamp and padding, then audio.
func encodeAudioFrame(stamp Stamp, audio []byte, size int, random *rand.Rand) []byte {
	frame := stamp.appendTo(append(make([]byte, 0, max(size, 32)), dataElementHeader, 0))
	frame[1] = byte(len(frame) - 2)
	for {
		paddingSize := min(size-len(frame)-len(audio)-2, maxDataElementSize)
		if paddingSize <= 0 {
			return append(frame, audio...)
		}
		frame = appendPadding(append(frame, dataElementHeader, byte(paddingSize)), paddingSize, random)
	}
}

// paddingPool has random non-zero bytes. It is far larger than the window of
// any stream compressor, and copying from it is cheaper than generating.
var paddingPool = sync.OnceValue(func() []byte {
	pool := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // never fails
	// A loop over the bytes takes seconds under the race detector.
	return bytes.ReplaceAll(pool, []byte{0}, nil)
})

func appendPadding(buffer []byte, size int, random *rand.Rand) []byte {
	pool := paddingPool()
	return append(buffer, pool[random.IntN(len(pool)-size):][:size]...)
}
