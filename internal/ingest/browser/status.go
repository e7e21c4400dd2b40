package browser

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/sobel-market/livedge/client"
)

// StatusRequest is a request for a channel's Status.
type StatusRequest struct {
	Channel, StreamKey string
	// AfterSequence is the Sequence of the newest event that the caller has.
	AfterSequence uint64
	// Waits lets the origin delay its answer until it has an event.
	Waits bool
}

// Status is all that a stream key may read about its channel.
type Status struct {
	// State is that of the show.
	State string `json:"state"`
	// ViewerCount is nil if no controller has answered. HasAllViewers is false while a region is not counted.
	ViewerCount   *int `json:"viewer_count"`
	HasAllViewers bool `json:"has_all_viewers"`
	// Events are the next ones after StatusRequest.AfterSequence, or the newest for a request that does not wait, in order. Only the origin has them.
	Events []Event `json:"events,omitempty"`
	// SocketURLs are the WebSocket endpoints of the channel's replicas, the likeliest origin first.
	SocketURLs []string `json:"socket_urls"`
}

// Event is a saved event of the current show, as viewers get it.
type Event struct {
	Sequence uint64          `json:"sequence"`
	Type     string          `json:"type"`
	Data     json.RawMessage `json:"data,omitempty"`
	Time     time.Time       `json:"time"`
}

// NewStatusHandler returns the handler of a route with the wildcard {channel}, for pages of any origin.
func NewStatusHandler(getStatus func(context.Context, StatusRequest) (Status, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Headers", "Authorization")
			w.Header().Set("Access-Control-Max-Age", "7200")
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		text := r.URL.Query().Get("after_sequence")
		afterSequence, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 64)
		if err != nil {
			http.Error(w, fmt.Sprintf("after_sequence %.40q must be an unsigned integer", text), http.StatusBadRequest)
			return
		}
		request := StatusRequest{Channel: r.PathValue("channel"), AfterSequence: afterSequence, Waits: text != ""}
		if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
			request.StreamKey = strings.TrimSpace(token)
		}
		switch status, err := getStatus(r.Context(), request); {
		case errors.Is(err, client.ErrUnauthorized):
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, err.Error(), http.StatusUnauthorized)
		case errors.Is(err, client.ErrUnknownChannel):
			http.Error(w, err.Error(), http.StatusNotFound)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(status) // It fails only if the client has left.
		}
	}
}
