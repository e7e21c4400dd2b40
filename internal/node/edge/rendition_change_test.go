package edge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/protocol/push"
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

func TestAdaptiveResponseCarriesAHigherRenditionWhileTheLowestIsAbsent(t *testing.T) {
	f := newStreamingFixture(t)
	socket := &idealSocket{}
	e := &exchange{service: f.service, channel: f.channel}
	e.startTime, e.resource, e.join = f.service.now(), resourcePush, &joinRequest{socket: socket}
	require.Nil(t, e.startPush([]byte("tracks=audio,v1&adapt=v1")))
	// playEntries returns the track of the last video part.
	playEntries := func(count int, absent media.TrackSet) (track media.Track) {
		for range count {
			entry, parts := f.feed.cutEntry(modelCut{maxStepCount: 5, absent: absent})
			f.clock.Add(int64(entry.Duration))
			f.channel.PutEntry(entry, parts[media.TrackAudio])
			for _, video := range []media.Track{topTrack, lowTrack} {
				if parts[video] != nil {
					f.channel.PutVideo(video, entry.Index, parts[video])
				}
			}
			for _, message := range pollMessages(t, e) {
				if part, isPart := message.(push.Part); isPart && part.Track.IsVideo() {
					track = part.Track
				}
			}
		}
		return track
	}
	const keyframeEntries, timeoutEntries = modelKeyframeInterval / 5, 4 * modelStepsPerSecond / 5
	absent := media.TrackSet(0).With(lowTrack)
	require.Equal(t, lowTrack, playEntries(2*keyframeEntries, 0))
	for range 2 {
		require.Zero(t, playEntries(absentEntries+keyframeEntries, absent), "a pause causes no step up on an unmeasured path")
		require.Equal(t, lowTrack, playEntries(presentEntries+2*keyframeEntries, 0))
		require.Equal(t, topTrack, playEntries(absentEntries+timeoutEntries+keyframeEntries, absent))
		require.Equal(t, lowTrack, playEntries(presentEntries+2*keyframeEntries, 0), "the limit applies again")
	}
}
