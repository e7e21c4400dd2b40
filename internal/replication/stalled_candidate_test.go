package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
)

func TestVotersReplaceACandidateThatTheirVotesDoNotReach(t *testing.T) {
	knownbug.ExpectFailure(t, "LIVE-1", func(t *testing.T) {
		s := startQuietStream(t)
		s.findNode("b").links["a"].heldUntil, s.findNode("c").links["a"].heldUntil = time.Hour, time.Hour
		candidate := s.findNode("a").machine
		candidate.streams[simulatedStream].stepDown()
		for range 50 {
			candidate.RequestOrigin(simulatedStream)
			s.advance(100 * time.Millisecond)
		}
		require.NotNil(t, s.findOrigin())
	})
}
