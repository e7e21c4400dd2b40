// Package e2e tests the livedge binary through its public interfaces.
package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// buildDirectory holds the binary for the duration of the test run.
var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "livedge-e2e-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// buildBinary builds livedge, unless LIVEDGE_TEST_BINARY names a build of this checkout.
var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("LIVEDGE_TEST_BINARY"); path != "" {
		return path, nil
	}
	path := filepath.Join(buildDirectory, "livedge")
	if output, err := exec.Command("go", "build", "-o", path, "../cmd/livedge").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// getBinary returns the path of the livedge binary, which is built once.
func getBinary(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("-short excludes tests that run the binary")
	}
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// requireProgram returns the path of program. Without it the test is skipped,
// or fails if CI is true.
func requireProgram(t *testing.T, program string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed", program)
	}
	require.NoError(t, err)
	return path
}

// newSmallTopology returns regions east, west and north, with the single-node
// edge sites east-1 and west-1.
func newSmallTopology() topology.Topology {
	return topology.Topology{
		Regions: []topology.Region{{Name: "east"}, {Name: "west"}, {Name: "north"}},
		RoundTrips: []cluster.RoundTrip{
			{From: "east", To: "west", Milliseconds: 40},
			{From: "east", To: "north", Milliseconds: 30},
			{From: "west", To: "north", Milliseconds: 50},
		},
		Sites: []topology.Site{{Name: "east-1", Region: "east"}, {Name: "west-1", Region: "west"}},
	}
}

// startCluster starts a cluster that stops when the test ends. options.Topology
// defaults to newSmallTopology. A failed test logs the end of each node's log.
func startCluster(t *testing.T, options launcher.Options) *launcher.Cluster {
	t.Helper()
	options.Binary = getBinary(t)
	if options.StateDirectory == "" {
		options.StateDirectory = t.TempDir()
	}
	if len(options.Topology.Regions) == 0 {
		options.Topology = newSmallTopology()
	}
	started, err := launcher.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			const tailBytes = 2000
			for _, node := range started.Nodes {
				content, _ := os.ReadFile(node.LogFile)
				t.Logf("end of the log of %s:\n%s", node.Name, content[max(len(content)-tailBytes, 0):])
			}
		}
		started.Stop()
	})
	return started
}

// createChannel creates a channel whose origin is in region.
func createChannel(t *testing.T, running *launcher.Cluster, id, region string) launcher.Channel {
	t.Helper()
	channel, err := running.CreateChannel(t.Context(), launcher.ChannelRequest{ID: id, Region: region})
	require.NoError(t, err)
	return channel
}

// waitUntil calls check until it returns nil, and fails the test with its last
// error after timeout.
func waitUntil(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("condition does not hold after %s: %v", timeout, err)
		}
	}
}
