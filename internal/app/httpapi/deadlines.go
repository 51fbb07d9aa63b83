package httpapi

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// batchIdleTimeout bounds the time between two reads of a request body, and writeTimeout one write of a response.
	batchIdleTimeout = 20 * time.Second
	writeTimeout     = 30 * time.Second
	// streamIdleTimeout replaces them for a sync's input and the listings, whose other end is often a slow program.
	streamIdleTimeout = time.Hour
)

var listingPaths = []string{"/v1/keys", "/v1/datasets", "/v1/denials"}

// applyDeadlines bounds the time for which a client can stall any request.
func applyDeadlines(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		writer := deadlineWriter{w, writeTimeout}
		if slices.Contains(listingPaths, r.URL.Path) {
			writer.timeout = streamIdleTimeout
		}
		if r.Body != http.NoBody {
			// net/http reads a body that the handler ignores.
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(batchIdleTimeout))
		}
		next.ServeHTTP(writer, r)
	})
}

// deadlineWriter fails a write that takes longer than timeout.
type deadlineWriter struct {
	http.ResponseWriter
	timeout time.Duration
}

func (w deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w deadlineWriter) WriteHeader(status int) {
	w.extendDeadline()
	w.ResponseWriter.WriteHeader(status)
}

func (w deadlineWriter) Write(data []byte) (int, error) {
	w.extendDeadline()
	return w.ResponseWriter.Write(data)
}

func (w deadlineWriter) extendDeadline() {
	// If the connection is closed, the write reports that.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(w.timeout))
}

// bodyReader reads a request body. It fails a read that takes longer than idleTimeout, and measures how long it waits for the client.
type bodyReader struct {
	body           io.Reader
	controller     *http.ResponseController
	responseHeader http.Header
	idleTimeout    time.Duration

	mutex sync.Mutex
	// readStartedAt is zero between reads.
	readStartedAt time.Time
	totalWait     time.Duration
	abortErr      error
}

func newBodyReader(w http.ResponseWriter, body io.Reader, idleTimeout time.Duration) *bodyReader {
	return &bodyReader{body: body, controller: http.NewResponseController(w), responseHeader: w.Header(), idleTimeout: idleTimeout}
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if err := r.startRead(); err != nil {
		return 0, err
	}

	byteCount, err := r.body.Read(buffer)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totalWait, r.readStartedAt = r.totalWait+time.Since(r.readStartedAt), time.Time{}
	if r.abortErr != nil {
		return 0, r.abortErr
	}
	// A deadline that expired after the end of the body would cancel the request's context.
	_ = r.controller.SetReadDeadline(time.Time{})
	return byteCount, err
}

func (r *bodyReader) startRead() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.abortErr != nil {
		return r.abortErr
	}
	r.readStartedAt = time.Now()
	return r.controller.SetReadDeadline(r.readStartedAt.Add(r.idleTimeout))
}

// abortIfSlow fails a read in progress with cause, if all reads together have taken longer than maxWait.
func (r *bodyReader) abortIfSlow(maxWait time.Duration, cause error) {
	r.abortIf(cause, func() bool { return !r.readStartedAt.IsZero() && r.totalWait+time.Since(r.readStartedAt) > maxWait })
}

// abortIfIdle fails a read in progress with cause, if it alone has taken longer than maxWait.
func (r *bodyReader) abortIfIdle(maxWait time.Duration, cause error) {
	r.abortIf(cause, func() bool { return !r.readStartedAt.IsZero() && time.Since(r.readStartedAt) > maxWait })
}

// abortReads fails a read in progress, and all later ones, with cause.
func (r *bodyReader) abortReads(cause error) { r.abortIf(cause, func() bool { return true }) }

func (r *bodyReader) abortIf(cause error, condition func() bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !condition() {
		return
	}
	if r.abortErr = cause; !r.readStartedAt.IsZero() {
		_ = r.controller.SetReadDeadline(time.Now())
	}
}
