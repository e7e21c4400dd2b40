package capacity

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/config"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

const (
	loopbackHost = "127.0.0.1"
	// measuredSite has the edge node whose ports the server under test takes.
	// upstreamSite has the one from which proxies fetch.
	measuredSite, upstreamSite = "measured", "upstream"
)

// bench has what the cases of a run share.
type bench struct {
	options   Options
	directory string
	channels  []string
	// clusters have running hosts.
	clusters    map[clusterKey]*launcher.Cluster
	hostContext context.Context
	stopHosts   context.CancelFunc
	hosts       sync.WaitGroup
}

// clusterKey is what the cases that share a cluster have in common.
type clusterKey struct {
	binary      string
	isImmediate bool
}

func formatCores(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

func newBench(options Options) (*bench, error) {
	// The cluster's processes inherit the affinity.
	if output, err := exec.Command("taskset", "-a", "-p", "-c", formatCores(options.LoadCores), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("taskset: %w: %.200s", err, output)
	}
	// nginx's cache must be in memory, and the disk is not the subject.
	directory, err := os.MkdirTemp("/dev/shm", "livedge-capacity-")
	if err != nil {
		return nil, err
	}
	b := &bench{options: options, directory: directory, clusters: map[clusterKey]*launcher.Cluster{}}
	b.hostContext, b.stopHosts = context.WithCancel(context.Background())
	for rank := range options.ChannelCount {
		b.channels = append(b.channels, "ch"+strconv.Itoa(rank))
	}
	return b, nil
}

func (b *bench) close() {
	b.stopHosts()
	b.hosts.Wait()
	for _, running := range b.clusters {
		running.Stop()
	}
	_ = os.RemoveAll(b.directory)
}

// getCluster returns the cluster of key, and starts it at the first call.
func (b *bench) getCluster(ctx context.Context, key clusterKey) (*launcher.Cluster, error) {
	if running := b.clusters[key]; running != nil {
		return running, nil
	}
	stateDirectory, err := os.MkdirTemp(b.directory, "cluster-")
	if err != nil {
		return nil, err
	}
	running, err := launcher.Start(ctx, launcher.Options{
		Binary: key.binary, StateDirectory: stateDirectory,
		ConfigureNode: func(_ cluster.Node, node *config.Node) {
			node.Retention, node.Testing.DisabledSafeguards = 20*time.Second, b.options.DisabledSafeguards
		},
		Topology: topology.Topology{
			Regions:    []topology.Region{{Name: "a"}, {Name: "b"}, {Name: "c"}},
			RoundTrips: []cluster.RoundTrip{{From: "a", To: "b", Milliseconds: 2}, {From: "a", To: "c", Milliseconds: 2}, {From: "b", To: "c", Milliseconds: 2}},
			Sites:      []topology.Site{{Name: measuredSite, Region: "a", RoundTripMilliseconds: 2}, {Name: upstreamSite, Region: "a", RoundTripMilliseconds: 2}},
		},
	})
	if err != nil {
		return nil, err
	}
	b.clusters[key] = running
	return running, errors.Join(running.Kill(ctx, running.InSite(measuredSite)[0].Name), b.startClusterHosts(ctx, running, key.isImmediate))
}
