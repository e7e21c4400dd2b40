package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"
)

// Track numbers of docs/protocols.md.
const (
	trackEntries = 0
	trackAudio   = 1
	trackVideo0  = 3
	trackVideo1  = 4
)

func formatTrack(track int) string {
	if track == trackAudio {
		return "audio"
	}
	return fmt.Sprint("v", track-trackVideo0)
}

const stampPrefix = "<audit "

// encoding is a native host's settings. Every frame's bytes follow from them.
type encoding struct {
	channel                               string
	frameRate, keyframeFrames, sampleRate int
	// bitrate is that of the top rendition in bit/s, or 0 for -bitrate.
	bitrate int
}

// getDecodeTime returns the time of a frame since the start of the show.
func (e encoding) getDecodeTime(track, number int) time.Duration {
	if track == trackAudio {
		return time.Duration(number) * 1024 * time.Second / time.Duration(e.sampleRate)
	}
	return time.Duration(number) * time.Second / time.Duration(e.frameRate)
}

func (e encoding) isKeyframe(track, number int) bool {
	return track == trackAudio || number%e.keyframeFrames == 0
}

// encodeConfig returns an AAC-LC mono configuration, or a baseline H.264 one.
func (e encoding) encodeConfig(track int) []byte {
	if track == trackAudio {
		frequencyIndex := map[int]uint16{48000: 3, 44100: 4, 32000: 5, 16000: 8}[e.sampleRate]
		return binary.BigEndian.AppendUint16(nil, 2<<11|frequencyIndex<<7|1<<3)
	}
	return []byte("\x01\x42\x00\x0a\xff\xe1\x00\x07\x67\x42\x00\x0a\xf8\x41\xa2\x01\x00\x04\x68\xce\x38\x80")
}

// encodeFrame returns a frame with valid framing, a stamp and pseudorandom content.
func (e encoding) encodeFrame(track, number int) []byte {
	data := fmt.Appendf(nil, "%s%s %d %d >", stampPrefix, e.channel, track, number)
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE(data)), 0))
	size, unitHeader := 64_000/8*1024/e.sampleRate, byte(0x41)
	if track != trackAudio {
		size = cmp.Or(e.bitrate, *bitrateFlag) / 8 / e.frameRate >> (track - trackVideo0)
	}
	for size = size/2 + random.IntN(size); len(data) < size; {
		data = binary.BigEndian.AppendUint64(data, random.Uint64()|0x8080808080808080)
	}
	if track == trackAudio {
		return data
	}
	if e.isKeyframe(track, number) {
		unitHeader = 0x65
	}
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(len(data)+2)), unitHeader, 0x88), data...)
}

// sample is one sample of a fragment.
type sample struct {
	trackID     uint32
	decodeTicks int64
	isSync      bool
	data        []byte
}

// findFrameNumber returns the host's number of s, or -1 for filler, and fails unless the bytes are the host's.
func (e encoding) findFrameNumber(track int, s sample) (int, error) {
	_, stamp, isStamped := bytes.Cut(s.data, []byte(stampPrefix))
	if !isStamped {
		return -1, nil
	}
	var channelID string
	var stampedTrack, number int
	if _, err := fmt.Sscan(string(stamp[:min(len(stamp), 100)]), &channelID, &stampedTrack, &number); err != nil {
		return -1, err
	}
	// The origin may put parameter sets before a keyframe.
	if !bytes.HasSuffix(s.data, e.encodeFrame(track, number)) || s.isSync != e.isKeyframe(track, number) {
		return -1, fmt.Errorf("frame %d, stamped as track %d of %s, differs from what the host sent", number, stampedTrack, channelID)
	}
	return number, nil
}

// cursor reads the integers of a box or a push message. After an overrun it returns zeros.
type cursor struct {
	rest       []byte
	hasOverrun bool
}

func (c *cursor) readBytes(size uint64) []byte {
	if size > uint64(len(c.rest)) {
		c.rest, c.hasOverrun = nil, true
		return make([]byte, min(size, 8))
	}
	content := c.rest[:size]
	c.rest = c.rest[size:]
	return content
}

func (c *cursor) readUint8() int     { return int(c.readBytes(1)[0]) }
func (c *cursor) readUint32() uint32 { return binary.BigEndian.Uint32(c.readBytes(4)) }

func (c *cursor) readVarint() uint64 {
	value, size := binary.Uvarint(c.rest)
	c.readBytes(uint64(max(size, 1)))
	return value
}

func (c *cursor) readSignedVarint() int64 {
	value := c.readVarint()
	return int64(value>>1) ^ -int64(value&1)
}

// readOptional returns the next 32 bits if flags has flag, and otherwise fallback.
func (c *cursor) readOptional(flags, flag, fallback uint32) uint32 {
	if flags&flag == 0 {
		return fallback
	}
	return c.readUint32()
}

// parseSamples returns the samples of fragmented MP4 (ISO 14496-12, 8.8) with the box layout that CMAF allows.
func parseSamples(content []byte) (samples []sample, err error) {
	var fragment []byte
	var next sample
	var defaultDuration, defaultSize, defaultFlags uint32
	for file := (cursor{rest: content}); len(file.rest) > 0; {
		start := file.rest
		size, boxType := file.readUint32(), string(file.readBytes(4))
		if boxType == "moof" {
			fragment = start
		}
		if boxType == "moof" || boxType == "traf" {
			continue
		}
		box := cursor{rest: file.readBytes(uint64(size) - 8)}
		switch boxType {
		case "tfhd":
			flags := box.readUint32()
			if next.trackID = box.readUint32(); flags&0x020001 != 0x020000 {
				return nil, errors.New("tfhd lacks default-base-is-moof")
			}
			box.readOptional(flags, 0x2, 0)
			defaultDuration, defaultSize, defaultFlags = box.readOptional(flags, 0x8, 0), box.readOptional(flags, 0x10, 0), box.readOptional(flags, 0x20, 0)
		case "tfdt":
			if next.decodeTicks = 0; box.readUint32()>>24 == 1 {
				next.decodeTicks = int64(box.readUint32()) << 32
			}
			next.decodeTicks += int64(box.readUint32())
		case "trun":
			flags, count, data := box.readUint32(), box.readUint32(), cursor{rest: fragment}
			data.readBytes(uint64(box.readOptional(flags, 0x1, 0)))
			for sampleFlags := box.readOptional(flags, 0x4, defaultFlags); count > 0 && !box.hasOverrun; count, sampleFlags = count-1, defaultFlags {
				duration := box.readOptional(flags, 0x100, defaultDuration)
				next.data = data.readBytes(uint64(box.readOptional(flags, 0x200, defaultSize)))
				next.isSync = box.readOptional(flags, 0x400, sampleFlags)&0x10000 == 0
				box.readOptional(flags, 0x800, 0)
				samples = append(samples, next)
				next.decodeTicks += int64(duration)
			}
			box.hasOverrun = box.hasOverrun || data.hasOverrun
		}
		if file.hasOverrun || box.hasOverrun {
			return nil, fmt.Errorf("box %q of size %d is truncated", boxType, size)
		}
	}
	return samples, nil
}
