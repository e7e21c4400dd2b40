package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/control/cluster"
	"github.com/sobel-market/livedge/internal/node/registry"
	"github.com/sobel-market/livedge/internal/node/service/servicetest"
)

// createLinkRequest returns a request for a link to the recording of ch0. Its
// parameter is unknown, so a node answers 400 only if it has accepted the link.
func (f *registryFixture) createLinkRequest() string {
	request, response := httptest.NewRequest(http.MethodPost, "/v1/channels/ch0/recording-links", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+servicetest.APIToken)
	f.routes["a"].ServeHTTP(response, request)
	require.Equal(f.t, http.StatusCreated, response.Code)
	var link struct{ Path string }
	require.NoError(f.t, json.Unmarshal(response.Body.Bytes(), &link))
	return "GET " + link.Path + "&unknown=1"
}

func TestStaleNodeChecksALinkAgainstTheConfirmedChannel(t *testing.T) {
	for name, expected := range map[string]int{"deleted channel": http.StatusForbidden, "next channel": http.StatusBadRequest} {
		t.Run(name, func(t *testing.T) {
			f := startRegistryFixture(t)
			f.requireStatus(http.StatusOK, "stale", "GET /v1/channels/ch0", "")
			requests := map[string]string{"deleted channel": f.createLinkRequest()}
			f.requireStatus(http.StatusNoContent, "a", "DELETE /v1/channels/ch0", "")
			f.requireStatus(http.StatusForbidden, "a", requests["deleted channel"], "")
			f.requireStatus(http.StatusCreated, "a", "POST /v1/channels", `{"id":"ch0"}`)
			requests["next channel"] = f.createLinkRequest()
			f.requireStatus(expected, "stale", requests[name], "")
		})
	}
}

func TestLinkOutlastsTheExpiryOfItsGeneration(t *testing.T) {
	f := startRegistryFixture(t)
	request := f.createLinkRequest()
	_, err := registry.NewClient(f.Node("a").Environment).UpdateChannel(t.Context(), "ch0", func(channel *cluster.Channel) error {
		channel.Generation++
		return nil
	})
	require.NoError(t, err)
	f.requireStatus(http.StatusBadRequest, "a", request, "")
}

// An earlier release records no deletion, and a restore undoes a channel without one.
func TestLinkDoesNotOpenASuccessorWithoutARecordedDeletion(t *testing.T) {
	f := startRegistryFixture(t)
	request := f.createLinkRequest()
	for generation := range uint32(2) {
		_, err := registry.NewClient(f.Node("a").Environment).PutChannel(t.Context(), "ch0", func(channel *cluster.Channel) error {
			channel.Generation, channel.Deleted = generation, generation == 0
			return nil
		})
		require.NoError(t, err)
	}
	f.requireStatus(http.StatusForbidden, "a", request, "")
}
