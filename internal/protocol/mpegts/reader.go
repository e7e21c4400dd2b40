package mpegts

import (
	"bytes"
	"slices"
)

// PreservesNALUnit reports whether ListNALUnits returns unit as it was written, which holds for every valid one.
func PreservesNALUnit(unit []byte) bool { return !bytes.Contains(unit, startCode) }

// ListNALUnits returns the NAL units of the video in a segment from Writer. It skips what it cannot parse.
func ListNALUnits(segment []byte) [][]byte {
	stream := make([]byte, 0, len(segment))
	for packet := range slices.Chunk(segment, packetSize) {
		if len(packet) < packetSize || int(packet[1]&0x1f)<<8|int(packet[2]) != videoPID {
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
	return bytes.Split(stream, startCode)[1:]
}
