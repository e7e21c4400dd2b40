package audit

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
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
	run              func(faultTarget)
}

// defaultFaults is the schedule of a run without -faults.
const defaultFaults = "old-disk,inbound-partition,torn-disk,edge-kill,corrupt-disk,empty-disk-and-partition"

var faults = []fault{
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
	{name: "slow-disk", run: func(f faultTarget) {
		f.setAdminFault("disk", `{"flush_delay_ms": 900}`)
		f.waitForRandomDuration()
		f.setAdminFault("disk", `{}`)
	}},
	{name: "full-disk", run: func(f faultTarget) {
		f.setAdminFault("disk", `{"full": true}`)
		f.waitForRandomDuration()
		f.setAdminFault("disk", `{}`)
	}},
	{name: "pause", run: func(f faultTarget) { f.applyTemporarily("pause site/"+f.first, "resume site/"+f.first) }},
	{name: "stop", run: func(f faultTarget) { f.applyTemporarily("stop site/"+f.first, "restart site/"+f.first) }},
	{name: "partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first, "heal") }},
	{name: "inbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+" --direction inbound", "heal") }},
	{name: "outbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+" --direction outbound", "heal") }},
	{name: "link-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+" --peer site/"+f.second, "heal") }},
	{name: "lossy-links", run: func(f faultTarget) {
		f.applyTemporarily("degrade site/"+f.first+" --delay 50ms --jitter 30ms --loss 0.03 --mbps 2", "heal")
	}},
	{name: "edge-kill", run: func(f faultTarget) { f.applyTemporarily("kill site/"+f.first+"-1", "restart site/"+f.first+"-1") }},
	{name: "edge-pause", run: func(f faultTarget) { f.applyTemporarily("pause site/"+f.first+"-1", "resume site/"+f.first+"-1") }},
	{name: "edge-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+"-1", "heal") }},
	{name: "edge-inbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+"-1 --direction inbound", "heal") }},
	{name: "edge-outbound-partition", run: func(f faultTarget) { f.applyTemporarily("partition site/"+f.first+"-1 --direction outbound", "heal") }},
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
	{name: "audio-only-links", run: func(f faultTarget) {
		// Twice the audio bitrate of every channel.
		f.applyTemporarily(fmt.Sprintf("degrade site/%s-1 --mbps %f", f.first, 0.128*float64(len(f.shows))), "heal")
	}},
	{name: "clock-step", run: func(f faultTarget) {
		f.setAdminFault("clock", fmt.Sprintf(`{"step_ms": %d}`, f.random.IntN(7_200_000)-3_600_000))
		f.waitForRandomDuration()
	}},
	{name: "replacement", needsSpareRegion: true, run: func(f faultTarget) {
		f.runFault(f.t, "kill site/%s", f.first)
		f.waitUntilUnused()
		f.runFault(f.t, "restart site/%s --disk %s", f.first, []string{"intact", "empty"}[f.random.IntN(2)])
	}},
	{name: "drain", needsSpareRegion: true, run: func(f faultTarget) {
		name := f.findRegional(f.first).Name
		f.requireAPI(f.t, http.MethodPut, "/v1/nodes/"+name+"/drain", "")
		f.waitUntilUnused()
		f.runFault(f.t, "restart node/%s --disk empty", name)
		f.requireAPI(f.t, http.MethodDelete, "/v1/nodes/"+name+"/drain", "")
	}},
	{name: "host-stall", severity: severityBeyondModel, run: func(f faultTarget) {
		for _, isStalled := range []bool{true, false} {
			for _, live := range f.shows {
				live.isStalled.Store(isStalled)
			}
			f.waitForRandomDuration()
		}
	}},
	{name: "flapping-links", severity: severityBeyondModel, run: func(f faultTarget) {
		f.runFault(f.t, "partition site/%s --on 500ms --off 300ms", f.first)
		f.applyTemporarily("partition site/"+f.second+" --on 700ms --off 600ms", "heal")
	}},
	{name: "two-sites", severity: severityBeyondModel, run: func(f faultTarget) {
		f.runFault(f.t, "kill site/%s", f.first)
		f.applyTemporarily("kill site/"+f.second, "restart site/"+f.first+" --disk empty")
		f.runFault(f.t, "restart site/%s", f.second)
	}},
	{name: "all-regionals", severity: severityBeyondModel, run: func(f faultTarget) { f.applyTemporarily("kill role/regional", "restart role/regional") }},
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

// waitUntilUnused returns when the first region's node stores no channel.
func (f faultTarget) waitUntilUnused() {
	waitUntil(f.t, func() error {
		var listing struct {
			Nodes []struct {
				Name         string
				ReplicaCount int `json:"replica_count"`
			}
		}
		err := json.Unmarshal(f.requireAPI(f.t, http.MethodGet, "/v1/nodes", "").body, &listing)
		for _, member := range listing.Nodes {
			if member.Name == f.findRegional(f.first).Name && member.ReplicaCount > 0 {
				return fmt.Errorf("%s has replica_count %d", member.Name, member.ReplicaCount)
			}
		}
		return err
	})
}

func (f faultTarget) setAdminFault(kind, body string) {
	received := f.callAPI(f.t.Context(), f.findRegional(f.first).AdminURL, http.MethodPost, "/debug/faults/"+kind, body)
	require.Equal(f.t, 2, received.status/100, "%s", received)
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
