package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
)

func TestAudioGetsTheTransferRateOfABusyNodeBeforeVideo(t *testing.T) {
	n := newLoadedNode()
	n.run(5*time.Second, 1, false)
	s, audioBytes, videoBytes := n.becomeOrigin(), 0, 0
	for range 200 {
		n.run(timerInterval, 1, false)
		videoBytes += n.machine.TakeBacklogCredit(s.id, 1<<30)
		audioBytes += n.machine.TakeAudioBacklogCredit(s.id, 28<<10)
	}
	require.LessOrEqual(t, videoBytes, minBacklogGrant)
	require.InEpsilon(t, 20*n.machine.GetTransferRate()*partBytes, audioBytes, 0.1)
}

func TestMinuteOfEveryHostsBacklogIsSavedInTimeAt80PercentLoad(t *testing.T) {
	n := newLoadedNode()
	n.run(10*time.Second, 0.8, true)
	// A backlog does not age while it waits for credit, for up to media.MaxBacklogDelay.
	require.GreaterOrEqual(t, n.machine.GetTransferRate()*(media.MaxBacklogDelay/4).Seconds(), loadedPartRate*time.Minute.Seconds())
}
