package edge

import (
	"testing"
	"time"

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

func TestShortfallFollowsWhatReachesTheNode(t *testing.T) {
	const entryCount = 5
	video := media.TrackSet(0).With(media.TrackVideo0)
	changeSlots := func(change func(*slot)) func(*view) {
		return func(current *view) {
			for _, slot := range current.window {
				change(slot)
			}
		}
	}
	for name, test := range map[string]struct {
		change   func(*view)
		expected plan.Shortfall
	}{
		"everything arrives": {func(*view) {}, plan.ShortfallNone},
		"viewers request no video": {func(current *view) {
			current.demandedTracks = 0
			changeSlots(func(s *slot) { s.tracks[media.TrackVideo0].part.Store(nil) })(current)
		}, plan.ShortfallNone},
		"the show has no video": {func(current *view) {
			current.available = 0
			changeSlots(func(s *slot) { s.entry.Tracks = nil })(current)
		}, plan.ShortfallNone},
		"the host is silent":      {changeSlots(func(s *slot) { s.entry.Hold = true }), plan.ShortfallHost},
		"the host sends no video": {changeSlots(func(s *slot) { s.entry.Tracks[0].Present = false }), plan.ShortfallHost},
		"the origin sheds video":  {changeSlots(func(s *slot) { s.entry.Tracks[0].Present, s.entry.IsShed = false, true }), plan.ShortfallDelivery},
		"video is withheld":       {func(current *view) { current.available = 0 }, plan.ShortfallDelivery},
		"video does not arrive":   {changeSlots(func(s *slot) { s.tracks[media.TrackVideo0].part.Store(nil) }), plan.ShortfallDelivery},
		"no entry arrives":        {func(current *view) { current.window = nil }, plan.ShortfallDelivery},
	} {
		current := &view{demandedTracks: video, available: video}
		for index := range 2 * entryCount {
			arrivalTime := time.Unix(int64(1000+index), 0)
			added := &slot{arrivalTime: arrivalTime, entry: &media.IndexEntry{Index: uint64(index), Tracks: []media.TrackEntry{{Track: media.TrackVideo0, Present: true}}}}
			added.tracks[media.TrackVideo0].deadline.Store(arrivalTime.Add(videoTimeout).UnixNano())
			added.tracks[media.TrackVideo0].part.Store(&part{})
			current.window = append(current.window, added)
		}
		test.change(current)
		assert.Equal(t, test.expected, current.findShortfall(entryCount), name)
	}
}

func TestMissingEntriesAreAShortfallAfterTheHoldDelay(t *testing.T) {
	var state playback
	for _, expected := range []plan.Shortfall{plan.ShortfallNone, plan.ShortfallNone, plan.ShortfallDelivery, plan.ShortfallDelivery} {
		assert.Equal(t, expected, state.takeViewerSample(&view{}, &channelViewerSample{}).shortfall)
	}
}
