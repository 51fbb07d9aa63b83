package httpapi

import (
	"io"
	"net"
	"net/http"
	"slices"
)

const (
	// EndMarkerHeader is "true" in a request for a listing that ends with EndMarker, and in its response.
	EndMarkerHeader = "Keysweep-End-Marker"
	// EndMarker is the last line of a complete listing. Unlike the end of the response, it does not depend on a proxy.
	EndMarker = "# end\n"
)

// IsListingPath reports whether the response to path is a stream of unknown length.
func IsListingPath(path string) bool { return slices.Contains(listingPaths, path) }

// newListingHandler returns the handler of a listing that writeListing writes.
func newListingHandler(writeListing handlerFunc) handlerFunc {
	return limitConcurrency(maxConcurrentListings, func(w http.ResponseWriter, r *http.Request) error {
		hasMarker := r.Header.Get(EndMarkerHeader) == "true"
		if hasMarker {
			w.Header().Set(EndMarkerHeader, "true")
		}
		return resetUnlessComplete(w, r, func() error {
			err := writeListing(w, r)
			if err == nil && hasMarker {
				_, _ = io.WriteString(w, EndMarker) // An error means that the client is gone.
			}
			return err
		})
	})
}

// resetUnlessComplete makes an HTTP/1.0 connection end with a reset if writeResponse panics or the process dies within it.
// A close is the regular end of such a response, so a proxy would pass the partial listing on as complete.
func resetUnlessComplete(w http.ResponseWriter, r *http.Request, writeResponse func() error) error {
	attached, _ := r.Context().Value(connectionKey{}).(attachedConnection)
	socket, isTCP := getSocket(attached.connection).(*net.TCPConn)
	if !isTCP || r.ProtoAtLeast(1, 1) {
		return writeResponse()
	}
	if err := socket.SetLinger(0); err != nil {
		return err
	}
	isComplete := false
	defer func() {
		if !isComplete {
			_ = socket.Close() // The server would first end a TLS connection with the alert of a regular close.
		}
	}()
	err := writeResponse()
	if err == nil && http.NewResponseController(w).Flush() != nil {
		panic(http.ErrAbortHandler)
	}
	isComplete = true
	_ = socket.SetLinger(-1) // An error means that the connection is closed.
	return err
}
