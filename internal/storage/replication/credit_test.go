package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/testbed/knownbug"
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

func requireMinuteOfBacklogIsSavedWithin(t *testing.T, duration time.Duration) {
	n := newLoadedNode()
	n.run(10*time.Second, 0.8, true)
	require.GreaterOrEqual(t, n.machine.GetTransferRate()*duration.Seconds(), loadedPartRate*time.Minute.Seconds())
}

// A backlog does not age while it waits for credit, for up to media.MaxBacklogDelay.
func TestMinuteOfEveryHostsBacklogIsSavedInTimeAt80PercentLoad(t *testing.T) {
	requireMinuteOfBacklogIsSavedWithin(t, media.MaxBacklogDelay/4)
}

// A publisher or gateway of release 5237dcef keeps its backlog for 5 minutes, also while it waits for credit.
func TestMinuteOfEarlierHostsBacklogIsSavedInTimeAt80PercentLoad(t *testing.T) {
	knownbug.ExpectFailure(t, "LOSS-37", func(t *testing.T) { requireMinuteOfBacklogIsSavedWithin(t, 5*time.Minute) })
}
