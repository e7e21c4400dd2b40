package launcher

import (
	"context"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/sobel-market/livedge/internal/control/provision"
	"github.com/sobel-market/livedge/internal/control/topology"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
)

func (c *Cluster) assignDialProxies(nodes []topology.Node) map[string]string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return emulator.AssignDialProxies(c.ProxyAddress, names)
}

func (c *Cluster) startEmulator(ctx context.Context, options Options) (err error) {
	c.ProxyCount = emulator.CountProcesses(len(c.Nodes), options.HostCount)
	// The processes deliver in bursts, at which each would start a thread for every core.
	environment := []string{"GOMAXPROCS=" + strconv.Itoa(min(max(runtime.NumCPU()/(2*c.ProxyCount), 2), maxThreadCount))}
	topologyFile := filepath.Join(c.StateDirectory, "topology.json")
	if err := writeJSON(topologyFile, c.Topology); err != nil {
		return err
	}
	arguments := []string{
		"emulate", "--topology", topologyFile, "--members", filepath.Join(c.StateDirectory, provision.MembersFile),
		"--proxy", c.ProxyAddress, "--control", strings.TrimPrefix(c.EmulatorURL, "http://"),
	}
	// "livedge capacity --baseline" starts a binary that does not have this flag.
	if options.HostCount > 0 {
		arguments = append(arguments, "--hosts", strconv.Itoa(options.HostCount))
	}
	c.owner.emulator, err = startProcess("the link emulator", filepath.Join(c.StateDirectory, "emulator.log"), environment, options.Binary, arguments...)
	if err != nil {
		return err
	}
	return c.owner.emulator.waitUntilReady(ctx, c.EmulatorURL+"/readyz")
}
