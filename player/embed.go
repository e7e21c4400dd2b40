// Package player embeds the built browser player and its watch page.
package player

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed dist watch/watch.html
var embedded embed.FS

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
	return mux
}
