package api

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/statefile"
)

func TestRegistryRecordsARevokedSecretUntilItReturns(t *testing.T) {
	f := startRegistryFixture(t)
	node := f.Node("registry")
	server, err := New(node.Environment, registry.NewClient(node.Environment))
	require.NoError(t, err)
	require.NoError(t, server.listener.Close())
	node.Run(server.NewRevocationRecorder())
	original, err := os.ReadFile(node.Config.APITokenFile)
	require.NoError(t, err)
	rotated := []byte("rotated-token-0123456789\n")
	for _, step := range []struct{ current, revoked []byte }{{rotated, original}, {original, rotated}} {
		require.NoError(t, statefile.WriteBytes(node.Config.APITokenFile, step.current))
		expected, err := auth.FingerprintAPITokens("api-token", step.revoked)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			return slices.Equal(expected, cluster.ListRevokedSecrets(f.Node("b").Directory.FindSetting(cluster.RevokedSecretsSettingKey).Value))
		}, time.Minute, 10*time.Millisecond)
	}
	require.Nil(t, f.Node("edge").Directory.FindSetting(cluster.RevokedSecretsSettingKey).Value)
}
