package player

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func requestPath(path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	Handler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func TestHandlerServesTheWatchPageAndItsAssets(t *testing.T) {
	page := requestPath("/watch/ch0")
	require.Equal(t, http.StatusOK, page.Code)
	paths := regexp.MustCompile(`/player/[\w.]+`).FindAllString(page.Body.String(), -1)
	require.NotEmpty(t, paths)
	for _, path := range append(paths, "/player/player.js", "/player/hls.min.js", "/player/hls.LICENSE.txt") {
		assert.Equal(t, http.StatusOK, requestPath(path).Code, path)
	}
	for _, path := range []string{"/player/", "/player/missing.js", "/watch/"} {
		assert.Equal(t, http.StatusNotFound, requestPath(path).Code, path)
	}
}
