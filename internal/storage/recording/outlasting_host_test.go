package recording

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/protocol/publish"
)

// The successor captures from 2 s to 4 s offline, and replaces the first host at 10 s.
func TestTimeOffAirStartsAfterTheFramesOfAHostThatOutlastsItsSuccessor(t *testing.T) {
	store := &cutStore{t: t, payloads: map[media.PartKey][]byte{}}
	cutter := store.newCutter(0, showStart)
	publishSession(t, cutter, showStart, 10*time.Second)
	publishBacklog(t, cutter, showStart.Add(2*time.Second), 2*time.Second, 8*time.Second, func(publish.Frame) bool { return true })
	cutter.Finish(true, showStart.Add(10*time.Second))
	publishSession(t, cutter, showStart.Add(20*time.Second), 2*time.Second)

	for _, to := range []time.Duration{15 * time.Second, 30 * time.Second} {
		manifest, err := store.exportManifest(showStart, showStart.Add(to))
		require.NoError(t, err)
		require.Empty(t, listGapTracks(manifest, showStart.Add(7*time.Second)), "until %s", to)
		require.ElementsMatch(t, []string{"audio off_air", "v0 off_air"}, listGapTracks(manifest, showStart.Add(12*time.Second)), "until %s", to)
	}
}
