// Package gateway reads blocks from trustless HTTP gateways, and checks their hashes.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ipfs/boxo/bitswap/network"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
)

// MaxBlockSize is the size in bytes of the largest block that clients accept.
const MaxBlockSize = 2 << 20

const (
	requestTimeout  = 20 * time.Second
	idleConnTimeout = 30 * time.Second
	// pingTimeout is the silence after which an HTTP/2 connection is pinged, and then closed. A request's timeout
	// resets only its stream, so later requests would reuse a connection whose packets are dropped.
	pingTimeout = requestTimeout / 2
	// browserOrigin is only the value of a header.
	browserOrigin = "https://keysweep.invalid"
)

// ErrHashMismatch is wrapped by the error for a response whose hash is not the requested one.
var ErrHashMismatch = errors.New("the response does not match the CID's hash")

// Client reads from one gateway. Like Kubo, it follows no redirect. It is safe for concurrent use.
type Client struct {
	endpoint  network.ParsedURL
	transport atomic.Pointer[http.Transport]
}

// CheckAddr returns the reason why Kubo does not use addr as a gateway, or nil.
func CheckAddr(addr multiaddr.Multiaddr) error {
	_, err := network.ExtractHTTPAddress(addr)
	return err
}

// New returns a client of the gateway at addr that opens at most maxConnections connections.
func New(addr multiaddr.Multiaddr, maxConnections int) (*Client, error) {
	// A plain HTTP address with a name or a public IP address has both a URL and an error.
	endpoint, err := network.ExtractHTTPAddress(addr)
	if endpoint.URL == nil {
		return nil, fmt.Errorf("gateway address %s: %w", addr, err)
	}
	c := &Client{endpoint: endpoint}
	c.SetMaxConnections(maxConnections)
	return c, nil
}

// SetMaxConnections replaces the limit. The connections of the previous limit close as their requests end.
func (c *Client) SetMaxConnections(maxConnections int) {
	if current := c.transport.Load(); current != nil && current.MaxConnsPerHost == maxConnections {
		return
	}
	previous := c.transport.Swap(&http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		TLSClientConfig:     &tls.Config{ServerName: c.endpoint.SNI},
		TLSHandshakeTimeout: requestTimeout,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
		MaxConnsPerHost:     maxConnections,
		MaxIdleConnsPerHost: maxConnections,
		IdleConnTimeout:     idleConnTimeout,
	})
	if previous != nil {
		previous.CloseIdleConnections()
	}
}

// FetchBlock returns the block of key, whose hash it has checked. receivedBytes is set even if it fails.
func (c *Client) FetchBlock(ctx context.Context, key cid.Cid) (block blocks.Block, receivedBytes int, err error) {
	return c.fetchBlock(ctx, key, "")
}

// CheckBrowserAccess fetches the block of key as a page of another origin does, and fails if a browser would withhold it from that page.
func (c *Client) CheckBrowserAccess(ctx context.Context, key cid.Cid) error {
	_, _, err := c.fetchBlock(ctx, key, browserOrigin)
	return err
}

// fetchBlock makes a CORS request unless origin is empty. Its headers need no preflight.
func (c *Client) fetchBlock(ctx context.Context, key cid.Cid, origin string) (block blocks.Block, receivedBytes int, err error) {
	url := fmt.Sprintf("%s/ipfs/%s?format=raw", c.endpoint.URL, key)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, 0, err
	}
	request.Header.Set("Accept", "application/vnd.ipld.raw")
	request.Header.Set("User-Agent", "keysweep")
	if origin != "" {
		request.Header.Set("Origin", origin)
	}
	if c.endpoint.SNI != "" {
		request.Host = c.endpoint.SNI
	}
	transport := c.transport.Load()
	defer func() {
		if transport != c.transport.Load() {
			transport.CloseIdleConnections()
		}
	}()
	httpClient := http.Client{
		Transport:     transport,
		Timeout:       requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, MaxBlockSize+1))
	if err == nil {
		block, err = checkResponse(key, response.StatusCode, data)
	}
	// Browsers reject a repeated header too, as when both a proxy and the gateway add it.
	if allowed := strings.Join(response.Header.Values("Access-Control-Allow-Origin"), ", "); err == nil && origin != "" && allowed != "*" && allowed != origin {
		err = fmt.Errorf(`the CORS header Access-Control-Allow-Origin is %q, expected "*"`, allowed)
	}
	if err != nil {
		err = fmt.Errorf("GET %s: %w", url, err)
	}
	return block, len(data), err
}

func checkResponse(key cid.Cid, status int, data []byte) (blocks.Block, error) {
	switch {
	case status >= http.StatusMultipleChoices && status < http.StatusBadRequest:
		return nil, fmt.Errorf("status %d is a redirect, which clients do not follow", status)
	case status != http.StatusOK:
		return nil, statusError(status)
	case len(data) > MaxBlockSize:
		return nil, fmt.Errorf("the response exceeds the block size limit of %d bytes", MaxBlockSize)
	}
	actual, err := key.Prefix().Sum(data)
	if err != nil {
		return nil, fmt.Errorf("hash the response: %w", err)
	}
	if !actual.Equals(key) {
		return nil, ErrHashMismatch
	}
	return blocks.NewBlockWithCid(data, key)
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.Load().CloseIdleConnections() }
