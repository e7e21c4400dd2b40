package transport

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
)

const (
	// referenceCount clocks and the node's own outvote two wrong ones.
	referenceCount = 4
	// synchronizeInterval is the time between corrections of cluster time.
	synchronizeInterval = time.Second
)

// selectReferences returns the nodes whose wall clocks self compares with its
// own: one per region in turn, nearest first. They are never edges, and never in
// the site of self, whose clocks are likely to share a fault with its own.
func selectReferences(members *cluster.Members, self cluster.Node) []string {
	var byRegion [][]cluster.Node
	for _, region := range members.RegionsByDistance(self.Region) {
		candidates := slices.Concat(members.InRegion(cluster.RoleRegional, region), members.InRegion(cluster.RoleController, region), members.InRegion(cluster.RoleRegistry, region))
		byRegion = append(byRegion, cluster.RankNodes(self.Name, slices.DeleteFunc(candidates, func(node cluster.Node) bool { return node.Site == self.Site })))
	}
	var references []string
	for rank := range referenceCount {
		for _, candidates := range byRegion {
			if rank < len(candidates) && len(references) < referenceCount {
				references = append(references, candidates[rank].Name)
			}
		}
	}
	return references
}

// synchronizeClock keeps links to the references open and corrects cluster time.
func (t *Transport) synchronizeClock() {
	var members *cluster.Members
	var references []string
	for interval := 2 * tickInterval; ; interval = min(2*interval, synchronizeInterval) {
		select {
		case <-t.lifetime.Done():
			return
		case <-time.After(interval):
		}
		if current := t.directory.Members(); current != members {
			members, references = current, selectReferences(current, t.self)
		}
		for _, reference := range references {
			l := t.lockLink(reference)
			l.referenceUntil = t.clock.Monotonic() + 3*synchronizeInterval
			l.mutex.Unlock()
		}
		t.clock.Synchronize(min(len(references), 2))
	}
}

// ClockFault is the body of POST /debug/faults/clock.
type ClockFault struct {
	// StepMilliseconds is added to the node's wall clock.
	StepMilliseconds float64 `json:"step_ms"`
	// DriftPPM replaces the rate, in parts per million, at which its clocks gain.
	DriftPPM float64 `json:"drift_ppm"`
}

// RegisterAdmin adds GET /debug/links to admin, and POST /debug/faults/clock if
// fault injection is enabled.
func (t *Transport) RegisterAdmin(admin *http.ServeMux) {
	admin.HandleFunc("GET /debug/links", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(t.Peers())
	})
	if !t.testing.FaultInjection {
		return
	}
	admin.HandleFunc("POST /debug/faults/clock", func(response http.ResponseWriter, request *http.Request) {
		var fault ClockFault
		decoder := json.NewDecoder(http.MaxBytesReader(response, request.Body, 1024))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&fault); err != nil {
			http.Error(response, "decode the clock fault: "+err.Error(), http.StatusBadRequest)
			return
		}
		t.clock.InjectFault(time.Duration(fault.StepMilliseconds*float64(time.Millisecond)), fault.DriftPPM)
		response.WriteHeader(http.StatusNoContent)
	})
}
