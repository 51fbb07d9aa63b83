// Package fetch retrieves blocks from one provider with boxo's HTTP and Bitswap
// transports, as Kubo does. It dials only the addresses that it is given.
package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ipfs/boxo/bitswap/message"
	pb "github.com/ipfs/boxo/bitswap/message/pb"
	"github.com/ipfs/boxo/bitswap/network"
	"github.com/ipfs/boxo/bitswap/network/bsnet"
	"github.com/ipfs/boxo/bitswap/network/httpnet"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/pnet"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/retrieval/gateway"
)

// ErrBlockMissing is the error for a provider that replies that it does not have the block.
var ErrBlockMissing = errors.New("the provider does not have the block")

// Client fetches over one transport. It is safe for concurrent use.
type Client struct {
	provider       peer.AddrInfo
	timeout        time.Duration
	host           host.Host
	network        network.BitSwapNetwork
	replies        replyRouter
	allowsBrowsers atomic.Bool
	// senderPermit is a semaphore that guards the fields below.
	senderPermit chan struct{}
	sender       network.MessageSender
	// connectErr is kept, because boxo and libp2p answer a second attempt only with their backoff.
	connectErr error
}

// NewClient returns a client of provider, whose addresses are either one HTTP address or libp2p addresses.
// timeout bounds each call of FetchBlock. swarmKey is nil except on a private network.
func NewClient(provider peer.AddrInfo, timeout time.Duration, swarmKey pnet.PSK) (*Client, error) {
	if len(provider.Addrs) == 0 {
		return nil, errors.New("the provider has no address")
	}
	h, err := libp2p.New(libp2p.NoListenAddrs, libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.UserAgent("keysweep-verify"),
		libp2p.PrivateNetwork(swarmKey), libp2p.UDPBlackHoleSuccessCounter(nil), libp2p.IPv6BlackHoleSuccessCounter(nil))
	if err != nil {
		return nil, fmt.Errorf("create host: %w", err)
	}
	c := &Client{provider: provider, timeout: timeout, host: h, senderPermit: make(chan struct{}, 1)}
	if c.isHTTP() {
		c.network = httpnet.New(h, httpnet.WithUserAgent("keysweep-verify"), httpnet.WithCooldownTracker(httpnet.NewCooldownTracker()))
	} else {
		c.network = bsnet.NewFromIpfsHost(h)
	}
	c.network.Start(&c.replies)
	return c, nil
}

func (c *Client) isHTTP() bool { return slices.ContainsFunc(c.provider.Addrs, httpaddr.IsHTTP) }

// Close closes the connections.
func (c *Client) Close() error {
	c.network.Stop()
	return c.host.Close()
}

// FetchBlock retrieves the block of key, checks its hash and returns its size.
func (c *Client) FetchBlock(ctx context.Context, key cid.Cid) (size int, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.timeout, fmt.Errorf("no block within %v", c.timeout))
	defer cancel()
	replies, unsubscribe := c.replies.subscribe(key)
	defer unsubscribe()
	if err := c.sendWant(ctx, key); err != nil {
		return 0, err
	}
	select {
	case result := <-replies:
		if result.err != nil && c.isHTTP() {
			return c.repeatRequest(ctx, key)
		}
		return result.size, result.err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

func (c *Client) sendWant(ctx context.Context, key cid.Cid) error {
	select {
	case c.senderPermit <- struct{}{}:
		defer func() { <-c.senderPermit }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if c.sender == nil && c.connectErr == nil {
		c.connectErr = c.connectProvider(ctx)
	}
	if c.connectErr != nil {
		return c.connectErr
	}
	want := message.New(false)
	want.AddEntry(key, 1, pb.Message_Wantlist_Block, true)
	return c.sender.SendMsg(ctx, want)
}

func (c *Client) connectProvider(ctx context.Context) (err error) {
	if c.isHTTP() {
		if err := gateway.CheckAddr(c.provider.Addrs[0]); err != nil {
			return err
		}
	}
	if err := c.network.Connect(ctx, c.provider); err != nil && c.isHTTP() {
		return fmt.Errorf("the probe of /ipfs/bafkqaaa failed: %w", err)
	} else if err != nil {
		return err
	}
	c.sender, err = c.network.NewMessageSender(ctx, c.provider.ID, &network.MessageSenderOpts{MaxRetries: 1, SendTimeout: c.timeout})
	return err
}

// CheckBrowserAccess returns an error if the provider is a gateway that does not let browsers read the block of key. After one success it sends no request.
func (c *Client) CheckBrowserAccess(ctx context.Context, key cid.Cid) error {
	if !c.isHTTP() || c.allowsBrowsers.Load() {
		return nil
	}
	client, err := gateway.New(c.provider.Addrs[0], 1)
	if err != nil {
		return err
	}
	defer client.Close()
	if err = client.CheckBrowserAccess(ctx, key); err == nil {
		c.allowsBrowsers.Store(true)
	}
	return err
}

// repeatRequest asks the gateway directly, because httpnet reports neither the status nor the key of a failed request.
func (c *Client) repeatRequest(ctx context.Context, key cid.Cid) (size int, err error) {
	client, err := gateway.New(c.provider.Addrs[0], 1)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	_, size, err = client.FetchBlock(ctx, key)
	return size, err
}
