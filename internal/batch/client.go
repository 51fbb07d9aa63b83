package batch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/transport"
)

// replyTimeoutFactor is how many RPC timeouts a peer may delay one reply by sending Progress.
const replyTimeoutFactor = 16

// Client is the announcer's side of one stream. It is used by one goroutine,
// for any number of calls. After an error the stream must be reset.
type Client struct {
	conn         *Conn
	begin        Begin
	replyTimeout time.Duration
	started      bool
	// inFlight is the updates that await a reply, oldest first.
	inFlight []pendingUpdate
}

type pendingUpdate struct {
	keys [][]byte
	// source receives the acknowledgement. It is nil for keys of a snapshot.
	source transport.KeySource
}

// NewClient returns a Client whose records carry the leading addresses of addrs
// that fit the protocol's limits. It does no I/O.
//
// The caller owns stream. Each Read and Write must fail after rpcTimeout
// without progress, and when the context of the current call ends. The peer
// must be able to write a few small replies while the Client is writing.
func NewClient(stream io.ReadWriter, addrs []multiaddr.Multiaddr, rpcTimeout time.Duration) *Client {
	return &Client{
		conn:         NewConn(stream),
		begin:        Begin{KeepAlive: min(max(rpcTimeout/4, MinKeepAlive), MaxKeepAlive), Addrs: limitAddrs(addrs)},
		replyTimeout: replyTimeoutFactor * rpcTimeout,
	}
}

func limitAddrs(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	totalSize := 0
	for index, addr := range addrs {
		if totalSize += len(addr.Bytes()); totalSize > MaxAddrBytes || index == MaxAddrs {
			return addrs[:index]
		}
	}
	return addrs
}

// Announce implements transport.Session.Announce. If the peer refuses, the
// error wraps a Refusal, and the keys that it stored have been acknowledged.
func (c *Client) Announce(ctx context.Context, source transport.KeySource) error {
	if err := c.startStream(); err != nil {
		return err
	}
	var after []byte
	for ctx.Err() == nil {
		keys, err := source.ReadKeys(after, MaxKeys)
		if err != nil {
			return fmt.Errorf("%w: read keys: %w", transport.ErrLocal, err)
		}
		if len(keys) == 0 {
			return c.awaitUpdates(0)
		}
		after = keys[len(keys)-1]
		if err := c.sendUpdate(Update{Keys: slices.Clone(keys)}, source); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// startStream waits for Ready and sends Begin, once. No key is read before Ready: see transport.Session.
func (c *Client) startStream() error {
	if c.started {
		return nil
	}
	if len(c.begin.Addrs) == 0 {
		return fmt.Errorf("%w: the node has no address to announce", transport.ErrLocal)
	}
	if _, err := readReply[Ready](c); err != nil {
		return err
	}
	c.started = true
	return c.conn.WriteMessage(c.begin)
}

// sendUpdate writes update and returns when the window has room for another request.
func (c *Client) sendUpdate(update Update, source transport.KeySource) error {
	if err := c.conn.WriteMessage(update); err != nil {
		return fmt.Errorf("send %d keys: %w", len(update.Keys), err)
	}
	c.inFlight = append(c.inFlight, pendingUpdate{keys: update.Keys, source: source})
	return c.awaitUpdates(MaxInFlight - 1)
}

// awaitUpdates reads replies until at most limit updates are in flight.
func (c *Client) awaitUpdates(limit int) error {
	for len(c.inFlight) > limit {
		update := c.inFlight[0]
		c.inFlight = slices.Delete(c.inFlight, 0, 1)
		reply, err := readReply[Updated](c)
		storedCount := reply.StoredCount
		if refusal, refused := errors.AsType[Refusal](err); refused {
			storedCount = refusal.StoredCount
		}
		if storedCount > len(update.keys) || err == nil && storedCount < len(update.keys) {
			return fmt.Errorf("%w: stored count is %d for an update of %d keys", ErrMalformed, storedCount, len(update.keys))
		}
		if storedCount > 0 && update.source != nil {
			update.source.Acknowledge(update.keys[storedCount-1], storedCount)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// exchangeMessages sends request behind the updates in flight and returns its reply.
func exchangeMessages[Reply Message](c *Client, request Message) (reply Reply, err error) {
	if err := c.conn.WriteMessage(request); err != nil {
		return reply, fmt.Errorf("send %T: %w", request, err)
	}
	if err := c.awaitUpdates(0); err != nil {
		return reply, err
	}
	return readReply[Reply](c)
}

// readReply skips Progress messages and returns the next message, which must be a Reply or a Refusal.
func readReply[Reply Message](c *Client) (reply Reply, err error) {
	for deadline := time.Now().Add(c.replyTimeout); time.Now().Before(deadline); {
		message, _, err := c.conn.ReadMessage()
		if err != nil {
			return reply, fmt.Errorf("read %T: %w", reply, err)
		}
		switch message := message.(type) {
		case Reply:
			return message, nil
		case Refusal:
			return reply, message
		case Progress:
		default:
			return reply, fmt.Errorf("%w: expected %T, received %T", ErrMalformed, reply, message)
		}
	}
	return reply, fmt.Errorf("read %T: only progress messages for %v: %w", reply, c.replyTimeout, os.ErrDeadlineExceeded)
}
