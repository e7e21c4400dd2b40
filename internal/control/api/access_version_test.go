package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
)

// An edge tells the entries of a private time by their version.
func TestEachChangeOfPrivateRaisesTheAccessVersion(t *testing.T) {
	channel := cluster.Channel{Budget: cluster.DefaultBudget}
	var versions []uint64
	for _, isPrivate := range []bool{false, true, true, false, false} {
		require.NoError(t, channelSettings{Private: &isPrivate}.applyTo(&channel))
		versions = append(versions, channel.AccessVersion)
	}
	require.Equal(t, []uint64{0, 1, 1, 2, 2}, versions)
}
