package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/sobel-market/livedge/internal/control/api/httpjson"
)

var (
	// routesWithBody decode their own body. routesWithDiskLost take the only query parameter of any change.
	routesWithBody = []string{
		"POST /v1/channels", "PATCH /v1/channels/{id}", "POST /v1/channels/{id}/stream-key", "POST /v1/channels/{id}/events",
		"POST /v1/channels/{id}/playback-tokens", "PUT /v1/channels/{id}/placement/pin", "PUT /v1/channels/{id}/placement/reservation",
		"PUT /v1/placement/pin", "PUT /v1/placement/freeze", "PUT /v1/placement/strategy", "PUT /v1/webhook", "PUT /v1/nodes/{name}",
	}
	routesWithDiskLost = []string{"DELETE /v1/nodes/{name}", "DELETE /v1/sites/{site}"}
)

// parseQuery refuses a malformed parameter, which r.URL.Query would drop.
func parseQuery(r *http.Request) (url.Values, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "parse the query: %w", err)
	}
	return query, nil
}

// refuseIgnoredInput refuses a change with a key or a parameter that next would not read, since the caller may mean it as a restriction.
func refuseIgnoredInput(pattern string, next httpjson.HandlerFunc) httpjson.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		query, err := parseQuery(r)
		if err != nil {
			return err
		} else if strings.HasPrefix(pattern, http.MethodGet) {
			return next(w, r)
		}
		for name := range query {
			if name != "disk_lost" || !slices.Contains(routesWithDiskLost, pattern) {
				return httpjson.Errorf(http.StatusBadRequest, "%s takes no parameter %.80q", pattern, name)
			}
		}
		if !slices.Contains(routesWithBody, pattern) {
			if err := httpjson.Read(w, r, &struct{}{}); err != nil {
				return err
			}
		}
		return next(w, r)
	}
}
