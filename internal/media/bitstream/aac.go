package bitstream

// Syntactic element identifiers (ISO 14496-3, table 4.85).
const (
	elementSingle       = 0
	elementPair         = 1
	elementLowFrequency = 3
	elementEnd          = 7
)

// elementsByChannelConfig follows ISO 14496-3, table 1.19.
var elementsByChannelConfig = [8][]uint64{
	1: {elementSingle},
	2: {elementPair},
	3: {elementSingle, elementPair},
	4: {elementSingle, elementPair, elementSingle},
	5: {elementSingle, elementPair, elementPair},
	6: {elementSingle, elementPair, elementPair, elementLowFrequency},
	7: {elementSingle, elementPair, elementPair, elementPair, elementLowFrequency},
}

// EncodeSilence returns one silent AAC-LC frame for a channel configuration from 1 to 7.
func EncodeSilence(channelConfig uint8) []byte {
	var frame writer
	var instanceTags [elementEnd]uint64
	writeEmptyChannel := func() {
		frame.writeBits(100, 8) // global_gain
		frame.writeBits(0, 14)  // one long window with max_sfb 0, no tools
	}
	for _, element := range elementsByChannelConfig[channelConfig&7] {
		frame.writeBits(element<<4|instanceTags[element], 7)
		instanceTags[element]++
		if element == elementPair {
			frame.writeBits(0, 1) // common_window
			writeEmptyChannel()
		}
		writeEmptyChannel()
	}
	frame.writeBits(elementEnd, 3)
	return frame.buffer
}

// EncodeTone returns one mono AAC-LC frame, for 32 to 48 kHz, with a single
// spectral line near 400 Hz. Repeated, it gives a continuous quiet tone.
// Each step of gain adds 1.5 dB.
func EncodeTone(gain uint8) []byte {
	var frame writer
	frame.writeBits(elementSingle<<4, 7)
	frame.writeBits(180+uint64(gain), 8) // global_gain
	frame.writeBits(5<<1, 11)            // one long window with max_sfb 5
	frame.writeBits(0<<5|4, 9)           // four bands with codebook 0
	frame.writeBits(1<<5|1, 9)           // one band with codebook 1
	frame.writeBits(0, 4)                // scale factor unchanged, no tools
	frame.writeBits(0b10000, 5)          // one coefficient of magnitude 1
	frame.writeBits(elementEnd, 3)
	return frame.buffer
}
