package srt

import (
	"bytes"
	"slices"

	"github.com/asticode/go-astits"
)

const (
	packetSize = astits.MpegTsPacketSize
	syncByte   = 0x47
	// maxDatagramPackets is the packets in the largest SRT payload, with the one that its start cuts.
	maxDatagramPackets = 9
)

// packetStrides are the distances between packets: plain, with the timestamps of M2TS, and with Reed-Solomon parity.
var packetStrides = []int{packetSize, packetSize + 4, packetSize + 16}

// packetSplitter finds the packets of a transport stream, whose datagrams may end anywhere.
type packetSplitter struct {
	data []byte
	// stride is 0 until three packets have shown it. gapSize is the bytes before the next packet.
	stride, gapSize int
	isSynchronized  bool
	// hasLostSync is true once a packet was not where it was due. Those before it may have been none.
	hasLostSync bool
	// skippedBytes counts the input that is no packet.
	skippedBytes int
}

func (s *packetSplitter) addDatagram(data []byte, followsLoss bool) {
	if followsLoss {
		s.data, s.gapSize, s.isSynchronized = nil, 0, false
	}
	if len(s.data) == 0 {
		s.data = slices.Clip(data)
	} else {
		s.data = append(s.data, data...)
	}
}

func (s *packetSplitter) skipBytes(count int) {
	s.data, s.skippedBytes = s.data[count:], s.skippedBytes+count
}

// takePacket returns nil if the next packet is incomplete.
func (s *packetSplitter) takePacket() (packet []byte) {
	gapSize := min(s.gapSize, len(s.data))
	s.data, s.gapSize = s.data[gapSize:], s.gapSize-gapSize
	for len(s.data) >= packetSize {
		if s.data[0] != syncByte {
			position := bytes.IndexByte(s.data, syncByte)
			if s.hasLostSync, s.isSynchronized = s.hasLostSync || s.isSynchronized, false; position < 0 {
				position = len(s.data)
			}
			s.skipBytes(position)
			continue
		}
		if s.stride == 0 && len(s.data) <= 2*slices.Max(packetStrides) {
			return nil
		} else if s.isSynchronized = s.isSynchronized || s.confirmSyncByte(); s.isSynchronized {
			packet, s.data, s.gapSize = s.data[:packetSize], s.data[packetSize:], s.stride-packetSize
			return packet
		}
		s.skipBytes(1)
	}
	return nil
}

// confirmSyncByte reports whether the next two packets, as far as they have arrived, follow the first byte of s.data.
func (s *packetSplitter) confirmSyncByte() bool {
	isSyncByte := func(position int) bool { return position >= len(s.data) || s.data[position] == syncByte }
	for _, stride := range packetStrides {
		if (s.stride == 0 || s.stride == stride) && isSyncByte(stride) && isSyncByte(2*stride) {
			s.stride = stride
			return true
		}
	}
	return false
}

// packetHeader is that of a transport packet, with its adaptation field (ISO 13818-1, 2.4.3.2 and 2.4.3.4).
type packetHeader struct {
	pid                                 uint16
	counter                             byte
	isDamaged, isStart, isDiscontinuity bool
	// hasStuffing is true if the multiplexer had too little data to fill the packet.
	hasStuffing bool
}

func parsePacket(packet []byte) (header packetHeader, payload []byte) {
	const clockFlag, originalClockFlag, spliceFlag, variableFlags, clockSize = 0x10, 0x08, 0x04, 0x03, 6
	header = packetHeader{pid: uint16(packet[1]&0x1f)<<8 | uint16(packet[2]), counter: packet[3] & 0xf, isDamaged: packet[1]&0x80 != 0, isStart: packet[1]&0x40 != 0}
	if payload = packet[4:]; packet[3]&0x20 != 0 {
		size, flags := int(payload[0]), payload[1]
		if size == 0 {
			flags = 0
		}
		usedSize := 1 + clockSize*int(flags&clockFlag/clockFlag+flags&originalClockFlag/originalClockFlag) + int(flags&spliceFlag/spliceFlag)
		header.isDiscontinuity, header.hasStuffing = flags&0x80 != 0, flags == 0 || flags&variableFlags == 0 && size > usedSize
		payload = payload[min(1+size, len(payload)):]
	}
	if packet[3]&0x10 == 0 {
		return header, nil
	}
	return header, payload
}
