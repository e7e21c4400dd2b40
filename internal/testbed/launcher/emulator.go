package launcher

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/sobel-market/livedge/internal/provision"
	"github.com/sobel-market/livedge/internal/testbed/emulator"
	"github.com/sobel-market/livedge/internal/topology"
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
	topologyFile := filepath.Join(c.StateDirectory, "topology.json")
	if err := writeJSON(topologyFile, c.Topology); err != nil {
		return err
	}
	c.owner.emulator, err = startProcess("the link emulator", filepath.Join(c.StateDirectory, "emulator.log"), nil, options.Binary, "emulate",
		"--topology", topologyFile, "--members", filepath.Join(c.StateDirectory, provision.MembersFile),
		"--hosts", strconv.Itoa(options.HostCount), "--proxy", c.ProxyAddress, "--control", strings.TrimPrefix(c.EmulatorURL, "http://"))
	if err != nil {
		return err
	}
	return c.owner.emulator.waitUntilReady(ctx, c.EmulatorURL+"/readyz")
}
