package rpc

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request of a BatchedMethod takes further calls for batchDuration, or until it has maxBatchBytes. A server that stops waits for that.
	batchDuration = time.Second
	maxBatchBytes = 1 << 20
	// While over maxEagerCalls are in progress, these intervals separate two writes to the connection.
	maxEagerCalls    = 8
	callInterval     = 20 * time.Millisecond
	responseInterval = 10 * time.Millisecond
)

// BatchedMethod is a call with one response. Its uses within a second share one full-duplex HTTP request, and with it gob's
// compilation of their types. Each is answered as soon as it is done. Its name must be unique.
type BatchedMethod[Request, Response any] struct {
	Name string
	// CountBytes estimates the size of a request.
	CountBytes func(Request) int
}

// batchResponse is the response to one of the calls of a request.
type batchResponse[Response any] struct {
	Index int
	Value Response
	Error string
}

// Handle makes server answer m. The context of handle ends once all calls of its HTTP request are cancelled.
func (m BatchedMethod[Request, Response]) Handle(server *Server, handle func(context.Context, Request) (Response, error)) {
	server.mux.HandleFunc("POST /"+m.Name, func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex() // The server supports it.
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		responses := newWriteQueue[batchResponse[Response]]()
		var runningCount atomic.Int64
		var readErr error
		go func() {
			defer responses.close()
			var calls sync.WaitGroup
			defer calls.Wait()
			readErr = readBatches(http.MaxBytesReader(w, r.Body, maxRequestBytes), func(index int, request Request) {
				runningCount.Add(1)
				calls.Go(func() {
					value, err := handle(ctx, request)
					response := batchResponse[Response]{Index: index, Value: value}
					if runningCount.Add(-1); err != nil {
						response.Error = err.Error()
					}
					responses.push(response)
				})
			})
			if readErr != nil {
				cancel()
			}
		}()
		writeFrames(w, func(send func([]batchResponse[Response]) error) error {
			err := responses.drain(send, &runningCount, responseInterval)
			return cmp.Or(err, readErr)
		})
	})
}

// readBatches passes each request of body to start, with its index.
func readBatches[Request any](body io.Reader, start func(int, Request)) error {
	for decoder, index := gob.NewDecoder(body), 0; ; {
		var requests []Request
		if err := decoder.Decode(&requests); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, request := range requests {
			start(index, request)
			index++
		}
	}
}

// Call returns the response of peer to request.
func (m BatchedMethod[Request, Response]) Call(ctx context.Context, peer *Peer, request Request) (response Response, err error) {
	if err := ctx.Err(); err != nil {
		return response, peer.wrapError(err, false)
	}
	stored, isStored := peer.batchers.Load(m.Name)
	if !isStored {
		stored, _ = peer.batchers.LoadOrStore(m.Name, &batcher[Request, Response]{method: m, peer: peer})
	}
	b := stored.(*batcher[Request, Response])
	b.waitingCount.Add(1)
	defer b.waitingCount.Add(-1)
	shared, done := b.addCall(request)
	select {
	case result := <-done:
		if shared.leave(); result.Error != "" {
			result.err = fmt.Errorf("member %s: %s", peer.address, result.Error)
		}
		return result.Value, result.err
	case <-ctx.Done():
		// The peer may be lost, so later calls take another connection.
		shared.isAbandoned.Store(true)
		b.seal(shared)
		shared.leave()
		return response, peer.wrapError(ctx.Err(), true)
	}
}

// batcher collects the calls of one method for one peer.
type batcher[Request, Response any] struct {
	method       BatchedMethod[Request, Response]
	peer         *Peer
	waitingCount atomic.Int64

	// mutex guards open, which is nil unless a request takes calls, and the results and the byteCount of each request.
	mutex sync.Mutex
	open  *sharedRequest[Request, Response]
}

type batchResult[Response any] struct {
	batchResponse[Response]
	err error
}

type sharedRequest[Request, Response any] struct {
	requests *writeQueue[Request]
	// results has nil for each call that has its response.
	results   []chan batchResult[Response]
	byteCount int
	// waitingCount counts the calls that have not returned, and 1 more while calls can be added.
	waitingCount atomic.Int64
	isAbandoned  atomic.Bool
	cancel       context.CancelFunc
}

// leave ends a call. The last one cancels the request if any has lacked its response; otherwise the connection is about to be reusable.
func (s *sharedRequest[Request, Response]) leave() {
	if s.waitingCount.Add(-1) == 0 && s.isAbandoned.Load() {
		s.cancel()
	}
}

func (b *batcher[Request, Response]) addCall(request Request) (*sharedRequest[Request, Response], <-chan batchResult[Response]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil {
		ctx, cancel := context.WithCancel(context.Background())
		b.open = &sharedRequest[Request, Response]{requests: newWriteQueue[Request](), cancel: cancel}
		b.open.waitingCount.Store(1)
		go b.sendRequest(ctx, b.open)
	}
	shared, done := b.open, make(chan batchResult[Response], 1)
	shared.results = append(shared.results, done)
	shared.waitingCount.Add(1)
	shared.requests.push(request)
	if shared.byteCount += b.method.CountBytes(request); shared.byteCount >= maxBatchBytes {
		b.sealLocked(shared)
	}
	return shared, done
}

// seal makes shared take no further call.
func (b *batcher[Request, Response]) seal(shared *sharedRequest[Request, Response]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sealLocked(shared)
}

func (b *batcher[Request, Response]) sealLocked(shared *sharedRequest[Request, Response]) {
	if b.open == shared {
		b.open = nil
		shared.requests.close()
		shared.leave()
	}
}

// sendRequest ends once shared is sealed and has its last result, or all of its other calls are cancelled.
func (b *batcher[Request, Response]) sendRequest(ctx context.Context, shared *sharedRequest[Request, Response]) {
	defer shared.cancel()
	defer time.AfterFunc(batchDuration, func() { b.seal(shared) }).Stop()
	body, bodyWriter := io.Pipe()
	defer body.Close()
	go func() {
		encoder := gob.NewEncoder(bodyWriter)
		bodyWriter.CloseWithError(shared.requests.drain(func(requests []Request) error { return encoder.Encode(requests) }, &b.waitingCount, callInterval))
	}()
	err := exchange(ctx, b.peer, b.method.Name, body, func(responses []batchResponse[Response]) error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, response := range responses {
			if response.Index < 0 || response.Index >= len(shared.results) || shared.results[response.Index] == nil {
				return fmt.Errorf("member %s has answered the unknown call %d", b.peer.address, response.Index)
			}
			shared.results[response.Index] <- batchResult[Response]{batchResponse: response}
			shared.results[response.Index] = nil
		}
		return nil
	})
	b.seal(shared)
	for _, done := range shared.results {
		if done != nil {
			done <- batchResult[Response]{err: cmp.Or(err, ErrNoResponse)}
		}
	}
}
