package edge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
)

func TestStallWithinACensusHoldsEveryHLSViewer(t *testing.T) {
	var state playback
	takeCensus := func(entryCount, viewerCount int) playbackCensus {
		return state.takeCensus(&view{}, &channelCensus{
			channelDelays: channelDelays{entryCount: entryCount}, hlsViewers: viewerCounts{media.TrackAudio: viewerCount},
		})
	}
	takeCensus(nominalPartsPerCensus, 100)
	takeCensus(2, 40)
	assert.Equal(t, 100, takeCensus(0, 0).heldHLSViewers)
	takeCensus(nominalPartsPerCensus, 60)
	assert.Equal(t, 60, takeCensus(0, 0).heldHLSViewers)
}
