package rpc

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxEagerRequests is how many requests of a BatchedMethod to one peer may be in progress before further calls wait to share one.
	maxEagerRequests = 8
	// That wait is baseBatchDelay times the square of the requests over maxEagerRequests, so that a slow peer gets few connections.
	baseBatchDelay = 5 * time.Millisecond
	maxBatchDelay  = 250 * time.Millisecond
	// maxBatchBytes is the size at which a request takes no further call.
	maxBatchBytes = 1 << 20
)

// BatchedMethod is a call with one response, whose concurrent uses share HTTP requests. Each is answered as soon as it is done.
// That bounds the requests and the connections between two members, whatever the rate of calls. Its name must be unique.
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

func (m BatchedMethod[Request, Response]) getStream() Method[[]Request, []batchResponse[Response]] {
	return Method[[]Request, []batchResponse[Response]]{m.Name}
}

// Handle makes server answer m. The context of handle ends once all calls of its HTTP request are cancelled.
func (m BatchedMethod[Request, Response]) Handle(server *Server, handle func(context.Context, Request) (Response, error)) {
	m.getStream().HandleStream(server, func(ctx context.Context, requests []Request, send func([]batchResponse[Response]) error) (err error) {
		done := make(chan batchResponse[Response], len(requests))
		for index, request := range requests {
			go func() {
				value, err := handle(ctx, request)
				response := batchResponse[Response]{Index: index, Value: value}
				if err != nil {
					response.Error = err.Error()
				}
				done <- response
			}()
		}
		for remaining := len(requests); remaining > 0; {
			ready := []batchResponse[Response]{<-done}
			for len(done) > 0 {
				ready = append(ready, <-done)
			}
			if remaining -= len(ready); err == nil {
				err = send(ready)
			}
		}
		return err
	})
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
	shared, done := stored.(*batcher[Request, Response]).addCall(request)
	select {
	case result := <-done:
		if shared.leave(false); result.Error != "" {
			result.err = fmt.Errorf("member %s: %s", peer.address, result.Error)
		}
		return result.Value, result.err
	case <-ctx.Done():
		shared.leave(true)
		return response, peer.wrapError(ctx.Err(), true)
	}
}

// batcher collects the calls of one method for one peer.
type batcher[Request, Response any] struct {
	method BatchedMethod[Request, Response]
	peer   *Peer

	mutex sync.Mutex
	// next is nil unless calls wait for their request.
	next         *sharedRequest[Request, Response]
	runningCount int
}

type batchResult[Response any] struct {
	batchResponse[Response]
	err error
}

type sharedRequest[Request, Response any] struct {
	requests  []Request
	results   []chan batchResult[Response]
	byteCount int
	// isFull is closed if the request must not wait for further calls.
	isFull chan struct{}
	// waitingCount counts the calls that have not returned, and 1 more while calls can be added.
	waitingCount atomic.Int64
	isAbandoned  atomic.Bool
	cancel       context.CancelFunc
}

// leave ends a call. The last one cancels the request if any has lacked its response; otherwise the connection is about to be reusable.
func (s *sharedRequest[Request, Response]) leave(lacksResponse bool) {
	if lacksResponse {
		s.isAbandoned.Store(true)
	}
	if s.waitingCount.Add(-1) == 0 && s.isAbandoned.Load() {
		s.cancel()
	}
}

func (b *batcher[Request, Response]) addCall(request Request) (*sharedRequest[Request, Response], <-chan batchResult[Response]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil {
		ctx, cancel := context.WithCancel(context.Background())
		b.next = &sharedRequest[Request, Response]{isFull: make(chan struct{}), cancel: cancel}
		b.next.waitingCount.Store(1)
		b.runningCount++
		go b.sendRequest(ctx, b.next, min(baseBatchDelay*time.Duration(b.runningCount*b.runningCount)/(maxEagerRequests*maxEagerRequests), maxBatchDelay))
	}
	shared, done := b.next, make(chan batchResult[Response], 1)
	shared.requests, shared.results = append(shared.requests, request), append(shared.results, done)
	shared.waitingCount.Add(1)
	if shared.byteCount += b.method.CountBytes(request); shared.byteCount >= maxBatchBytes || b.runningCount <= maxEagerRequests {
		b.next = nil
		close(shared.isFull)
	}
	return shared, done
}

// sendRequest ends with the last result of shared, or once all of its other calls are cancelled.
func (b *batcher[Request, Response]) sendRequest(ctx context.Context, shared *sharedRequest[Request, Response], delay time.Duration) {
	defer shared.cancel()
	select {
	case <-shared.isFull:
	case <-time.After(delay):
	}
	b.mutex.Lock()
	if b.next == shared {
		b.next = nil
	}
	b.mutex.Unlock()
	shared.leave(false)
	err := b.method.getStream().Stream(ctx, b.peer, shared.requests, func(responses []batchResponse[Response]) error {
		for _, response := range responses {
			if response.Index < 0 || response.Index >= len(shared.results) || shared.results[response.Index] == nil {
				return fmt.Errorf("member %s has answered the unknown call %d", b.peer.address, response.Index)
			}
			shared.results[response.Index] <- batchResult[Response]{batchResponse: response}
			shared.results[response.Index] = nil
		}
		return nil
	})
	for _, done := range shared.results {
		if done != nil {
			done <- batchResult[Response]{err: cmp.Or(err, ErrNoResponse)}
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningCount--
}
