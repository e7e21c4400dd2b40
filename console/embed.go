// Package console embeds the built operator console.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed dist
var embedded embed.FS

// Handler serves the console at /console/. Its pages hold no data: they call
// the management API with the token that the operator enters.
func Handler() http.Handler {
	assets, _ := fs.Sub(embedded, "dist") // Fails only for an invalid path.
	files := http.StripPrefix("/console/", http.FileServerFS(assets))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data: http: https:; media-src blob:; frame-src http: https:; frame-ancestors 'none'")
		files.ServeHTTP(w, r)
	})
}
