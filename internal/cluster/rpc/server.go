// Package rpc carries calls between members, as gob over HTTP with mutual TLS.
//
// Each process generates a key pair and publishes the public key in its heartbeat. The right to write to the bucket,
// which already decides what is announced, is therefore the only credential, and no secret is stored or distributed.
package rpc

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	// maxRequestBytes exceeds the keys of the largest API request.
	maxRequestBytes = 256 << 20
	// idleTimeout is that of the client's connections. The server waits for longer, so that it closes none that the client is about to use.
	idleTimeout      = time.Minute
	handshakeTimeout = 2 * time.Second
)

// Method is a call with a stream of responses. Its name must be unique.
type Method[Request, Response any] struct{ Name string }

// frame is an element of a response. The last one has IsLast set, and no Value.
type frame[Response any] struct {
	Value  Response
	IsLast bool
	Error  string
}

// clockMethod returns the server's time.
var clockMethod = Method[bool, time.Time]{"clock"}

// Server answers the calls of other members.
type Server struct {
	mux       *http.ServeMux
	tlsConfig *tls.Config
}

// NewServer returns a server for the clients for whose key isMember returns true.
func NewServer(identity *Identity, isMember func(publicKey []byte) bool) *Server {
	s := &Server{http.NewServeMux(), identity.newTLSConfig(isMember)}
	clockMethod.Handle(s, func(context.Context, bool) (time.Time, error) { return time.Now(), nil })
	return s
}

// Handle makes server answer m with one response.
func (m Method[Request, Response]) Handle(server *Server, handle func(context.Context, Request) (Response, error)) {
	m.HandleStream(server, func(ctx context.Context, request Request, send func(Response) error) error {
		response, err := handle(ctx, request)
		if err != nil {
			return err
		}
		return send(response)
	})
}

// HandleStream makes server answer m with the responses that handle sends. The client gets only the text of its error.
func (m Method[Request, Response]) HandleStream(server *Server, handle func(ctx context.Context, request Request, send func(Response) error) error) {
	server.mux.HandleFunc("POST /"+m.Name, func(w http.ResponseWriter, r *http.Request) {
		writeFrames(w, func(send func(Response) error) error {
			var request Request
			if err := gob.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&request); err != nil {
				return err
			}
			return handle(r.Context(), request, send)
		})
	})
}

// writeFrames writes the responses that respond sends, and then its error.
func writeFrames[Response any](w http.ResponseWriter, respond func(send func(Response) error) error) {
	encoder, last := gob.NewEncoder(w), frame[Response]{IsLast: true}
	if err := respond(func(response Response) error {
		if err := encoder.Encode(frame[Response]{Value: response}); err != nil {
			return err
		}
		return http.NewResponseController(w).Flush()
	}); err != nil {
		last.Error = err.Error()
	}
	_ = encoder.Encode(last) // An error means that the client is gone.
}

// Serve answers on listener until ctx ends, and then lets the calls in progress finish for up to shutdownTimeout.
func (s *Server) Serve(ctx context.Context, listener net.Listener, shutdownTimeout time.Duration, logger *slog.Logger) error {
	server := &http.Server{
		Handler: s.mux, ReadHeaderTimeout: 5 * handshakeTimeout, IdleTimeout: 2 * idleTimeout,
		// A member that has just joined fails handshakes until its heartbeat is read.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	serveErr := make(chan error, 1)
	go func() { serveErr <- server.Serve(tls.NewListener(listener, s.tlsConfig)) }()
	select {
	case err := <-serveErr:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownCtx) // Close ends what remains.
	if err := <-serveErr; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
