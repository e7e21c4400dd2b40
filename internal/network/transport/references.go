package transport

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/network/transport/clock"
)

const (
	// synchronizeInterval is the time between corrections of cluster time.
	synchronizeInterval = time.Second
	// confirmInterval replaces it until cluster time is confirmed.
	confirmInterval = 250 * time.Millisecond
	// confirmTimeout is how long WaitForClock waits.
	confirmTimeout = 2 * time.Second
)

// ErrUnconfirmedClock reports a node that cannot judge an age or an expiry yet.
var ErrUnconfirmedClock = errors.New("no other node has confirmed this node's clock: a majority of the regions must be reachable and agree on the time")

// CheckClock returns ErrUnconfirmedClock until cluster time is confirmed. It then stays so.
func (t *Transport) CheckClock() error {
	if !t.clock.IsConfirmed() {
		return ErrUnconfirmedClock
	}
	return nil
}

// WaitForClock is CheckClock, but gives a node that has just started some time.
func (t *Transport) WaitForClock(ctx context.Context) error {
	select {
	case <-t.clock.Confirmed():
	case <-ctx.Done():
	case <-time.After(confirmTimeout):
	}
	return t.CheckClock()
}

// synchronizeClock samples the references' clocks and corrects cluster time.
func (t *Transport) synchronizeClock() {
	var members *cluster.Members
	var references []cluster.Node
	for round := 0; ; round++ {
		if current := t.directory.Members(); current != members {
			members, references = current, clock.SelectReferences(current, t.self)
		}
		peers, interval := references, synchronizeInterval
		if !t.clock.IsConfirmed() {
			if interval = confirmInterval; round > 1 {
				peers = slices.Concat(references, clock.SelectFallbacks(members, t.self, references))
			}
		}
		// A node of this region has no vote, but its cluster time may be confirmed.
		t.clock.SetReferences(slices.DeleteFunc(slices.Clone(peers), func(node cluster.Node) bool { return node.Region == t.self.Region }))
		for _, peer := range peers {
			t.requestWallClock(peer.Name)
		}
		t.clock.Synchronize()
		select {
		case <-t.lifetime.Done():
			return
		case <-time.After(interval):
		}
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
