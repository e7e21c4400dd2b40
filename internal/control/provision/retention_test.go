package provision

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
)

func TestEditedRetentionIsKeptAndGivenToAnAddedNode(t *testing.T) {
	for _, hasSeparateMachines := range []bool{false, true} {
		options := newOptions(t.TempDir())
		options.SeparateMachines = hasSeparateMachines
		first, err := Write(options)
		require.NoError(t, err)
		index := slices.IndexFunc(first.Nodes, func(node Node) bool { return node.Role == cluster.RoleRegional })
		content, err := os.ReadFile(first.Nodes[index].ConfigFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(first.Nodes[index].ConfigFile, []byte(strings.Replace(string(content), "retention: 1h0m0s", "retention: 7d", 1)), 0o600))

		added := options.Nodes[index]
		added.Name = "added"
		options.Nodes = append(options.Nodes, added)
		second, err := Write(options)
		require.NoError(t, err)
		for _, node := range []Node{second.Nodes[index], second.Nodes[len(second.Nodes)-1]} {
			settings, err := config.Load(node.ConfigFile)
			require.NoError(t, err)
			require.Equal(t, 7*24*time.Hour, settings.Retention, node.Name)
		}
	}
}
