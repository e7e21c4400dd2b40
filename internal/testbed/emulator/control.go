package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

const maxRequestBytes = 64 << 10

// newControlHandler changes state only on PUT and DELETE, which a web page of
// another origin cannot send.
func (s *Server) newControlHandler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, serve func(id string, decode func(any) error) (any, error)) {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			decoder := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxRequestBytes))
			decoder.DisallowUnknownFields()
			result, err := serve(request.PathValue("id"), decoder.Decode)
			if err != nil {
				http.Error(response, err.Error(), http.StatusBadRequest)
				return
			}
			response.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(response).Encode(result)
		})
	}
	handle("GET /readyz", func(string, func(any) error) (any, error) { return "ready", nil })
	handle("GET /counters", func(string, func(any) error) (any, error) { return s.ListCounters(), nil })
	handle("GET /faults", func(string, func(any) error) (any, error) { return s.ListFaults(), nil })
	handle("PUT /faults/{id...}", func(id string, decode func(any) error) (any, error) {
		var fault Fault
		if err := decode(&fault); err != nil {
			return nil, err
		}
		fault.ID = id
		return fault, s.SetFault(fault)
	})
	handle("DELETE /faults/{id...}", func(id string, _ func(any) error) (any, error) {
		s.RemoveFault(id)
		return s.ListFaults(), nil
	})
	handle("PUT /forwards/{id...}", func(id string, decode func(any) error) (any, error) {
		var forward Forward
		if err := decode(&forward); err != nil {
			return nil, err
		}
		forward.ID = id
		return s.SetForward(forward)
	})
	handle("DELETE /forwards/{id...}", func(id string, _ func(any) error) (any, error) {
		s.RemoveForward(id)
		return id, nil
	})
	return mux
}

// Client calls the control API of an emulator. Its methods mirror those of Server.
type Client struct {
	// URL is the emulator_url of cluster.json.
	URL string
}

// SetFault adds fault, or replaces the one with its ID.
func (c Client) SetFault(ctx context.Context, fault Fault) error {
	_, err := call[Fault](ctx, c, http.MethodPut, "/faults/"+url.PathEscape(fault.ID), fault)
	return err
}

// RemoveFault removes the fault called id, if there is one, or all faults if id is empty.
func (c Client) RemoveFault(ctx context.Context, id string) error {
	_, err := call[[]Fault](ctx, c, http.MethodDelete, "/faults/"+url.PathEscape(id), nil)
	return err
}

// ListFaults returns the faults in order of ID.
func (c Client) ListFaults(ctx context.Context) ([]Fault, error) {
	return call[[]Fault](ctx, c, http.MethodGet, "/faults", nil)
}

// ListCounters returns the counters of the links that have carried traffic.
func (c Client) ListCounters(ctx context.Context) ([]LinkCounter, error) {
	return call[[]LinkCounter](ctx, c, http.MethodGet, "/counters", nil)
}

// SetForward opens forward or changes its profile, and returns it with its Address.
func (c Client) SetForward(ctx context.Context, forward Forward) (Forward, error) {
	return call[Forward](ctx, c, http.MethodPut, "/forwards/"+url.PathEscape(forward.ID), forward)
}

// RemoveForward closes the forward called id and its connections.
func (c Client) RemoveForward(ctx context.Context, id string) error {
	_, err := call[string](ctx, c, http.MethodDelete, "/forwards/"+url.PathEscape(id), nil)
	return err
}

func call[Result any](ctx context.Context, c Client, method, path string, argument any) (result Result, err error) {
	var body []byte
	if argument != nil {
		if body, err = json.Marshal(argument); err != nil {
			return result, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return result, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes))
		return result, fmt.Errorf("link emulator: %s", bytes.TrimSpace(message))
	}
	err = json.NewDecoder(response.Body).Decode(&result)
	return result, err
}
