package audit

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

var replicaFaults = []fault{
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
	{name: "kill-during-drain", needsSpareRegion: true, run: func(f faultTarget) {
		f.interruptDrain(func(site string) {
			f.applyTemporarily("kill site/"+site, "restart site/"+site+" --disk "+[]string{"intact", "empty"}[f.random.IntN(2)])
		})
	}},
	{name: "restart-during-drain", needsSpareRegion: true, run: func(f faultTarget) {
		f.interruptDrain(func(site string) { f.runFault(f.t, "restart node/%s --disk empty", f.findRegional(site).Name) })
	}},
	{name: "partition-during-drain", needsSpareRegion: true, run: func(f faultTarget) {
		f.interruptDrain(func(site string) { f.applyTemporarily("partition site/"+site, "heal") })
	}},
	{name: "kill-during-replacement", severity: severityBeyondModel, needsSpareRegion: true, run: func(f faultTarget) {
		f.runFault(f.t, "kill site/%s", f.first)
		// Replacement starts after 20 s.
		time.Sleep(20*time.Second + time.Duration(f.random.IntN(2000))*time.Millisecond)
		f.applyTemporarily("kill site/"+f.second, "restart site/"+f.second)
		f.runFault(f.t, "restart site/%s", f.first)
	}},
	{name: "two-disks", severity: severityBeyondModel, losesParts: true, run: func(f faultTarget) {
		f.runFault(f.t, "partition site/%s", f.third)
		f.waitForRandomDuration()
		f.runFault(f.t, "kill site/%s", f.first)
		f.applyTemporarily("kill site/"+f.second, "restart site/"+f.first+" --disk empty")
		f.runFault(f.t, "restart site/%s --disk empty", f.second)
		f.runFault(f.t, "heal")
	}},
	{name: "disks-in-turn", severity: severityBeyondModel, losesParts: true, run: func(f faultTarget) {
		for _, region := range []string{f.first, f.second, f.third} {
			f.runFault(f.t, "restart node/%s --disk empty", f.findRegional(region).Name)
			time.Sleep(time.Duration(f.random.IntN(600)) * time.Millisecond)
		}
	}},
	{name: "old-disks", severity: severityBeyondModel, losesParts: true, run: func(f faultTarget) {
		f.runFault(f.t, "snapshot-disk role/regional")
		f.waitForRandomDuration()
		f.applyTemporarily("kill role/regional", "restart role/regional --disk earlier")
	}},
}

// interruptDrain drains the first region's node, and calls interrupt with any regional site while its replicas move.
func (f faultTarget) interruptDrain(interrupt func(site string)) {
	path, nodes := "/v1/nodes/"+f.findRegional(f.first).Name+"/drain", f.listNodes("regional")
	f.requireAPI(f.t, http.MethodPut, path, "")
	time.Sleep(time.Duration(f.random.IntN(1500)) * time.Millisecond)
	site := nodes[f.random.IntN(len(nodes))].Site
	f.record.logEvent("a fault on %s interrupts the drain", site)
	interrupt(site)
	f.waitUntilUnused()
	f.requireAPI(f.t, http.MethodDelete, path, "")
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
