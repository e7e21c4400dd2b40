package audit

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// faultTarget is one fault's cluster, and the regions in the order in which the fault uses them.
type faultTarget struct {
	*cluster
	t                    *testing.T
	record               *record
	shows                []*show
	random               *rand.Rand
	first, second, third string
}

// fault injects a failure and removes it again.
type fault struct {
	name     string
	severity severity
	// needsSpareRegion marks a fault that needs -spare-region.
	needsSpareRegion bool
	// limitsVideo marks a fault that leaves no path for some rendition, and losesParts one that destroys every copy of saved parts.
	limitsVideo, losesParts bool
	run                     func(faultTarget)
}

// defaultFaults is the schedule of a run without -faults.
const defaultFaults = "old-disk,inbound-partition,torn-disk,edge-kill,corrupt-disk,empty-disk-and-partition"

// upgradeFault restarts the whole cluster on -binary, and rollingUpgradeFault one node at a time.
const (
	upgradeFault        = "upgrade"
	rollingUpgradeFault = "rolling-" + upgradeFault
)

var faults = slices.Concat(siteFaults, linkFaults, clockFaults, speedFaults, replicaFaults)

var siteFaults = []fault{
	{name: "placement-moves", severity: severityHealthy, run: func(f faultTarget) {
		for _, cut := range f.random.Perm(5) {
			received := f.requireAPI(f.t, http.MethodPut, "/v1/placement/pin", fmt.Sprintf(`{"cut": %d}`, cut))
			require.Equal(f.t, 2, received.status/100, "%s", received)
			f.waitForRandomDuration()
		}
		f.requireAPI(f.t, http.MethodDelete, "/v1/placement/pin", "")
	}},
	{name: "controllers", severity: severityHealthy, run: func(f faultTarget) { f.applyTemporarily("kill role/controller", "restart role/controller") }},
	{name: "rolling-restart", run: func(f faultTarget) {
		for _, index := range f.random.Perm(len(f.Nodes)) {
			f.record.logEvent("restart %s", f.Nodes[index].Name)
			f.runFault(f.t, "stop node/%s", f.Nodes[index].Name)
			f.runFault(f.t, "restart node/%s", f.Nodes[index].Name)
			f.waitForRepair(f.t)
		}
	}},
	{name: "empty-disk", run: func(f faultTarget) {
		f.applyTemporarily("kill site/"+f.first, "restart site/"+f.first+" --disk empty")
	}},
	{name: "immediate-empty-disk", run: func(f faultTarget) {
		f.waitForRandomDuration()
		f.runFault(f.t, "restart node/%s --disk empty", f.findRegional(f.first).Name)
	}},
	{name: "old-disk", run: func(f faultTarget) {
		f.runFault(f.t, "snapshot-disk site/%s", f.first)
		f.waitForRandomDuration()
		f.applyTemporarily("kill site/"+f.first, "restart site/"+f.first+" --disk earlier")
	}},
	{name: "torn-disk", run: func(f faultTarget) {
		f.damageFiles(func(content []byte) []byte { return content[:len(content)-f.random.IntN(len(content)/4+1)] })
	}},
	{name: "corrupt-disk", run: func(f faultTarget) {
		f.damageFiles(func(content []byte) []byte {
			for range 1 + len(content)/100_000 {
				// A node refuses to open a file whose header names another format version.
				const headerSize = 32
				if len(content) > headerSize {
					content[headerSize+f.random.IntN(len(content)-headerSize)] ^= 0x10
				}
			}
			return content
		})
	}},
	{name: "power-loss", run: func(f faultTarget) {
		f.setAdminFault("disk", `{"power_loss": true}`)
		f.waitForRandomDuration()
		f.runFault(f.t, "restart site/%s", f.first)
	}},
	{name: "full-disk", run: func(f faultTarget) {
		f.setAdminFault("disk", `{"full": true}`)
		f.waitForRandomDuration()
		f.setAdminFault("disk", `{}`)
	}},
	{name: "pause", run: func(f faultTarget) { f.applyTemporarily("pause site/"+f.first, "resume site/"+f.first) }},
	{name: "stop", run: func(f faultTarget) { f.applyTemporarily("stop site/"+f.first, "restart site/"+f.first) }},
	{name: "edge-kill", run: func(f faultTarget) { f.applyTemporarily("kill site/"+f.first+"-1", "restart site/"+f.first+"-1") }},
	{name: "edge-pause", run: func(f faultTarget) { f.applyTemporarily("pause site/"+f.first+"-1", "resume site/"+f.first+"-1") }},
	{name: "control-plane-and-origin", run: func(f faultTarget) {
		f.runFault(f.t, "kill role/registry")
		f.runFault(f.t, "kill role/controller")
		f.applyTemporarily("kill site/"+f.first, "restart site/"+f.first+" --disk empty")
		f.runFault(f.t, "restart role/registry")
		f.runFault(f.t, "restart role/controller")
	}},
	{name: "host-reconnect", run: func(f faultTarget) {
		for _, live := range f.shows {
			if live.isNative() {
				live.publisher.Reconnect()
			}
		}
	}},
	{name: "host-video-connection", run: func(f faultTarget) {
		f.shows[0].uplink.resetCounts()
		f.waitForRandomDuration()
		f.shows[0].uplink.loseBusiestConnection()
		f.waitForRandomDuration()
	}},
	{name: "host-stall", severity: severityBeyondModel, run: func(f faultTarget) {
		for _, isStalled := range []bool{true, false} {
			for _, live := range f.shows {
				live.isStalled.Store(isStalled)
			}
			f.waitForRandomDuration()
		}
	}},
	{name: "two-sites", severity: severityBeyondModel, run: func(f faultTarget) {
		f.runFault(f.t, "kill site/%s", f.first)
		f.applyTemporarily("kill site/"+f.second, "restart site/"+f.first+" --disk empty")
		f.runFault(f.t, "restart site/%s", f.second)
	}},
	{name: "all-regionals", severity: severityBeyondModel, run: func(f faultTarget) { f.applyTemporarily("kill role/regional", "restart role/regional") }},
	{name: upgradeFault, severity: severityBeyondModel, run: func(f faultTarget) {
		f.waitForRandomDuration()
		f.stopLauncher(f.t)
		f.startLauncher(f.t, f.binary)
	}},
	{name: rollingUpgradeFault, run: func(f faultTarget) {
		f.installBinary(f.t, f.binary)
		var upgradedNames []string
		for _, index := range f.random.Perm(len(f.Nodes)) {
			name := f.Nodes[index].Name
			f.record.logEvent("upgrade %s", name)
			f.runFault(f.t, "stop node/%s", name)
			f.runFault(f.t, "restart node/%s", name)
			if f.waitForRepair(f.t); f.Nodes[index].Role != "regional" {
				continue
			}
			// Each regional node takes shows from the next one that stops. A crash then returns them to a node of either release.
			f.waitForRandomDuration()
			upgradedNames = append(upgradedNames, name)
			for _, upgraded := range upgradedNames {
				f.record.logEvent("kill %s", upgraded)
				f.applyTemporarily("kill node/"+upgraded, "restart node/"+upgraded)
				f.waitForRepair(f.t)
			}
		}
	}},
	// The third region saves parts with the first. Then the first loses them, and only the second is reachable.
	{name: "empty-disk-and-partition", severity: severityBeyondModel, run: func(f faultTarget) {
		f.runFault(f.t, "partition site/%s --id second", f.second)
		f.waitForRandomDuration()
		f.runFault(f.t, "partition site/%s", f.third)
		f.runFault(f.t, "restart node/%s --disk empty", f.findRegional(f.first).Name)
		f.runFault(f.t, "heal second")
		f.waitForRandomDuration()
		f.shows[0].readManifest(f.t.Context(), f.cluster, f.findRegional(f.second))
		f.runFault(f.t, "heal")
	}},
}

func (f faultTarget) waitForRandomDuration() {
	time.Sleep(*faultDurationFlag/2 + time.Duration(f.random.Int64N(int64(*faultDurationFlag))))
}

// applyTemporarily takes the arguments of two "livedge fault" commands.
func (f faultTarget) applyTemporarily(injection, removal string) {
	f.record.logEvent("%s", injection)
	f.runFault(f.t, "%s", injection)
	f.waitForRandomDuration()
	f.record.logEvent("%s", removal)
	f.runFault(f.t, "%s", removal)
}

// setAdminFault applies to nodes, or without any to the first region's regional node.
func (f faultTarget) setAdminFault(kind, body string, nodes ...node) {
	if len(nodes) == 0 {
		nodes = append(nodes, f.findRegional(f.first))
	}
	for _, member := range nodes {
		received := f.callAPI(f.t.Context(), member.AdminURL, http.MethodPost, "/debug/faults/"+kind, body)
		require.Equal(f.t, 2, received.status/100, "%s", received)
	}
}

// damageFiles kills the first site, passes each of its files through damage, and starts it again.
func (f faultTarget) damageFiles(damage func([]byte) []byte) {
	f.runFault(f.t, "kill site/%s", f.first)
	for _, member := range f.Nodes {
		for _, pattern := range []string{"*.*", "parts/*"} {
			paths, _ := filepath.Glob(filepath.Join(member.DataDirectory, pattern))
			for _, path := range paths {
				if content, _ := os.ReadFile(path); member.Site == f.first && len(content) > 0 {
					require.NoError(f.t, os.WriteFile(path, damage(content), 0o600))
				}
			}
		}
	}
	f.waitForRandomDuration()
	f.runFault(f.t, "restart site/%s", f.first)
}
