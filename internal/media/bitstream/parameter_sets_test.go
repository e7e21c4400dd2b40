package bitstream

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheParameterSetsThatADecoderKeepsRemain(t *testing.T) {
	outdated, current := NewVideoWriter(160, 96), NewVideoWriter(320, 192)
	// The bits 010 after the level are seq_parameter_set_id 1.
	otherSPS := []byte{0x67, 0x64, 0x00, 0x0d, 0x4b, 0x2d, 0x02, 0x83, 0x3f, 0x3e, 0x02, 0x20, 0x00, 0x00, 0x03, 0x00, 0x20, 0x00, 0x00, 0x07, 0x81, 0xe2, 0x85, 0x54}
	otherPPS := encodePictureSet(1, 1)
	for name, test := range map[string]struct{ sequenceSets, pictureSets, expectedSequenceSets, expectedPictureSets [][]byte }{
		"one identifier":          {[][]byte{outdated.sps, current.sps}, [][]byte{current.pps}, [][]byte{current.sps}, [][]byte{current.pps}},
		"an SPS without a PPS":    {[][]byte{outdated.sps, otherSPS}, [][]byte{otherPPS}, [][]byte{otherSPS}, [][]byte{otherPPS}},
		"two pairs":               {[][]byte{outdated.sps, otherSPS}, [][]byte{outdated.pps, otherPPS}, [][]byte{otherSPS, outdated.sps}, [][]byte{otherPPS, outdated.pps}},
		"a repeated PPS":          {[][]byte{current.sps}, [][]byte{current.pps, current.pps}, [][]byte{current.sps}, [][]byte{current.pps}},
		"two PPS of the same SPS": {[][]byte{current.sps}, [][]byte{current.pps, encodePictureSet(1, 0)}, [][]byte{current.sps}, [][]byte{current.pps, encodePictureSet(1, 0)}},
	} {
		reduced := RemoveOutdatedSets(encodeAVCConfigLists(test.sequenceSets, test.pictureSets))
		assert.Equal(t, encodeAVCConfigLists(test.expectedSequenceSets, test.expectedPictureSets), reduced, name)
	}
}
