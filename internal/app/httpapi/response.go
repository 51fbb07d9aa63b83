package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// drainTimeout bounds how long the body of a refused request is read and discarded.
const drainTimeout = 5 * time.Second

// reportErrors turns the error that handle returns into the response.
func (s *server) reportErrors(handle handlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := handle(w, r); err != nil {
			s.logFailure(r, err)
			writeError(w, r, err)
		}
	})
}

func (s *server) logFailure(r *http.Request, err error) {
	log := s.config.Logger.Debug
	if classifyError(err).status == http.StatusInternalServerError && r.Context().Err() == nil {
		log = s.config.Logger.Error
	}
	log("request failed", "method", r.Method, "path", r.URL.Path, "remote", r.RemoteAddr, "error", err)
}

// writeError responds at once and then drains the request. Otherwise a client
// that reads only after its upload would get a connection reset, not the response.
// Errors here mean that the client is gone, and are ignored.
func writeError(w http.ResponseWriter, r *http.Request, err error) {
	kind := classifyError(err)
	if kind.retryAfter != "" {
		w.Header().Set("Retry-After", kind.retryAfter)
	}
	if r.Body != http.NoBody {
		w.Header().Set("Connection", "close") // The rest of the body must not be parsed as a request.
	}
	controller := http.NewResponseController(w)
	_ = controller.EnableFullDuplex()
	_ = writeJSON(w, kind.status, newErrorResponse(err, kind))
	_ = controller.Flush()
	_ = controller.SetReadDeadline(time.Now().Add(drainTimeout))
	_, _ = io.Copy(io.Discard, r.Body)
}

// writeJSON returns an error only if it has written nothing.
func writeJSON(w http.ResponseWriter, code int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode response: %w", err)
	}
	body = append(body, '\n')
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(code)
	_, _ = w.Write(body)
	return nil
}
