package transport_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/network/transport"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

func TestDownloadReturnsResponsesOfAnySize(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	// Base64 makes the whole content larger than a message.
	content := make([]byte, transport.MaxMessageBytes*3/4+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	transport.Serve(nodes.Node("b").Transport, "read", func(_ context.Context, _ string, size int) ([]byte, error) { return content[:size], nil })
	for _, size := range []int{0, 49149, 49152, 1 << 20, len(content)} {
		response, err := transport.Download[int, []byte](t.Context(), nodes.Node("a").Transport, "b", "read", size, 4*testTimeout)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[:size], response), "size %d", size)
	}
}

func TestOversizedCallFailsWithItsCause(t *testing.T) {
	nodes := servicetest.Start(t, servicetest.Options{Nodes: testNodes})
	oversized := make([]byte, transport.MaxMessageBytes)
	transport.ServeBytes(nodes.Node("b").Transport, "read", func(context.Context, string, []byte) ([]byte, error) { return oversized, nil })
	for _, request := range [][]byte{nil, oversized} {
		_, err := transport.CallBytes(t.Context(), nodes.Node("a").Transport, "b", "read", request)
		require.ErrorContains(t, err, "exceeds the message limit")
	}
}
