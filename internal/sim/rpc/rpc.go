// Package rpc carries the typed requests between the simulator's roles, as gob
// over cleartext HTTP/2, which browsers cannot send. It has no authentication.
package rpc

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxRequestBytes     = 256 << 20
	maxErrorBytes       = 16 << 10
	reachabilityTimeout = 15 * time.Second
)

// ErrUnreachable wraps the error of a call that got no complete response.
var ErrUnreachable = errors.New("unreachable")

// HTTP/2 pings detect a lost machine without limiting how long a busy one may take to answer.
var client = &http.Client{Transport: &http.Transport{
	Protocols:   newProtocols(),
	DialContext: (&net.Dialer{Timeout: reachabilityTimeout}).DialContext,
	HTTP2:       &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: reachabilityTimeout},
}}

// requestBudget bounds the bytes of all unanswered requests. The membership of
// 20,000 peers for 1,000 roles is 2 GB, behind which pings would time out.
var requestBudget = semaphore.NewWeighted(maxRequestBytes)

func newProtocols() *http.Protocols {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &protocols
}

// Empty is the request or response of a method that has none.
type Empty struct{}

// Method names a remote procedure and fixes its types.
type Method[Request, Response any] string

// Call invokes the method at address, which is HOST:PORT.
func (m Method[Request, Response]) Call(ctx context.Context, address string, request Request) (response Response, err error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(request); err != nil {
		return response, fmt.Errorf("encode %s request: %w", m, err)
	}
	size := int64(min(body.Len(), maxRequestBytes))
	if err := requestBudget.Acquire(ctx, size); err != nil {
		return response, fmt.Errorf("%s is %w: %w", address, ErrUnreachable, err)
	}
	defer requestBudget.Release(size)
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/"+string(m), &body)
	if err != nil {
		return response, err
	}
	httpResponse, err := client.Do(httpRequest)
	if err != nil {
		return response, fmt.Errorf("%s is %w: %w", address, ErrUnreachable, err)
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(httpResponse.Body, maxErrorBytes))
		return response, fmt.Errorf("%s at %s: %s", m, address, bytes.TrimSpace(message))
	}
	if err := gob.NewDecoder(httpResponse.Body).Decode(&response); err != nil {
		return response, fmt.Errorf("%s is %w: read %s response: %w", address, ErrUnreachable, m, err)
	}
	return response, nil
}

// Handle registers the method's implementation.
func (m Method[Request, Response]) Handle(mux *http.ServeMux, handle func(context.Context, Request) (Response, error)) {
	mux.HandleFunc("POST /"+string(m), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		if err := gob.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)).Decode(&request); err != nil {
			http.Error(writer, "decode request: "+err.Error(), http.StatusBadRequest)
			return
		}
		response, err := handle(httpRequest.Context(), request)
		if err == nil {
			err = gob.NewEncoder(writer).Encode(response)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
}

// Action is a Method without a response.
type Action[Request any] string

// Call invokes the action at address.
func (a Action[Request]) Call(ctx context.Context, address string, request Request) error {
	_, err := Method[Request, Empty](a).Call(ctx, address, request)
	return err
}

// Handle registers the action's implementation.
func (a Action[Request]) Handle(mux *http.ServeMux, handle func(context.Context, Request) error) {
	Method[Request, Empty](a).Handle(mux, func(ctx context.Context, request Request) (Empty, error) { return Empty{}, handle(ctx, request) })
}

// Query is a Method without a request.
type Query[Response any] string

// Call invokes the query at address.
func (q Query[Response]) Call(ctx context.Context, address string) (Response, error) {
	return Method[Empty, Response](q).Call(ctx, address, Empty{})
}

// Handle registers the query's implementation.
func (q Query[Response]) Handle(mux *http.ServeMux, handle func(context.Context) (Response, error)) {
	Method[Empty, Response](q).Handle(mux, func(ctx context.Context, _ Empty) (Response, error) { return handle(ctx) })
}

// Serve answers requests on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, mux *http.ServeMux) error {
	server := &http.Server{Handler: mux, Protocols: newProtocols()}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
