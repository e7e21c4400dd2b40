// Package publisher embeds the built browser publisher and the seller's page.
package publisher

import (
	"embed"
	"io/fs"
	"net/http"

	"github.com/klauspost/compress/gzhttp"
)

//go:embed dist page/page.html
var embedded embed.FS

// contentSecurityPolicy allows the encoder's WebAssembly and its blob: worker, and connections to the other replicas.
const contentSecurityPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval' blob:; worker-src blob:; style-src 'self'; " +
	"img-src data:; connect-src http: https: ws: wss:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the seller's page at /publish/{channel} and its assets at /publisher/.
func Handler() http.Handler {
	assets, _ := fs.Sub(embedded, "dist") // Fails only for an invalid path.
	mux := http.NewServeMux()
	mux.HandleFunc("GET /publisher/{name}", func(writer http.ResponseWriter, request *http.Request) {
		// Asset names have no version, so an upgrade reaches browsers after this time.
		writer.Header().Set("Cache-Control", "max-age=60")
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		http.ServeFileFS(writer, request, assets, request.PathValue("name"))
	})
	mux.HandleFunc("GET /publish/{channel}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Referrer-Policy", "no-referrer")
		http.ServeFileFS(writer, request, embedded, "page/page.html")
	})
	return gzhttp.GzipHandler(mux)
}
