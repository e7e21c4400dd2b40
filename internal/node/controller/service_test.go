package controller

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/control/plan"
	"github.com/sobel-market/livedge/internal/control/transcoding"
	"github.com/sobel-market/livedge/internal/media"
	"github.com/sobel-market/livedge/internal/node/planclient"
	"github.com/sobel-market/livedge/internal/node/service"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 50 * time.Millisecond
)

// fixture has a controller in each of two regions, and an edge node in the
// first that reports one channel. A registry node serves the routes.
type fixture struct {
	*servicetest.Cluster
	t           *testing.T
	plans       *planclient.Client
	mux         *http.ServeMux
	controllers map[string]*Service
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, mux: http.NewServeMux(), controllers: map[string]*Service{}, Cluster: servicetest.Start(t, servicetest.Options{Nodes: []cluster.Node{
		{Name: "east-controller", Role: cluster.RoleController, Region: "east"},
		{Name: "west-controller", Role: cluster.RoleController, Region: "west"},
		{Name: "edge", Role: cluster.RoleEdge, Region: "east", Site: "site"},
		{Name: "api", Role: cluster.RoleRegistry, Region: "east"},
	}})}
	f.startController(f.Node("east-controller"))
	f.startController(f.Node("west-controller"))
	edge := f.Node("edge")
	var err error
	f.plans, err = planclient.New(edge.Environment)
	require.NoError(t, err)
	f.plans.AddSource(func(report *plan.Report) {
		channel := report.Channel("show")
		channel.Upstream, channel.Active = "regional", f.plans.Plan().Lookup("show", "site")
		channel.Viewers[media.TrackVideo0], channel.Bitrates[media.TrackVideo0] = 3, 1e6
		channel.ReadyAge.Observe(300 * time.Millisecond)
	})
	edge.Run(f.plans.Run)
	findChannel := func(request *http.Request) (*cluster.Channel, error) {
		return &cluster.Channel{ID: request.PathValue("id")}, nil
	}
	for pattern, handler := range ListRoutes(f.Node("api").Environment, f, findChannel, func(context.Context, *service.Environment, string) transcoding.Status {
		return transcoding.Status{Mode: cluster.TranscodeAuto, State: transcoding.StateIdle}
	}) {
		f.mux.Handle(pattern, handler)
	}
	return f
}

func (f *fixture) startController(node *servicetest.Node) {
	controller, err := New(node.Environment)
	require.NoError(f.t, err)
	f.controllers[node.Self.Name] = controller
	node.Run(controller.Run)
}

// UpdateSetting stands in for the registry.
func (f *fixture) UpdateSetting(_ context.Context, key string, change func(json.RawMessage) (json.RawMessage, error)) error {
	previous := f.Node("edge").Directory.FindSetting(key)
	value, err := change(previous.Value)
	for _, member := range f.Membership.Nodes {
		if node := f.Node(member.Name); node != nil && err == nil {
			node.Directory.Apply(cluster.Update{Settings: []cluster.Setting{{Key: key, Revision: previous.Revision + 1, Value: value}}})
		}
	}
	return err
}

func (f *fixture) call(method, target, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	f.mux.ServeHTTP(recorder, httptest.NewRequest(method, target, strings.NewReader(body)))
	return recorder
}

func (f *fixture) waitForController(expected string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		var overview Overview
		err := json.Unmarshal(f.call(http.MethodGet, "/v1/overview", "").Body.Bytes(), &overview)
		return err == nil && overview.Regions[0].Controller == expected
	}, testTimeout, pollInterval)
}

func TestStandbyInheritsThePlanAndHandsItBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	pinned := plan.Assignment{Cut: plan.CutAllRegional, RenditionCap: 1}
	require.Equal(t, http.StatusOK, f.call(http.MethodPut, "/v1/channels/show/placement/pin", `{"cut": 4, "rendition_cap": 1}`).Code)
	require.Eventually(t, func() bool { return f.plans.Plan().Lookup("show", "site") == pinned }, testTimeout, pollInterval)
	var result ChannelPlacement
	require.NoError(t, json.Unmarshal(f.call(http.MethodGet, "/v1/channels/show/placement", "").Body.Bytes(), &result))
	require.Equal(t, pinned, result.Regions[0].Sites[0].Assignment)
	require.EqualValues(t, "pin", result.Moves[0].Reason)
	require.True(t, result.HasOwnPin)

	// Without the pin, only the inherited plan has this assignment.
	f.Stop("east-controller")
	require.Equal(t, http.StatusOK, f.call(http.MethodDelete, "/v1/channels/show/placement/pin", "").Code)
	f.waitForController("west-controller")
	require.Eventually(t, func() bool { return !f.plans.Plan().FindChannel("show").Pinned }, testTimeout, pollInterval)
	require.Equal(t, pinned, f.plans.Plan().Lookup("show", "site"))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		body := f.call(http.MethodGet, "/v1/channels/show/placement", "").Body.String()
		assert.Contains(t, body, `"reason":"inherited"`)
		assert.NotContains(t, body, "has_own_pin")
	}, testTimeout, pollInterval)

	f.startController(f.Restart("east-controller"))
	f.waitForController("east-controller")
	require.Equal(t, pinned, f.plans.Plan().Lookup("show", "site"))
}

func TestRoutes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.waitForController("east-controller")
	for _, test := range []struct {
		method, target, body string
		status               int
		expected             string
	}{
		{"PUT", "/v1/placement/pin", `{}`, 400, "cut is required"},
		{"PUT", "/v1/placement/pin", `{"cut": 5}`, 400, "cut 5 must be from 0 to 4"},
		{"PUT", "/v1/placement/pin", `{"cut": 1, "sites": ["mars"]}`, 400, "is not an edge site"},
		{"PUT", "/v1/placement/pin", `{"cut": 1}`, 200, `"pin":{"cut":1,`},
		{"PUT", "/v1/placement/freeze", `{"frozen": true}`, 200, `"frozen":true,"pin"`},
		{"DELETE", "/v1/placement/pin", ``, 200, `{"frozen":true}`},
		{"PUT", "/v1/channels/show/placement/reservation", `{"viewers": 1}`, 400, "start must be set"},
		{"PUT", "/v1/channels/show/placement/reservation", `{"start": "2100-01-01T00:00:00Z", "end": "2100-01-02T00:00:00Z", "viewers": 9}`, 200, `"viewers":9`},
		{"GET", "/v1/placement", ``, 200, `"channel":"show"`},
		{"GET", "/v1/channels/show/placement", ``, 200, `"reservation":{"channel":"show"`},
		{"DELETE", "/v1/channels/show/placement/reservation", ``, 200, `{"frozen":true}`},
		{"PUT", "/v1/placement/strategy", `{"strategy": "random"}`, 400, "must be empty, all-edge"},
		{"PUT", "/v1/placement/strategy", `{"strategy": "all-edge"}`, 200, `"strategy":"all-edge"`},
		{"PUT", "/v1/placement/strategy", `{}`, 200, `{"frozen":true}`},
		{"GET", "/v1/placement/moves?since=2100-01-01T00:00:00Z", ``, 200, `{"moves":[]}`},
		{"GET", "/v1/placement/what-if", ``, 400, "exactly one of"},
		{"GET", "/v1/placement/what-if?site=mars", ``, 400, "is not in the cluster"},
		{"GET", "/v1/placement/what-if?site=site", ``, 200, `"displaced_viewers":3`},
		{"GET", "/v1/placement/what-if?site=east", ``, 200, `"detour_round_trip_ms":100`},
		{"GET", "/v1/placement/what-if?link=east,site", ``, 200, `"detoured_sites":["site"]`},
		{"GET", "/v1/placement/what-if?link=west,site", ``, 400, "is not in use"},
	} {
		response := f.call(test.method, test.target, test.body)
		require.Equal(t, test.status, response.Code, "%s %s", test.method, test.target)
		require.Contains(t, response.Body.String(), test.expected)
	}
}
