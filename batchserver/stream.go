package batchserver

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/network/addrlimit"
	"github.com/keysweep/keysweep/internal/network/batch"
)

const (
	// maxStreams and maxStreamsPerProvider bound a Server's memory: a stream holds about 1 MiB at most.
	maxStreams            = 256
	maxStreamsPerProvider = 8
	// requestTimeout is how long Progress messages may delay the next request.
	requestTimeout = 10 * time.Minute
	// minEvictionIdleTime is the time without a request after which a new stream may replace an open one.
	minEvictionIdleTime = 5 * time.Second
	// drainTimeout is how long a refused announcer has to read the refusal.
	drainTimeout = 10 * time.Second
)

// Stream is the part of a libp2p stream that ServeStream uses.
type Stream interface {
	io.ReadWriter
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
}

// ServeStream handles the batch protocol on stream, whose authenticated remote
// peer is provider. It returns nil when the announcer closes the stream, and
// otherwise the error that it sent as a refusal or that broke the stream. The
// caller closes stream.
func (s *Server) ServeStream(provider peer.ID, stream Stream) error {
	return s.serveWithBuffer(provider, stream, new(stockBuffer))
}

// serveWithBuffer is ServeStream that flushes buffer before each request.
func (s *Server) serveWithBuffer(provider peer.ID, stream Stream, buffer *stockBuffer) error {
	handler := streamHandler{server: s, buffer: buffer, provider: provider, stream: stream, conn: batch.NewConn(deadlineWriter{stream})}
	if handler.slot = s.streams.acquireSlot(provider, stream); handler.slot == nil {
		refusal := batch.Refusal{Reason: batch.ReasonRetryLater, Detail: "too many concurrent streams"}
		return errors.Join(refusal, handler.conn.WriteMessage(refusal))
	}
	defer handler.slot.release()
	if s.observe != nil {
		handler.observer = s.observe(provider)
	}
	err := handler.conn.WriteMessage(batch.Ready{})
	for err == nil {
		err = handler.serveMessage()
	}
	if refusal, refused := errors.AsType[batch.Refusal](err); refused {
		return errors.Join(err, handler.sendRefusal(refusal))
	} else if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

type streamHandler struct {
	server   *Server
	buffer   *stockBuffer
	provider peer.ID
	stream   Stream
	conn     *batch.Conn
	observer StreamObserver
	slot     *streamSlot
	// begin is nil until the announcer has sent it.
	begin *batch.Begin
}

// serveMessage reads one message and sends its reply. The error wraps a batch.Refusal if one is due.
func (h *streamHandler) serveMessage() error {
	if err := h.slot.extendReadDeadline(); err != nil {
		return err
	}
	message, size, err := h.conn.ReadMessage()
	switch {
	case errors.Is(err, batch.ErrTooLarge):
		return batch.Refusal{Reason: batch.ReasonTooLarge, Detail: err.Error()}
	case errors.Is(err, batch.ErrMalformed):
		return batch.Refusal{Reason: batch.ReasonMalformed, Detail: err.Error()}
	case err != nil:
		return err
	case h.observer.OnMessage != nil:
		h.observer.OnMessage(size)
	}
	if h.begin == nil {
		begin, isBegin := message.(batch.Begin)
		if !isBegin {
			return batch.Refusal{Reason: batch.ReasonMalformed, Detail: fmt.Sprintf("received %T before batch.Begin", message)}
		}
		begin.Addrs = addrlimit.FilterAddrs(begin.Addrs)
		h.begin = &begin
		return nil
	}
	switch request := message.(type) {
	case batch.Progress:
		return nil
	case batch.Update:
		return serveRequest(h, request, requestHandler.handleUpdate)
	case batch.Renew:
		return serveRequest(h, request, requestHandler.handleRenew)
	case batch.Compare:
		return serveRequest(h, request, requestHandler.handleCompare)
	}
	return batch.Refusal{Reason: batch.ReasonMalformed, Detail: fmt.Sprintf("%T is not a request", message)}
}

// serveRequest runs handle in a transaction while it keeps the stream alive, and sends the reply.
func serveRequest[Request batch.Message](h *streamHandler, request Request, handle func(requestHandler, Request) (batch.Message, error)) error {
	h.slot.setBusy(true)
	defer h.slot.setBusy(false)
	var reply batch.Message
	err := h.conn.RunWithKeepAlive(h.begin.KeepAlive, func() error {
		err := h.buffer.flushRecords()
		if err == nil {
			err = h.server.runLimitedTransaction(h.provider, func(t *transaction) (err error) {
				reply, err = handle(requestHandler{t, h.begin.Addrs, h.observer}, request)
				return err
			})
		}
		if _, refused := errors.AsType[batch.Refusal](err); err == nil || refused {
			return err
		}
		if !errors.Is(err, ErrClosed) {
			h.server.store.config.Logger.Error("batch request failed", "provider", h.provider, "error", err)
		}
		return errors.Join(batch.Refusal{Reason: batch.ReasonRetryLater, Detail: "the record store is unavailable"}, err)
	})
	if err != nil {
		return err
	}
	return h.conn.WriteMessage(reply)
}

// sendRefusal writes refusal and discards the requests in flight. Closing at
// once would fail the announcer's writes before it has read the refusal.
func (h *streamHandler) sendRefusal(refusal batch.Refusal) error {
	if err := errors.Join(h.conn.WriteMessage(refusal), h.stream.SetReadDeadline(time.Now().Add(drainTimeout))); err != nil {
		return err
	}
	// The expected end is a reset, so the error carries no information.
	_, _ = io.CopyN(io.Discard, h.stream, batch.MaxInFlight*batch.MaxMessageSize)
	return nil
}

// deadlineWriter bounds each Write, so that an announcer that never reads cannot hold a stream.
type deadlineWriter struct{ Stream }

func (w deadlineWriter) Write(data []byte) (int, error) {
	if err := w.SetWriteDeadline(time.Now().Add(batch.IdleTimeout)); err != nil {
		return 0, err
	}
	return w.Stream.Write(data)
}
