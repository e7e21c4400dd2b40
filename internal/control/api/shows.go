package api

import (
	"encoding/json"
	"errors"
	"net/http"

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

func (s *Server) createEvent(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		ID   string          `json:"id"`
		Type string          `json:"type"`
		Data json.RawMessage `json:"data"`
	}
	if err := httpjson.Read(w, r, &request); err != nil {
		return err
	}
	channel, err := s.findChannel(r)
	if err != nil {
		return err
	}
	if request.Data == nil {
		request.Data = []byte("null")
	}
	event := media.Event{ID: request.ID, Type: request.Type, Data: request.Data}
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
	return httpjson.Write(w, http.StatusCreated, map[string]any{
		"id": saved.ID, "type": saved.Type, "data": json.RawMessage(saved.Data), "time": saved.ProgramTime.UTC(), "part_index": saved.PartIndex,
	})
}
