package edge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// The origin continues a rendition that its host has stopped with blank pictures for 6 s.
func TestBlankRenditionIsUnavailableWhileAnotherHasPictures(t *testing.T) {
	f := newFixture(t, servicetest.Options{})
	listAvailable := func(isTopBlank, isLowBlank bool) [2]bool {
		for range absentEntries {
			entry := f.timeline.Next()
			entry.Tracks[1].IsBlank, entry.Tracks[2].IsBlank = isTopBlank, isLowBlank
			f.putEntry(entry)
		}
		f.putEntry(f.timeline.Next()) // The previous entry is published by now.
		available := f.openChannel().view.Load().available
		return [2]bool{available.Contains(topTrack), available.Contains(lowTrack)}
	}
	require.Equal(t, [2]bool{true, true}, listAvailable(true, true))
	require.Equal(t, [2]bool{false, true}, listAvailable(true, false))
}

func TestAdaptiveResponseExceedsItsLimitOnlyWithoutALowerRendition(t *testing.T) {
	f := newStreamingFixture(t)
	f.exchange.push.request.MaxRendition = lowTrack
	listRungs := func(offered media.TrackSet) [2]bool {
		f.exchange.push.offered = offered
		ladder := f.exchange.buildLadder(f.channel.view.Load().newest().formats, f.service.now())
		return [2]bool{ladder[0] > 0, ladder[1] > 0}
	}
	require.Equal(t, [2]bool{false, true}, listRungs(media.TrackSet(0).With(topTrack).With(lowTrack)))
	require.Equal(t, [2]bool{true, false}, listRungs(media.TrackSet(0).With(topTrack)))
}

// Derived frames have the numbers of their source, which may be above or below the host's own on the same track.
func TestEveryPartIsSentOnATrackThatChangesBetweenDerivedAndTheHosts(t *testing.T) {
	for _, derivedOffset := range []int64{500, -500} {
		f := newStreamingFixture(t)
		for _, isDerived := range []bool{true, true, false, false, true, false} {
			entry, parts := f.feed.cutEntry(modelCut{maxStepCount: 5})
			if trackEntry := &entry.Tracks[1]; isDerived {
				trackEntry.IsDerived, trackEntry.FirstFrame = true, uint64(int64(trackEntry.FirstFrame)+derivedOffset)
			}
			f.channel.PutEntry(entry, parts[media.TrackAudio])
			f.channel.PutVideo(topTrack, entry.Index, parts[topTrack])
			f.expect("entry", "audio part", "v0 part")
		}
	}
}
