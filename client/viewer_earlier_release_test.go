package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

func TestViewerDoesNotPlayALaterShowOfAnOriginOfAnEarlierRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-31", func(t *testing.T) {
		// The viewer joins at index 47, and is offline from about index 67 to 167.
		testProtocols(t, func(t *testing.T, v *viewing) {
			v.show.secondShowIndex, v.show.omitsShowStart = 100, true
			v.play(4 * time.Second)
			v.partitionLastMile(20 * time.Second)
			defer time.AfterFunc(time.Minute, v.stop).Stop()
			require.NoError(t, <-v.result)
			assert.Less(t, v.audio[len(v.audio)-1].Index, v.show.secondShowIndex, "the last audio part that the viewer played")
		})
	})
}
