// Package player embeds the built browser player and its watch page.
package player

import (
	"embed"
	"io"
	"io/fs"
	"net/http"
)

//go:embed dist watch/watch.html
var embedded embed.FS

// removeSlashPage redirects in the browser, because an edge caches a response by its path and
// so cannot copy the query, and does not know the prefix that a proxy has added.
const removeSlashPage = `<!doctype html><script>location.replace(location.origin + location.pathname.slice(0, -1) + location.search)</script>`

// Handler serves the watch page at /watch/{channel} and its assets at /player/.
func Handler() http.Handler {
	assets, _ := fs.Sub(embedded, "dist") // Fails only for an invalid path.
	mux := http.NewServeMux()
	mux.HandleFunc("GET /player/{name}", func(writer http.ResponseWriter, request *http.Request) {
		// Asset names have no version, so an upgrade reaches browsers after this time.
		writer.Header().Set("Cache-Control", "max-age=60")
		http.ServeFileFS(writer, request, assets, request.PathValue("name"))
	})
	mux.HandleFunc("GET /watch/{channel}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, embedded, "watch/watch.html")
	})
	mux.HandleFunc("GET /watch/{channel}/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		_, _ = io.WriteString(writer, removeSlashPage) // It fails only if the client has left.
	})
	return mux
}
