package httpapi

import (
	"embed"
	"net/http"
)

//go:embed page
var pageFiles embed.FS

// registerPage adds the status page and its assets to mux.
func registerPage(mux *http.ServeMux) {
	mux.Handle("GET /page/{name}", http.FileServerFS(pageFiles))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, pageFiles, "page/index.html")
	})
}
