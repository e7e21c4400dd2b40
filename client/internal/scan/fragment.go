// Package scan reads what a viewer needs from fMP4 data and LL-HLS playlists,
// without building their full structure.
package scan

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
)

// ErrMalformed means that a required box or field is missing or truncated.
var ErrMalformed = errors.New("malformed fMP4 data")

// Fragment is the timing of one moof with one track run, in ticks.
type Fragment struct {
	DecodeTime, Duration int64
	SampleCount          uint32
	// CompositionOffset and Keyframe describe the first sample.
	CompositionOffset int64
	Keyframe          bool
}

// The flags of tfhd and trun (ISO/IEC 14496-12, 8.8.7 and 8.8.8), and of a sample.
const (
	headerBaseOffset, headerDescription, headerDuration, headerSize, headerFlags = 0x1, 0x2, 0x8, 0x10, 0x20

	runDataOffset, runFirstFlags                               = 0x1, 0x4
	runDuration, runSize, runFlags, runOffset, runSampleFields = 0x100, 0x200, 0x400, 0x800, 0xf00

	sampleIsNotSync = 0x10000
)

// findBox returns the body of the box at path, or nil.
func findBox(data []byte, path ...string) []byte {
	for len(data) >= 8 {
		size := int(binary.BigEndian.Uint32(data))
		switch {
		case size < 8 || size > len(data):
			return nil
		case string(data[4:8]) != path[0]:
			data = data[size:]
		case len(path) == 1:
			return data[8:size]
		default:
			data, path = data[8:size], path[1:]
		}
	}
	return nil
}

// wordReader reads 32-bit fields, and remembers a read beyond the end.
type wordReader struct {
	data      []byte
	truncated bool
}

// readIf returns the next field if isPresent, and otherwise fallback.
func (r *wordReader) readIf(isPresent bool, fallback uint32) uint32 {
	if r.truncated = r.truncated || isPresent && len(r.data) < 4; r.truncated || !isPresent {
		return fallback
	}
	value := binary.BigEndian.Uint32(r.data)
	r.data = r.data[4:]
	return value
}

func (r *wordReader) read() uint32 { return r.readIf(true, 0) }

func (r *wordReader) skip(fieldCount int) {
	for range fieldCount {
		r.read()
	}
}

// ReadTimescale returns the timescale of an initialization section's first track.
func ReadTimescale(initSection []byte) (uint32, error) {
	header := wordReader{data: findBox(initSection, "moov", "trak", "mdia", "mdhd")}
	header.skip(2 << (header.read() >> 24 & 1))
	if timescale := header.read(); timescale > 0 {
		return timescale, nil
	}
	return 0, ErrMalformed
}

// ReadFragment returns the timing of a part.
func ReadFragment(part []byte) (Fragment, error) { return ReadFragmentStart(part, math.MaxUint32) }

// ReadFragmentStart returns the timing of the first maxSampleCount samples of a part.
func ReadFragmentStart(part []byte, maxSampleCount uint32) (Fragment, error) {
	track := findBox(part, "moof", "traf")

	header := wordReader{data: findBox(track, "tfhd")}
	flags := header.read()
	header.skip(1 + 2*int(flags&headerBaseOffset) + bits.OnesCount32(flags&headerDescription))
	defaultDuration := header.readIf(flags&headerDuration != 0, 0)
	header.readIf(flags&headerSize != 0, 0)
	firstFlags := header.readIf(flags&headerFlags != 0, 0)

	decodeTime := wordReader{data: findBox(track, "tfdt")}
	high := decodeTime.readIf(decodeTime.read()>>24 == 1, 0)
	fragment := Fragment{DecodeTime: int64(high)<<32 | int64(decodeTime.read())}

	run := wordReader{data: findBox(track, "trun")}
	flags = run.read()
	sampleCount := min(run.read(), maxSampleCount)
	fragment.SampleCount = sampleCount
	run.readIf(flags&runDataOffset != 0, 0)
	firstFlags = run.readIf(flags&runFirstFlags != 0, firstFlags)
	if flags&runSampleFields == 0 {
		fragment.Duration, sampleCount = int64(sampleCount)*int64(defaultDuration), 0
	}
	for sample := uint32(0); sample < sampleCount && !run.truncated; sample++ {
		fragment.Duration += int64(run.readIf(flags&runDuration != 0, defaultDuration))
		run.readIf(flags&runSize != 0, 0)
		sampleFlags, offset := run.readIf(flags&runFlags != 0, firstFlags), run.readIf(flags&runOffset != 0, 0)
		if sample == 0 {
			firstFlags, fragment.CompositionOffset = sampleFlags, int64(int32(offset))
		}
	}
	if header.truncated || decodeTime.truncated || run.truncated {
		return Fragment{}, ErrMalformed
	}
	fragment.Keyframe = firstFlags&sampleIsNotSync == 0
	return fragment, nil
}
