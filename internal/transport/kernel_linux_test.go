package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/node/service/servicetest"
	"github.com/sobel-market/livedge/internal/transport"
)

func TestPeerWhoseDataWaitsInTheKernelIsHeard(t *testing.T) {
	t.Parallel()
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	watcher := nodes.Node("a").Transport
	isBlocked, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	watcher.Handle(testKind, func(string, []byte, []byte) {
		close(isBlocked)
		<-release
	})
	require.Eventually(t, func() bool { return watcher.Peer("b").RTT > 0 }, testTimeout, pollPeriod)
	nodes.Node("b").Transport.Send("a", transport.Message{Kind: testKind})
	receive(t, isBlocked)
	require.Eventually(t, func() bool {
		status := watcher.Peer("b")
		return status.Stalled && status.Alive
	}, testTimeout, pollPeriod)
}
