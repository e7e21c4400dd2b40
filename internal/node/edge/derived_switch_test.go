package edge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/push"
)

func TestStreamedResponseChangesToADerivedRenditionAtAKeyframe(t *testing.T) {
	const stepsPerEntry = 5
	for derivedLag := range 3 {
		f := newStreamingFixture(t)
		f.exchange.push.request.AllowsSubstitute = true
		f.source.withdrawnTracks.Store(1 << topTrack)
		var derivedParts [][]byte
		var tracks []media.Track
		poll := func() {
			for _, message := range pollMessages(t, f.exchange) {
				switch message := message.(type) {
				case push.Gap:
					require.Failf(t, "the change has a gap", "%+v with a lag of %d entries", message, derivedLag)
				case push.Part:
					if message.Track.IsVideo() {
						tracks = append(tracks, message.Track)
					}
				}
			}
		}
		for range 3 * modelKeyframeInterval / stepsPerEntry {
			for range stepsPerEntry {
				f.clock.Add(int64(getModelTime(1)))
				f.channel.PutChunk(f.feed.streamChunk(media.TrackAudio, 1))
				f.channel.PutChunk(f.feed.streamChunk(topTrack, 1))
				poll()
			}
			entry, parts := f.feed.cutEntry(modelCut{maxStepCount: stepsPerEntry})
			entry.Tracks[2].IsDerived = true
			f.channel.PutEntry(entry, parts[media.TrackAudio])
			f.channel.PutVideo(topTrack, entry.Index, parts[topTrack])
			poll()
			if derivedParts = append(derivedParts, parts[lowTrack]); len(derivedParts) > derivedLag {
				f.channel.PutVideo(lowTrack, entry.Index-uint64(derivedLag), derivedParts[len(derivedParts)-1-derivedLag])
				poll()
			}
		}
		require.Equal(t, lowTrack, tracks[len(tracks)-1], "the last part's track with a lag of %d entries", derivedLag)
	}
}
