package mpegts

import (
	"bytes"
	"slices"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

// PreservesNALUnit reports whether ListNALUnits returns unit as it was written, which holds for every valid one.
func PreservesNALUnit(unit []byte) bool { return !bytes.Contains(unit, startCode) }

// ListNALUnits returns the NAL units of the video in a segment from Writer. It skips what it cannot parse.
func ListNALUnits(segment []byte) [][]byte {
	return bytes.Split(readStream(segment, videoPID), startCode)[1:]
}

// ListAudioFrames returns the AAC frames in a segment from Writer, without their ADTS headers. It stops at what it cannot parse.
func ListAudioFrames(segment []byte) (frames [][]byte) {
	for stream := readStream(segment, audioPID); bitstream.HasADTSHeader(stream); {
		size := int(stream[3]&3)<<11 | int(stream[4])<<3 | int(stream[5])>>5
		if size <= bitstream.ADTSHeaderSize || size > len(stream) {
			break
		}
		frames, stream = append(frames, stream[bitstream.ADTSHeaderSize:size]), stream[size:]
	}
	return frames
}

// readStream returns the elementary stream of pid.
func readStream(segment []byte, pid int) []byte {
	stream := make([]byte, 0, len(segment))
	for packet := range slices.Chunk(segment, packetSize) {
		if len(packet) < packetSize || int(packet[1]&0x1f)<<8|int(packet[2]) != pid {
			continue
		}
		start := 4
		if packet[3]&0x20 != 0 {
			start += 1 + int(packet[4])
		}
		if packet[1]&0x40 != 0 && start+8 < packetSize {
			start += 9 + int(packet[start+8])
		}
		stream = append(stream, packet[min(start, packetSize):]...)
	}
	return stream
}
