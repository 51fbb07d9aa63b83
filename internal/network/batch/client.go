package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// replyTimeoutFactor is how many RPC timeouts a peer may delay one reply by sending Progress.
const replyTimeoutFactor = 16

// ClientConfig configures a Client.
type ClientConfig struct {
	// Addrs is the node's addresses. Records carry the leading ones that fit the protocol's limits.
	Addrs      []multiaddr.Multiaddr
	RPCTimeout time.Duration
	// ProgressPeriod is the intended maximum time between acknowledgements. 0 means RPCTimeout.
	ProgressPeriod time.Duration
	// UpdateSize is the most keys in the first update. It is clamped to between 128 and MaxKeys.
	UpdateSize int
}

// Client is the announcer's side of one stream. It is used by one goroutine,
// for any number of calls. After an error the stream must be reset.
type Client struct {
	conn         *Conn
	begin        Begin
	replyTimeout time.Duration
	started      bool
	flow         flowControl
	// inFlight is the updates that await a reply, oldest first.
	inFlight []pendingUpdate
	// repliedAt is when the reply to the previous update was read.
	repliedAt time.Time
}

type pendingUpdate struct {
	keys [][]byte
	// source receives the acknowledgement. It is nil for keys of a snapshot.
	source transport.KeySource
	// startedAt and writeDuration describe the update's Write call.
	startedAt     time.Time
	writeDuration time.Duration
}

// NewClient returns a Client on stream. It does no I/O.
//
// The caller owns stream. Each Read and Write must fail after config.RPCTimeout
// without progress, and when the context of the current call ends. The peer
// must be able to write a few small replies while the Client is writing.
func NewClient(stream io.ReadWriter, config ClientConfig) *Client {
	return &Client{
		conn:         NewConn(stream),
		begin:        Begin{KeepAlive: min(max(config.RPCTimeout/4, MinKeepAlive), MaxKeepAlive), Addrs: limitAddrs(config.Addrs)},
		replyTimeout: replyTimeoutFactor * config.RPCTimeout,
		flow:         newFlowControl(config.UpdateSize, cmp.Or(config.ProgressPeriod, config.RPCTimeout)),
	}
}

// UpdateSize returns the most keys in the next update, with which a later Client for the same peer can start.
func (c *Client) UpdateSize() int { return c.flow.updateSize }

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
		keys, err := source.ReadKeys(after, c.flow.updateSize)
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
	startedAt := time.Now()
	if err := c.conn.WriteMessage(update); err != nil {
		return fmt.Errorf("send %d keys: %w", len(update.Keys), err)
	}
	c.inFlight = append(c.inFlight, pendingUpdate{keys: update.Keys, source: source, startedAt: startedAt, writeDuration: time.Since(startedAt)})
	return c.awaitUpdates(c.getFlightLimit())
}

// getFlightLimit returns how many updates may stay in flight during the next
// Write. No reply is read while a Write blocks, so of updates whose writes took
// targetDuration each, only one stays in flight.
func (c *Client) getFlightLimit() (limit int) {
	var writeDuration time.Duration
	for _, update := range slices.Backward(c.inFlight) {
		if writeDuration += update.writeDuration; writeDuration > c.flow.targetDuration*3/2 {
			break
		}
		limit++
	}
	return min(limit, MaxInFlight-1)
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
		c.flow.recordReply(storedCount, update.writeDuration, min(time.Since(update.startedAt), time.Since(c.repliedAt)))
		c.repliedAt = time.Now()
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
