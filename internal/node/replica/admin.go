package replica

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/storage/store"
)

// powerLossDelay lets the response leave before the process ends.
const powerLossDelay = 50 * time.Millisecond

// handleDiskFault sets the store.Fault in the request's body. A power loss also kills the process.
func (s *Service) handleDiskFault(w http.ResponseWriter, r *http.Request) {
	var fault store.Fault
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fault); err != nil {
		http.Error(w, "invalid disk fault: "+err.Error(), http.StatusBadRequest)
		return
	}
	s.store.SetFault(fault)
	w.WriteHeader(http.StatusNoContent)
	if fault.PowerLoss {
		time.AfterFunc(powerLossDelay, func() { os.Exit(1) })
	}
}

// handleOrigins lists, as a JSON array, the channels of which this node is the origin.
func (s *Service) handleOrigins(w http.ResponseWriter, _ *http.Request) {
	channels := []string{}
	s.lock()
	for _, origin := range s.listOrigins() {
		channels = append(channels, origin.Channel())
	}
	s.unlock()
	slices.Sort(channels)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(channels) // It fails only if the client has left.
}

// handleOriginStarts maps, in a JSON object, each channel to the times that this process has become its origin.
func (s *Service) handleOriginStarts(w http.ResponseWriter, _ *http.Request) {
	counts := map[string]int{}
	s.lock()
	for stream, status := range s.machine.Statuses() {
		if status.OriginStartCount > 0 {
			counts[stream.Channel] += status.OriginStartCount
		}
	}
	s.unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(counts) // It fails only if the client has left.
}
