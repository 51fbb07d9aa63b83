package apiclient

import (
	"bufio"
	"errors"
	"io"
	"net/http"

	"github.com/keysweep/keysweep/internal/app/httpapi"
)

var errNoEndMarker = errors.New("the listing ended before its end marker")

// requireEndMarker returns the body of a listing without the end marker that its header announces. Reading fails if the marker is missing.
func requireEndMarker(response *http.Response) io.ReadCloser {
	if response.Header.Get(httpapi.EndMarkerHeader) != "true" {
		return response.Body
	}
	return &markedBody{Closer: response.Body, buffered: bufio.NewReaderSize(response.Body, 32<<10)}
}

type markedBody struct {
	io.Closer
	buffered *bufio.Reader
	// err is the error that follows the buffered bytes.
	err error
}

// Read withholds the last bytes that it has received, because they may be the marker.
func (b *markedBody) Read(buffer []byte) (int, error) {
	if b.err == nil {
		var rest []byte
		switch rest, b.err = b.buffered.Peek(len(httpapi.EndMarker) + 1); {
		case b.err == nil:
			buffer = buffer[:min(len(buffer), b.buffered.Buffered()-len(httpapi.EndMarker))]
		case errors.Is(b.err, io.EOF) && string(rest) == httpapi.EndMarker:
			_, _ = b.buffered.Discard(len(rest))
		case errors.Is(b.err, io.EOF):
			b.err = errNoEndMarker
		}
	}
	if b.buffered.Buffered() == 0 {
		return 0, b.err
	}
	return b.buffered.Read(buffer)
}
