package bitstream

import (
	"iter"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// RecoveryPointType is the SEI payload type of a recovery point (H.264, D.1.8).
	RecoveryPointType = 6
	// userDataType is the SEI payload type of unregistered user data (H.264, D.1.7).
	userDataType = 5
	// maxUserDataSize admits time codes and identifiers, and neither padding nor an encoder's description of itself.
	maxUserDataSize = 128
	// maxScannedSEIBytes is the start of an SEI NAL unit in which ExtractUserData looks.
	maxScannedSEIBytes = 1024
)

// RecoveryPointUnit is an SEI NAL unit that declares its own picture a recovery point.
var RecoveryPointUnit = []byte{byte(h264.NALUTypeSEI), RecoveryPointType, 1, 0x84, 0x80}

// SEIMessages iterates over the types and payloads of an SEI NAL unit (H.264, 7.3.2.3). The last payload may be truncated.
func SEIMessages(unit []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		remaining := h264.EmulationPreventionRemove(unit[1:])
		readNumber := func() (number int) {
			for digit := 0xff; digit == 0xff && len(remaining) > 0; remaining = remaining[1:] {
				digit = int(remaining[0])
				number += digit
			}
			return number
		}
		for len(remaining) > 2 {
			payloadType := readNumber()
			size := readNumber()
			if size = min(size, len(remaining)); !yield(payloadType, remaining[:size]) {
				return
			}
			remaining = remaining[size:]
		}
	}
}

// ExtractUserData returns a length-prefixed SEI NAL unit with the first short message of unregistered user data in accessUnit, or nil.
func ExtractUserData(accessUnit []byte) []byte {
	for unit := range NALUnits(accessUnit) {
		if GetUnitType(unit) != h264.NALUTypeSEI {
			continue
		}
		for payloadType, payload := range SEIMessages(unit[:min(len(unit), maxScannedSEIBytes)]) {
			if len(payload) > maxUserDataSize {
				break // The scanned bytes may end in the next message.
			} else if payloadType == userDataType {
				message := writer{buffer: append([]byte{byte(h264.NALUTypeSEI), userDataType, byte(len(payload))}, payload...)}
				return AppendNALUnit(nil, finishNALUnit(&message))
			}
		}
	}
	return nil
}
