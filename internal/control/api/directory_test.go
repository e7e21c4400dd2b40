package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/directory"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// registryFixture has the channel ch0. The node "stale" follows no source, so it learns only from its own requests.
type registryFixture struct {
	*servicetest.Cluster
	t      *testing.T
	routes map[string]*http.ServeMux
}

// startRegistryFixture starts the regional nodes a, b and c, which are the replicas of ch0, and spares.
func startRegistryFixture(t *testing.T, spares ...string) *registryFixture {
	t.Parallel()
	nodes := []cluster.Node{
		{Name: "registry", Role: cluster.RoleRegistry, Region: "a"}, {Name: "edge", Role: cluster.RoleEdge, Region: "a"},
		{Name: "stale", Role: cluster.RoleController, Region: "a"},
	}
	for _, name := range append([]string{"a", "b", "c"}, spares...) {
		nodes = append(nodes, cluster.Node{Name: name, Role: cluster.RoleRegional, Region: name})
	}
	f := &registryFixture{servicetest.Start(t, servicetest.Options{Nodes: nodes}), t, map[string]*http.ServeMux{}}
	member, err := registry.New(f.Node("registry").Environment)
	require.NoError(t, err)
	f.Node("registry").Run(member.Run)
	checks := map[string]func() error{"registry": member.CheckLeader, "edge": nil, "a": nil, "b": nil, "c": nil}
	for _, name := range spares {
		checks[name] = nil
	}
	for name, checkRegistry := range checks {
		follower, err := directory.New(f.Node(name).Environment, checkRegistry)
		require.NoError(t, err)
		f.Node(name).Run(follower.Run)
	}
	for _, name := range []string{"a", "stale"} {
		server, err := New(f.Node(name).Environment, registry.NewClient(f.Node(name).Environment))
		require.NoError(t, err)
		require.NoError(t, server.listener.Close())
		f.routes[name] = http.NewServeMux()
		f.routes[name].Handle("GET "+recordingLinkPath+"{id}/recording.mp4", httpjson.HandlerFunc(server.getLinkedRecording))
		for _, handlers := range server.listRoutes() {
			for pattern, handler := range handlers {
				f.routes[name].Handle(pattern, handler)
			}
		}
	}
	f.requireStatus(http.StatusCreated, "a", "POST /v1/channels", `{"id":"ch0","region":"a"}`)
	return f
}

func (f *registryFixture) requireStatus(expected int, node, request, body string) []byte {
	f.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	response := httptest.NewRecorder()
	f.routes[node].ServeHTTP(response, httptest.NewRequest(method, path, strings.NewReader(body)))
	require.Equal(f.t, expected, response.Code, "%s: %s", request, response.Body)
	return response.Body.Bytes()
}

func TestPinDoesNotSurviveDeletion(t *testing.T) {
	f := startRegistryFixture(t)
	pin := `{"cut":1}`
	f.requireStatus(http.StatusOK, "a", "PUT /v1/channels/ch0/placement/pin", pin)
	f.requireStatus(http.StatusNoContent, "stale", "DELETE /v1/channels/ch0", "")
	require.JSONEq(t, "null", string(f.Node("stale").Directory.FindSetting("placement/pins/ch0").Value))

	f.requireStatus(http.StatusCreated, "stale", "POST /v1/channels", `{"id":"ch0"}`)
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	f.requireStatus(http.StatusNotFound, "stale", "PUT /v1/channels/ch0/placement/pin", pin)
	// A request that found the channel before the deletion can commit its pin after it.
	require.NoError(t, registry.NewClient(f.Node("stale").Environment).UpdateSetting(t.Context(), "placement/pins/ch0", func(json.RawMessage) (json.RawMessage, error) {
		return json.RawMessage(pin), nil
	}))
	f.requireStatus(http.StatusCreated, "a", "POST /v1/channels", `{"id":"ch0"}`)
	require.JSONEq(t, "null", string(f.Node("a").Directory.FindSetting("placement/pins/ch0").Value))
}

func TestWithdrawalToleratesOneReplicaThatCannotSave(t *testing.T) {
	f := startRegistryFixture(t)
	for index, expected := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		path := f.Node([]string{"b", "c"}[index]).Config.DataDirectory
		require.NoError(t, os.Rename(path, path+".moved"))
		f.requireStatus(expected, "a", "DELETE /v1/channels/ch0/stream-key", "")
	}
}

func TestWithdrawalOutlastsTheMediaOfAnUnreachableEdge(t *testing.T) {
	f := startRegistryFixture(t)
	f.Stop("edge")
	startedAt := time.Now()
	f.requireStatus(http.StatusOK, "a", "PATCH /v1/channels/ch0", `{"private":true}`)
	require.GreaterOrEqual(t, time.Since(startedAt), 6*time.Second)
}

func TestStaleDirectoryGivesNoDefiniteAnswer(t *testing.T) {
	f := startRegistryFixture(t)
	f.Stop("registry")
	for _, name := range []string{"b", "c"} {
		f.Stop(name)
	}
	// A directory can be stale at first, so the wait covers the validity of the last confirmation.
	time.Sleep(7 * time.Second)
	for _, path := range []string{"channels", "channels/ch0", "webhook", "placement"} {
		f.requireStatus(http.StatusServiceUnavailable, "a", "GET /v1/"+path, "")
	}
}

func TestStaleNodeDoesNotFindADeletedChannel(t *testing.T) {
	f := startRegistryFixture(t)
	f.requireStatus(http.StatusOK, "stale", "GET /v1/channels/ch0", "")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	for _, name := range []string{"registry", "b", "c"} {
		f.Stop(name)
	}
	f.Node("stale").Directory.SetCurrentFor(0)
	response := httptest.NewRecorder()
	f.routes["stale"].ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/v1/channels/ch0/playback-tokens", strings.NewReader("{}")))
	require.Contains(t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, response.Code)
}

func TestStaleNodeServesMediaOnlyIfTheReplicasConfirmTheChannel(t *testing.T) {
	f := startRegistryFixture(t)
	f.requireStatus(http.StatusOK, "stale", "GET /v1/channels/ch0", "")
	for _, name := range []string{"a", "b"} {
		require.Eventually(t, func() bool { _, found := f.Node(name).Directory.FindChannel("ch0"); return found }, time.Minute, time.Millisecond)
	}
	f.Stop("registry")
	f.Stop("c")
	f.Node("stale").Directory.SetCurrentFor(0)
	f.requireStatus(http.StatusCreated, "stale", "POST /v1/channels/ch0/playback-tokens", "{}")
	f.Stop("b")
	for _, request := range []string{"POST /v1/channels/ch0/playback-tokens", "GET /v1/channels/ch0/parts/audio/1", "GET /v1/channels/ch0/recording.json"} {
		require.Contains(t, string(f.requireStatus(http.StatusServiceUnavailable, "stale", request, "{}")), "has confirmed the record")
	}
}

func TestReadAfterACutDoesNotTrustAnEarlierConfirmation(t *testing.T) {
	f := startRegistryFixture(t)
	f.requireStatus(http.StatusOK, "stale", "GET /v1/channels/ch0", "")
	f.requireStatus(http.StatusOK, "a", "PATCH /v1/channels/ch0", `{"priority":7}`)
	f.Stop("registry")
	f.Node("stale").Directory.SetCurrentFor(6 * time.Second)
	f.requireStatus(http.StatusServiceUnavailable, "stale", "GET /v1/channels/ch0", "")
}

func TestStaleNodeDoesNotDescribeThePlacementOfADeletedChannel(t *testing.T) {
	f := startRegistryFixture(t)
	f.requireStatus(http.StatusOK, "stale", "GET /v1/channels/ch0/placement", "")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	for _, name := range []string{"registry", "a", "b", "c"} {
		f.Stop(name)
	}
	f.Node("stale").Directory.SetCurrentFor(0)
	f.requireStatus(http.StatusServiceUnavailable, "stale", "GET /v1/channels/ch0/placement", "")
}

func TestNodeServesNoDeletedChannelInTheFirstSecondsOfACut(t *testing.T) {
	f := startRegistryFixture(t)
	f.requireStatus(http.StatusOK, "stale", "GET /v1/channels/ch0", "")
	f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
	for _, name := range []string{"registry", "a", "b", "c"} {
		f.Stop(name)
	}
	f.Node("stale").Directory.SetCurrentFor(time.Hour)
	for _, request := range []string{"POST /v1/channels/ch0/playback-tokens", "GET /v1/channels/ch0/parts/audio/1", "GET /v1/channels/ch0/recording.json"} {
		require.Contains(t, string(f.requireStatus(http.StatusServiceUnavailable, "stale", request, "{}")), "has confirmed the record")
	}
}
