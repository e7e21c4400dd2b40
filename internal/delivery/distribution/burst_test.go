package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestVideoOfABurstOfEntriesIsNotReportedAsShed(t *testing.T) {
	simulate(t, 1, func(s *simulation) {
		h := s.startHost(testChannel)
		v := s.startViewer("b-edge-0", testChannel, topDemand)
		time.Sleep(3 * time.Second)
		h.burstInterval.Store(int64(2 * time.Second))
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, allTracks, v.Available())
		}
		require.Empty(t, v.listMissing(topTrack, media.FirstIndex(0), h.newest.Load()-12))
	})
}
