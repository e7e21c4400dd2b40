package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChunksEndWhileTheirHeadersExceedTheEgress(t *testing.T) {
	m := newModel(Limits{EgressBitsPerSecond: 100e6}, 10_000, "wa0")
	node := m.nodes[0]
	node.isStreaming, node.viewerCount = true, 255
	m.run(3*time.Second, nil)
	m.run(20*time.Second, func() { require.Equal(t, MaxWriteInterval, node.WriteInterval()) })
	node.viewerCount = 200
	m.run(5*time.Second, nil)
	require.Zero(t, node.WriteInterval())
}
