package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/knownbug"
)

// TestPacketSizeFollowsThePath allows larger packets while the cap has a queue.
func TestPacketsHaveAtMost1500BytesUnderASevereCap(t *testing.T) {
	knownbug.ExpectFailure(t, "K62", func(t *testing.T) {
		n, w := followPathMTUs(t)
		n.forward.mbps = twiceTheAudio(16)
		n.runUntil(n.now + 5*time.Second)
		require.LessOrEqual(t, w.sender.connection.getPacketSize(), 1500)
	})
}
