package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"
	"github.com/stretchr/testify/require"

	"github.com/sobel-market/livedge/internal/testbed/launcher"
)

// apiClient calls the management API and holds each exchange against api/openapi.yaml.
type apiClient struct {
	*launcher.Cluster
	t      *testing.T
	router routers.Router
}

func newAPIClient(t *testing.T, running *launcher.Cluster) *apiClient {
	document, err := openapi3.NewLoader().LoadFromFile("../api/openapi.yaml")
	require.NoError(t, err)
	router, err := gorillamux.NewRouter(document)
	require.NoError(t, err)
	return &apiClient{Cluster: running, t: t, router: router}
}

// send takes a request line such as "GET /v1/nodes" and returns the status and the body.
func (c *apiClient) send(requestLine, body string) (int, []byte) {
	c.t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.APIURL+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.APIToken)
	if body != "" {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)

	route, parameters, err := c.router.FindRoute(request)
	require.NoError(c.t, err, requestLine)
	request.Body, err = request.GetBody()
	require.NoError(c.t, err)
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
	if response.StatusCode < http.StatusBadRequest {
		require.NoError(c.t, openapi3filter.ValidateRequest(c.t.Context(), input), requestLine)
	}
	require.NoError(c.t, openapi3filter.ValidateResponse(c.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(content)), Options: options,
	}), requestLine)
	return response.StatusCode, content
}

// call requires expectedStatus and returns the body.
func (c *apiClient) call(expectedStatus int, requestLine, body string) []byte {
	c.t.Helper()
	status, content := c.send(requestLine, body)
	require.Equal(c.t, expectedStatus, status, "%s: %.300s", requestLine, content)
	return content
}

// callObject is call for a response that is a JSON object.
func (c *apiClient) callObject(expectedStatus int, requestLine, body string) (object map[string]any) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal(c.call(expectedStatus, requestLine, body), &object))
	return object
}

func (c *apiClient) waitForShowState(channel, expected string) {
	c.t.Helper()
	waitUntil(c.t, 15*time.Second, func() error {
		if _, body := c.send("GET /v1/channels/"+channel+"/show", ""); !bytes.Contains(body, []byte(`"state":"`+expected+`"`)) {
			return fmt.Errorf("show is %s, expected state %s", body, expected)
		}
		return nil
	})
}

// fetchURL returns the status and body of a GET request without credentials.
func fetchURL(t *testing.T, url string) (int, string) {
	t.Helper()
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func waitForStatus(t *testing.T, timeout time.Duration, url string, expected int) {
	t.Helper()
	waitUntil(t, timeout, func() error {
		if status, body := fetchURL(t, url); status != expected {
			return fmt.Errorf("%s answers %d, expected %d: %.200s", url, status, expected, body)
		}
		return nil
	})
}
