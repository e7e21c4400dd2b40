package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/ingest"
)

func (s *Server) getShow(w http.ResponseWriter, r *http.Request) error {
	channel, err := s.findChannel(r)
	if err != nil {
		return err
	}
	status, err := ingest.GetShowStatus(r.Context(), s.env, channel.ID)
	if err != nil {
		return err
	}
	return httpjson.Write(w, http.StatusOK, status)
}

// eventPriorityNames is indexed by media.EventPriority.
var eventPriorityNames = []string{media.EventPriorityNormal: "normal", media.EventPriorityControl: "control"}

// eventRequest is the body of POST /v1/channels/{id}/events.
type eventRequest struct {
	ID       string          `json:"id"`
	Type     string          `json:"type"`
	Priority string          `json:"priority"`
	Data     json.RawMessage `json:"data"`
}

type eventResponse struct {
	eventRequest
	// Sequence is 0 if an origin of an earlier release has saved the event.
	Sequence  uint64    `json:"sequence,omitempty"`
	Time      time.Time `json:"time"`
	PartIndex uint64    `json:"part_index"`
}

func newEventResponse(saved ingest.SavedEvent) eventResponse {
	return eventResponse{eventRequest{saved.ID, saved.Type, eventPriorityNames[saved.Priority], saved.Data}, saved.Sequence, saved.ProgramTime.UTC(), saved.PartIndex}
}

func (s *Server) createEvent(w http.ResponseWriter, r *http.Request) error {
	request := eventRequest{Priority: eventPriorityNames[media.EventPriorityNormal]}
	if err := httpjson.Read(w, r, &request); err != nil {
		return err
	}
	priority := slices.Index(eventPriorityNames, request.Priority)
	if priority < 0 {
		return httpjson.Errorf(http.StatusBadRequest, "priority %q must be one of %q", request.Priority, eventPriorityNames)
	}
	channel, err := s.findChannel(r)
	if err != nil {
		return err
	}
	if request.Data == nil {
		request.Data = []byte("null")
	}
	event := media.Event{ID: request.ID, Type: request.Type, Priority: media.EventPriority(priority), Data: request.Data}
	saved, err := ingest.AppendEvent(r.Context(), s.env, channel.ID, event)
	switch {
	case errors.Is(err, ingest.ErrUnknownOutcome):
		// Without the ID, a caller that chose none could not repeat the request safely.
		return httpjson.Write(w, http.StatusServiceUnavailable, map[string]string{"error": err.Error(), "id": saved.ID})
	case errors.Is(err, ingest.ErrTooManyEvents):
		w.Header().Set("Retry-After", "1")
		return addStatus(err)
	case err != nil:
		return addStatus(err)
	}
	return httpjson.Write(w, http.StatusCreated, newEventResponse(saved))
}
