package e2e

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

func TestFaultCommand(t *testing.T) {
	running := startCluster(t, launcher.Options{Topology: newSmallTopology()})
	edge := running.WithRole(cluster.RoleEdge)[0]
	runFault := func(arguments ...string) (string, error) {
		output, err := exec.Command(getBinary(t), append([]string{"fault", "--state-dir", running.StateDirectory}, arguments...)...).CombinedOutput()
		return string(output), err
	}
	requireFault := func(arguments ...string) string {
		output, err := runFault(arguments...)
		require.NoError(t, err, output)
		return output
	}

	requireFault("degrade", "site/"+edge.Site, "--id", "slow", "--delay", "50ms", "--mbps", "2")
	require.JSONEq(t, `{"id": "slow", "target": "site/`+edge.Site+`", "delay": "50ms", "mbps": 2}`, requireFault("list"))
	output, err := runFault("heal", "slwo")
	require.Error(t, err)
	require.Contains(t, output, `no fault has ID "slwo"`)
	requireFault("heal")
	require.Empty(t, requireFault("list"))
	for _, action := range []string{"partition", "kill"} {
		output, err := runFault(action, "site/unknown")
		require.Error(t, err)
		require.Contains(t, output, `"site/unknown" must be`)
	}

	requireFault("kill", "node/"+edge.Name)
	require.Equal(t, []string{edge.Name}, running.ListEndedNodes())
	requireFault("restart", "node/"+edge.Name, "--disk", "empty")
	require.NoError(t, running.WaitUntilReady(t.Context(), edge.Name))
}
