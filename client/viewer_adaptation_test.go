package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sobel-market/livedge/client"
	"github.com/sobel-market/livedge/internal/media"
)

// testAdaptation is testChunks with an edge "a" that adapts.
func testAdaptation(t *testing.T, test func(*testing.T, *viewing, *mockEdge)) {
	testChunks(t, func(t *testing.T, v *viewing) {
		v.show.edges["a"].adapts, v.initialBandwidth = true, 20_000_000
		v.show.edges["a"].sessionRoundTrip = time.Second
		v.createViewer(v.protocol)
		test(t, v, v.show.edges["a"])
	})
}

func TestViewerFollowsTheEdgeInOneResponse(t *testing.T) {
	testAdaptation(t, func(t *testing.T, v *viewing, edge *mockEdge) {
		v.play(3 * time.Second)
		for _, track := range []media.Track{media.VideoTrack(2), media.TrackAudio, media.VideoTrack(2), media.VideoTrack(1)} {
			edge.nextTrack.Store(uint32(track))
			time.Sleep(5 * time.Second)
		}
		v.finish(0)
		assert.Equal(t, []client.Rung{0, 2, client.RungAudioOnly, 2, 1}, v.rungs)
		assert.Equal(t, 1, v.pushCount)
		assertGapAtMost(t, 0, v.audio)
		assert.True(t, v.isConsecutive(media.TrackAudio))
		assert.True(t, slices.IsSortedFunc(v.video, func(a, b client.ViewerPlayed) int { return int(a.MediaStart - b.MediaStart) }), "a rewind shows no frame twice")
	})
}

// An open-ended gap ends at any later part, which an overlapping response may deliver.
func TestViewerReportsTheVideoThatItMissedOnAudioOnly(t *testing.T) {
	testAdaptation(t, func(t *testing.T, v *viewing, edge *mockEdge) {
		v.play(3 * time.Second)
		for _, track := range []media.Track{media.TrackAudio, media.VideoTrack(2)} {
			edge.nextTrack.Store(uint32(track))
			time.Sleep(3 * time.Second)
		}
		v.finish(0)
		for position, index := range v.videoIndexes[1:] {
			previous := v.videoIndexes[position]
			isReported := slices.ContainsFunc(v.gaps, func(gap client.ViewerGap) bool { return gap.From <= previous+1 && gap.To == index-1 })
			assert.True(t, index <= previous+1 || isReported, "video part %d follows %d, with the gaps %v", index, previous, v.gaps)
		}
	})
}

func TestViewerStepsDownByItselfBehindAProxy(t *testing.T) {
	testStepDownBehindAProxy(t, 0, 1500*time.Millisecond)
}

func TestViewerStepsDownByItselfBehindAProxyThatTheRoundTripsHide(t *testing.T) {
	testStepDownBehindAProxy(t, time.Second, 2*time.Second)
}

func testStepDownBehindAProxy(t *testing.T, sessionRoundTrip, maxGap time.Duration) {
	for mbps, expected := range map[float64]client.Rung{1.6: 1, 0.8: 2, 0.2: client.RungAudioOnly} {
		testAdaptation(t, func(t *testing.T, v *viewing, edge *mockEdge) {
			edge.sessionRoundTrip = sessionRoundTrip
			v.play(3 * time.Second)
			v.lastMile.SetProfile(newLastMileProfile(mbps))
			time.Sleep(8 * time.Second)
			assert.Contains(t, []client.Rung{expected, max(expected, 0) + 1}, v.viewer.Status().Rung, "at %g Mbit/s", mbps)
			v.finish(0)
			assertGapAtMost(t, maxGap, v.audio)
		})
	}
}

func TestViewerSelectsTheRenditionAfterAMoveToAnEdgeThatDoesNotAdapt(t *testing.T) {
	testAdaptation(t, func(t *testing.T, v *viewing, edge *mockEdge) {
		edge.nextTrack.Store(uint32(media.VideoTrack(2)))
		v.play(3 * time.Second)
		edge.isDraining.Store(true)
		v.finish(8 * time.Second)
		assert.Equal(t, []string{"http://a", "http://b"}, v.edgeURLs)
		assert.Equal(t, client.Rung(0), v.rungs[len(v.rungs)-1])
		assertGapAtMost(t, 0, v.audio)
	})
}
