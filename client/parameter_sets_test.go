package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media/bitstream"
)

func TestKeyframesGetThePPSThatChangedInBand(t *testing.T) {
	video := bitstream.NewVideoWriter(32, 32)
	config := &TrackConfig{Track: VideoTrack(0), Data: video.EncodeConfig()}
	sps := slices.Collect(bitstream.NALUnits(video.AppendParameterSets(nil)))[0]
	keyframe, delta, changedPPS := video.EncodeKeyframe(0, nil), video.EncodeDeltaFrame(1, nil), []byte{0x68, 0xee, 0x3c, 0x80}
	var tracker inBandSets
	for index, step := range []struct{ written, expected [][]byte }{
		{[][]byte{keyframe}, [][]byte{keyframe}},
		{[][]byte{changedPPS, delta}, [][]byte{changedPPS, delta}},
		{[][]byte{keyframe}, [][]byte{sps, changedPPS, keyframe}},
		{[][]byte{sps, keyframe}, [][]byte{sps, changedPPS, keyframe}},
	} {
		frame := HostFrame{Track: config.Track, Keyframe: index != 1, Data: bitstream.JoinNALUnits(step.written)}
		assert.Equal(t, bitstream.JoinNALUnits(step.expected), tracker.completeFrame(frame, config), "frame %d", index)
	}
}
