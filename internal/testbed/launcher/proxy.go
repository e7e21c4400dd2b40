package launcher

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/auth"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
)

// emulatorPath forwards to the emulator's control API, for the console.
const emulatorPath = "/testbed/emulator"

// maxRequestBytes limits a request body, which the proxy keeps for a second attempt.
const maxRequestBytes = 4 << 20

// newAPIHandler serves Description.APIURL: the testbed's own routes, and
// everything else from a node that works.
func (c *Cluster) newAPIHandler() (http.Handler, error) {
	tokens, err := auth.LoadAPITokens(filepath.Join(c.StateDirectory, provision.APITokenFile))
	if err != nil {
		return nil, err
	}
	failover := &failoverTransport{}
	// Registry nodes come first, since they carry no media.
	for _, role := range []cluster.Role{cluster.RoleRegistry, cluster.RoleController, cluster.RoleRegional} {
		for _, node := range c.WithRole(role) {
			failover.nodes = append(failover.nodes, c.owner.nodes[node.Name])
		}
	}
	mux := http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{
		Rewrite:       func(request *httputil.ProxyRequest) { request.Out.URL.Scheme = "http" },
		Transport:     failover,
		FlushInterval: -1,
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			_ = httpjson.Write(writer, http.StatusServiceUnavailable, map[string]string{"error": err.Error()})
		},
	})
	testbed := http.NewServeMux()
	testbed.Handle("POST "+NodeFaultPath, httpjson.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		var fault NodeFault
		if err := httpjson.Read(writer, request, &fault); err != nil {
			return err
		}
		if err := c.ApplyFault(request.Context(), fault); err != nil {
			return &httpjson.Error{Status: http.StatusBadRequest, Err: err}
		}
		return nil
	}))
	testbed.Handle(emulatorPath+"/", http.StripPrefix(emulatorPath, &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme, request.Out.URL.Host = "http", strings.TrimPrefix(c.EmulatorURL, "http://")
	}}))
	mux.Handle("/testbed/", httpjson.RequireToken(testbed, func(token string) bool {
		return slices.Contains(tokens.FindScopes(token), auth.ScopeCluster)
	}))
	return http.MaxBytesHandler(mux, maxRequestBytes), nil
}

// failoverTransport sends each request to the node that answered last, and to
// the next ones if that fails.
type failoverTransport struct {
	nodes   []*runningNode
	current atomic.Int64
}

// isRepeatable reports whether request leaves the registry unchanged. A repeated
// change would override what another client has done since the first attempt.
func isRepeatable(request *http.Request) bool {
	return request.Method == http.MethodGet ||
		request.Method == http.MethodPost && slices.Contains([]string{"events", "playback-tokens", "recording-links"}, path.Base(request.URL.Path))
}

// selectNode makes a node that reaches the registry the current one, with a read under the token of request.
func (t *failoverTransport) selectNode(request *http.Request) {
	probe := request.Clone(request.Context())
	probe.Method, probe.URL, probe.Body, probe.ContentLength = http.MethodGet, &url.URL{Scheme: "http", Path: "/v1/webhook"}, nil, 0
	if response, err := t.RoundTrip(probe); err == nil {
		response.Body.Close()
	}
}

// RoundTrip repeats any request at another node if it was not sent, a repeatable
// one after a 503, and a GET after any failure. An event that was answered
// with 503 may have been saved, so that answer stands unless a repetition succeeds.
func (t *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		var err error
		if body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	if !isRepeatable(request) {
		t.selectNode(request)
	}
	// maxUnavailable bounds the attempts when every node answers 503.
	const maxUnavailable = 3
	unavailableCount := 0
	var unknownOutcome *http.Response
	lastErr := errors.New("every node that serves the API is paused")
	for offset, first := 0, int(t.current.Load()); offset < len(t.nodes) && request.Context().Err() == nil; offset++ {
		index := (first + offset) % len(t.nodes)
		if t.nodes[index].paused.Load() {
			continue
		}
		attempt := request.Clone(request.Context())
		attempt.URL.Host = strings.TrimPrefix(t.nodes[index].APIURL, "http://")
		if len(body) > 0 {
			attempt.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err := httpClient.Transport.RoundTrip(attempt)
		if err != nil {
			lastErr = err
			if dialErr, isNetwork := errors.AsType[*net.OpError](err); request.Method != http.MethodGet && (!isNetwork || dialErr.Op != "dial") {
				break
			}
			continue
		}
		if response.StatusCode != http.StatusServiceUnavailable {
			t.current.Store(int64(index))
			if unknownOutcome == nil || response.StatusCode < http.StatusBadRequest {
				return response, nil
			}
			response.Body.Close()
			break
		}
		t.current.Store(int64(index+1) % int64(len(t.nodes)))
		if !isRepeatable(request) {
			return response, nil
		}
		responseBody, err := bufferBody(response)
		if err != nil {
			return nil, err
		}
		// The node chose the ID of this event, so another node would save a second one.
		if id := findEventID(responseBody); id != "" && id != findEventID(body) {
			return response, nil
		}
		if request.Method != http.MethodGet && (unknownOutcome == nil || findEventID(responseBody) != "") {
			unknownOutcome = response
		}
		if unavailableCount++; unavailableCount == maxUnavailable {
			return cmp.Or(unknownOutcome, response), nil
		}
		lastErr = errors.New(response.Status)
	}
	if unknownOutcome != nil {
		return unknownOutcome, nil
	}
	return nil, lastErr
}

// bufferBody reads the body of response, which can then be read again or dropped.
func bufferBody(response *http.Response) ([]byte, error) {
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(content))
	return content, err
}

// findEventID returns the "id" of a JSON object, or "".
func findEventID(body []byte) string {
	var event struct{ ID string }
	_ = json.Unmarshal(body, &event) // Other content has no ID.
	return event.ID
}
