package httpjson

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoutingErrorsAreJSON(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("POST /v1/channels/{id}", HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
		return Write(w, http.StatusCreated, r.PathValue("id"))
	}))
	for _, test := range []struct {
		method, path string
		status       int
		expected     string
	}{
		{"POST", "/v1/channels/ch0", http.StatusCreated, `"ch0"`},
		{"PUT", "/v1/channels/ch0", http.StatusMethodNotAllowed, `{"error": "method \"PUT\" of \"/v1/channels/ch0\" must be one of POST"}`},
		{"GET", "/v1/channel", http.StatusNotFound, `{"error": "path \"/v1/channel\" is not in the API"}`},
	} {
		response := httptest.NewRecorder()
		DescribeRoutingErrors(mux).ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		require.Equal(t, test.status, response.Code)
		require.Equal(t, "application/json", response.Header().Get("Content-Type"))
		require.JSONEq(t, test.expected, response.Body.String())
	}
}

func TestBodyMustBeUTF8(t *testing.T) {
	var target struct{ ID string }
	err := Read(httptest.NewRecorder(), httptest.NewRequest("POST", "/", strings.NewReader("{\"id\": \"m\xfcller\"}")), &target)
	var statusError *Error
	require.ErrorAs(t, err, &statusError)
	require.Equal(t, http.StatusBadRequest, statusError.Status)
}
