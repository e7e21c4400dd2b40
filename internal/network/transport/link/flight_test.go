package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripOfAnIdleLinkRecoversAfterADelay(t *testing.T) {
	n := newNetwork(t, 0)
	n.during(2*time.Second, 20*time.Second, conditions{delay: time.Second})
	watcher, _ := n.connect(40 * ms)
	n.repeat(n.now, 100*ms, watcher.watch)
	n.runUntil(19 * time.Second)
	require.Greater(t, watcher.getStatus().RTT, 500*ms)
	n.runUntil(25 * time.Second)
	require.Less(t, watcher.getStatus().RTT, 50*ms)
}
