package httpapi

import (
	"io"
	"net/http"
	"slices"
)

const (
	// EndMarkerHeader is "true" in a request for a listing that ends with EndMarker, and in its response.
	EndMarkerHeader = "Keysweep-End-Marker"
	// EndMarker is the last line of a complete listing. Behind a proxy that speaks HTTP/1.0 to the node, nothing else proves that.
	EndMarker = "# end\n"
)

// IsListingPath reports whether the response to path is a stream of unknown length.
func IsListingPath(path string) bool { return slices.Contains(listingPaths, path) }

// newListingHandler returns the handler of a listing that writeListing writes.
func newListingHandler(writeListing handlerFunc) handlerFunc {
	return limitConcurrency(maxConcurrentListings, func(w http.ResponseWriter, r *http.Request) error {
		if r.Header.Get(EndMarkerHeader) != "true" {
			return writeListing(w, r)
		}
		w.Header().Set(EndMarkerHeader, "true")
		err := writeListing(w, r)
		if err == nil {
			_, _ = io.WriteString(w, EndMarker) // An error means that the client is gone.
		}
		return err
	})
}
