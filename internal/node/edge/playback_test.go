package edge

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestStallWithinAViewerSampleHoldsEveryHLSViewer(t *testing.T) {
	var state playback
	takeViewerSample := func(entryCount, viewerCount int) playbackViewerSample {
		return state.takeViewerSample(&view{}, &channelViewerSample{
			channelDelays: channelDelays{entryCount: entryCount}, hlsViewers: viewerCounts{media.TrackAudio: viewerCount},
		})
	}
	takeViewerSample(nominalPartsPerViewerSample, 100)
	takeViewerSample(2, 40)
	assert.Equal(t, 100, takeViewerSample(0, 0).heldHLSViewers)
	takeViewerSample(nominalPartsPerViewerSample, 60)
	assert.Equal(t, 60, takeViewerSample(0, 0).heldHLSViewers)
}

func TestViewersWhoWaitForTheNextShowAreNotReported(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	f.isViewerSampleManual.Store(true)
	countChannels := func() int {
		var report plan.Report
		f.service.takeViewerSample(f.service.now())
		f.service.fillReport(&report)
		return len(report.Channels)
	}
	f.putParts(3)
	assert.Equal(t, 1, countChannels())
	f.putLastEntry()
	f.openPush("push?tracks=audio,v0")
	assert.Zero(t, countChannels())
}
