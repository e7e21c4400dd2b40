package launcher

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/provision"
)

const initialToken = "initial-token-0123456789"

type cannedResponse struct {
	status int
	body   string
}

// cutOffResponse is that of a node that cannot reach the registry.
var cutOffResponse = cannedResponse{http.StatusServiceUnavailable, `{"error":"the registry is unavailable"}`}

// proxyFixture is the API proxy in front of nodes that each give one fixed response, except to the proxy's probe.
type proxyFixture struct {
	cluster      *Cluster
	handler      http.Handler
	requestCount atomic.Int64
}

func startProxyFixture(t *testing.T, responses ...cannedResponse) *proxyFixture {
	f := &proxyFixture{cluster: &Cluster{StateDirectory: t.TempDir(), owner: &owner{nodes: map[string]*runningNode{}}}}
	for index, response := range responses {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/webhook" {
				if response == cutOffResponse {
					writer.WriteHeader(response.status)
				}
				return
			}
			f.requestCount.Add(1)
			writer.WriteHeader(response.status)
			_, _ = io.WriteString(writer, response.body)
		}))
		t.Cleanup(server.Close)
		node := Node{Node: cluster.Node{Name: fmt.Sprint(index), Role: cluster.RoleRegistry, APIURL: server.URL}}
		f.cluster.Nodes, f.cluster.owner.nodes[node.Name], f.cluster.EmulatorURL = append(f.cluster.Nodes, node), &runningNode{Node: node}, server.URL
	}
	f.cluster.APIToken = initialToken
	f.writeTokens(t, initialToken)
	var err error
	f.handler, err = f.cluster.newAPIHandler()
	require.NoError(t, err)
	return f
}

func (f *proxyFixture) writeTokens(t *testing.T, content string) {
	require.NoError(t, os.WriteFile(filepath.Join(f.cluster.StateDirectory, provision.APITokenFile), []byte(content), 0o600))
}

func (f *proxyFixture) sendRequest(method, path, token, body string) cannedResponse {
	request, response := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	f.handler.ServeHTTP(response, request)
	return cannedResponse{response.Code, response.Body.String()}
}

func TestFaultRoutesFollowTheTokenFile(t *testing.T) {
	const readToken, rotatedToken = "read-token-0123456789", "rotated-token-0123456789"
	f := startProxyFixture(t, cannedResponse{status: http.StatusOK})
	getStatus := func(token string) int { return f.sendRequest(http.MethodGet, emulatorPath+"/faults", token, "").status }
	require.Equal(t, http.StatusOK, getStatus(initialToken))
	require.NoError(t, writeJSON(filepath.Join(f.cluster.StateDirectory, DescriptionFile), f.cluster.Description))

	f.writeTokens(t, readToken+" scopes=read\n"+rotatedToken)
	require.Eventually(t, func() bool { return getStatus(initialToken) == http.StatusUnauthorized }, 10*time.Second, 50*time.Millisecond)
	require.Equal(t, http.StatusOK, getStatus(rotatedToken))
	require.Equal(t, http.StatusUnauthorized, getStatus(readToken))
	attached, err := Attach(f.cluster.StateDirectory)
	require.NoError(t, err)
	require.Equal(t, rotatedToken, attached.APIToken)
}

func TestProxyRepeatsARequestOnlyIfItTakesEffectOnce(t *testing.T) {
	unknownOutcome, unavailable := cannedResponse{503, `{"error":"unknown outcome","id":"bid-1"}`}, cannedResponse{503, `{"error":"unavailable"}`}
	created, conflict, notFound := cannedResponse{201, "{}"}, cannedResponse{409, "{}"}, cannedResponse{404, "{}"}
	for name, test := range map[string]struct {
		method, path, body      string
		first, second, expected cannedResponse
		expectedCount           int64
	}{
		"event without an ID":        {"POST", "/v1/channels/ch0/events", `{"type":"bid"}`, unknownOutcome, created, unknownOutcome, 1},
		"event with an ID":           {"POST", "/v1/channels/ch0/events", `{"id":"bid-1"}`, unknownOutcome, created, created, 2},
		"event that was not sent":    {"POST", "/v1/channels/ch0/events", `{"type":"bid"}`, unavailable, created, created, 2},
		"event before the end":       {"POST", "/v1/channels/ch0/events", `{"id":"bid-1"}`, unknownOutcome, conflict, unknownOutcome, 2},
		"creation that was applied":  {"POST", "/v1/channels", `{"id":"ch0"}`, unavailable, conflict, unavailable, 1},
		"deletion that was applied":  {"DELETE", "/v1/channels/ch0", "", unavailable, created, unavailable, 1},
		"end that was applied":       {"POST", "/v1/channels/ch0/end", "", unavailable, created, unavailable, 1},
		"deletion at a cut-off node": {"DELETE", "/v1/channels/ch0", "", cutOffResponse, created, created, 1},
		"playback token":             {"POST", "/v1/channels/ch0/playback-tokens", "{}", unavailable, created, created, 2},
		"read of an unknown channel": {"GET", "/v1/channels/ch0", "", unavailable, notFound, notFound, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := startProxyFixture(t, test.first, test.second)
			require.Equal(t, test.expected, f.sendRequest(test.method, test.path, initialToken, test.body))
			require.Equal(t, test.expectedCount, f.requestCount.Load())
			require.Equal(t, test.second, f.sendRequest(test.method, test.path, initialToken, test.body), "the caller's repetition")
		})
	}
}
