package transport

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/sobel-market/livedge/internal/cluster"
	"github.com/sobel-market/livedge/internal/transport/clock"
)

// synchronizeInterval is the time between corrections of cluster time.
const synchronizeInterval = time.Second

// synchronizeClock samples the references' clocks and corrects cluster time.
func (t *Transport) synchronizeClock() {
	var members *cluster.Members
	var references []cluster.Node
	for interval := 2 * tickInterval; ; interval = min(2*interval, synchronizeInterval) {
		select {
		case <-t.lifetime.Done():
			return
		case <-time.After(interval):
		}
		if current := t.directory.Members(); current != members {
			members, references = current, clock.SelectReferences(current, t.self)
			t.clock.SetReferences(references)
		}
		for _, reference := range references {
			t.requestWallClock(reference.Name)
		}
		t.clock.Synchronize()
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
