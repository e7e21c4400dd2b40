package edge

import (
	"bytes"
	"net/http"
	"net/url"
	"sync"

	"github.com/sobel-market/livedge/internal/delivery/httpserver"
)

// maxCachedAssets bounds the cache, because /watch/{channel} is an unlimited set of paths.
const maxCachedAssets = 64

// assets serves an http.Handler whose responses are constant and come from memory.
type assets struct {
	handler http.Handler

	mutex sync.Mutex // guards cache
	cache map[string]*asset
}

// asset is a recorded response.
type asset struct {
	status int
	header http.Header
	fields []*httpserver.Field
	body   bytes.Buffer
}

func (a *asset) Header() http.Header            { return a.header }
func (a *asset) WriteHeader(status int)         { a.status = status }
func (a *asset) Write(data []byte) (int, error) { return a.body.Write(data) }

func (a *asset) respond(output *httpserver.Output) {
	output.Respond(a.status, a.fields...)
	output.Write(a.body.Bytes())
	output.Close()
}

func (a *assets) newResponder(request *httpserver.Request) func(*httpserver.Output) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cached := a.cache[string(request.Path)]; cached != nil {
		return cached.respond
	}
	path := string(request.Path)
	recorded := &asset{status: http.StatusOK, header: http.Header{}, fields: []*httpserver.Field{fieldAllowOrigin}}
	a.handler.ServeHTTP(recorded, &http.Request{Method: http.MethodGet, URL: &url.URL{Path: path}, Header: http.Header{}})
	for _, name := range []string{"Content-Length", "Accept-Ranges", "Access-Control-Allow-Origin"} {
		recorded.header.Del(name)
	}
	for name, values := range recorded.header {
		for _, value := range values {
			recorded.fields = append(recorded.fields, httpserver.NewField(name, value))
		}
	}
	if a.cache == nil || len(a.cache) == maxCachedAssets {
		a.cache = map[string]*asset{}
	}
	a.cache[path] = recorded
	return recorded.respond
}
