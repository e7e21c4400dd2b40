package edge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/plan"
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

func TestViewersWhoWaitForTheNextShowAreNotReported(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isCensusManual.Store(true)
	countChannels := func() int {
		var report plan.Report
		f.service.takeCensus(f.service.now())
		f.service.fillReport(&report)
		return len(report.Channels)
	}
	f.putParts(3)
	assert.Equal(t, 1, countChannels())
	f.putLastEntry()
	f.openPush("push?tracks=audio,v0")
	assert.Zero(t, countChannels())
}
