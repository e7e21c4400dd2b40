package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/knownbug"
)

// TestSharesConvergeByPriority requires only 80% in this case.
func TestNearLinkGets90PercentBesideAFarLadder(t *testing.T) {
	knownbug.ExpectFailure(t, "K63", func(t *testing.T) {
		const end = 34 * time.Second
		n := newNetwork(t, 0)
		n.during(faultStart, Never, conditions{mbps: 30})
		near := n.startWorkload(16 * ms)
		near.addChannels(20, ladder[:1])
		n.startWorkload(250*ms).addChannels(20, ladder)
		n.runUntil(end + 2*time.Second)
		require.GreaterOrEqual(t, summarize([]*workload{near}, Video, faultStart+convergenceTime, end).rankMbps[0], 9.0)
	})
}

// TestPacketSizeFollowsThePath allows 8,800 bytes under the cap.
func TestPacketsHaveAtMost1500BytesUnderASevereCap(t *testing.T) {
	knownbug.ExpectFailure(t, "K62", func(t *testing.T) {
		n, w := followPathMTUs(t)
		n.forward.mbps = twiceTheAudio(16)
		n.runUntil(n.now + 5*time.Second)
		require.LessOrEqual(t, w.sender.connection.getPacketSize(), 1500)
	})
}
