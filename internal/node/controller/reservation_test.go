package controller

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReservationsFollowClusterTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, node := range f.Membership.Nodes {
		f.Node(node.Name).Admin.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/debug/faults/clock", strings.NewReader(`{"step_ms": -7200000}`)))
	}
	node, end := f.Node("api"), time.Now().Add(-time.Hour)
	require.Eventually(t, func() bool { return node.Transport.Now().Before(end.Add(-time.Minute)) }, testTimeout, pollInterval)
	body := fmt.Sprintf(`{"start": "2020-01-01T00:00:00Z", "end": %q, "viewers": 9}`, end.Format(time.RFC3339))
	require.Equal(t, http.StatusOK, f.call(http.MethodPut, "/v1/channels/show/placement/reservation", body).Code)
	require.Contains(t, f.call(http.MethodPut, "/v1/placement/freeze", `{"frozen": true}`).Body.String(), `"viewers":9`)
	require.Contains(t, f.call(http.MethodGet, "/v1/channels/show/placement", "").Body.String(), `"reservation":`)
	require.True(t, readInputs(node.Environment).Policy.Reservations[0].End.After(time.Now()), "the planner compares End with the local clock")
}
