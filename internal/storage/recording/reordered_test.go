package recording

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

func TestReorderedPicturesAtALowFrameRateKeepTheirOrderAcrossGenerations(t *testing.T) {
	for _, frameRate := range []int{2, 3, 4, 5, 6, 8} {
		for end := 2 * time.Second; end < 4*time.Second; end += 170 * time.Millisecond {
			for _, resentCount := range []int{0, 2} {
				t.Run(fmt.Sprint(frameRate, " ", end, " ", resentCount), func(t *testing.T) {
					store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}, reorderedFrameRate: frameRate}
					store.cutGeneration(0, publish.Start{}, 0, end)
					var start publish.Start
					start.FirstUnacknowledged[media.TrackIndex] = 1
					for _, track := range []media.Track{media.TrackAudio, media.TrackVideo0} {
						start.FirstUnacknowledged[track] = store.countFrames(track, len(store.records)-resentCount)
					}
					finishSession(store.cutGeneration(1, start, 6*time.Second, 8*time.Second), true, showStart.Add(8*time.Second))
					indexes, _ := store.exportHostFrames(time.Time{})
					require.Len(t, indexes[0], 8*frameRate)
					require.IsIncreasing(t, indexes[0])
				})
			}
		}
	}
}
