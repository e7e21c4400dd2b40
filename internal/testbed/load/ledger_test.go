package load

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
)

func TestRangesAroundADiscardedFrameAreOnePart(t *testing.T) {
	var parts []acknowledgedPart
	ledger := newFrameLedger(0, func(part acknowledgedPart) { parts = append(parts, part) })
	for number := range uint64(5) {
		ledger.pending[frameKey{media.TrackAudio, number}] = sentFrame{index: 100 + number, hash: 10 + number}
	}
	for _, saved := range []client.Acknowledgement{
		{PartIndex: 7, FirstFrame: 0, FrameCount: 1}, {PartIndex: 7, FirstFrame: 2, FrameCount: 2}, {PartIndex: 8, FirstFrame: 4, FrameCount: 1},
	} {
		saved.Track = media.TrackAudio
		ledger.addSavedRange(saved, 0)
	}
	ledger.closeParts()
	assert.Equal(t, []acknowledgedPart{
		{track: media.TrackAudio, index: 7, firstFrame: 100, frameCount: 3, digest: chainDigest(chainDigest(chainDigest(0, 10), 12), 13)},
		{track: media.TrackAudio, index: 8, firstFrame: 104, frameCount: 1, digest: chainDigest(0, 14)},
	}, parts)
}
