package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/retrieval/fetch"
)

// The share of a key's holders, in percent, that must return the gateway's address.
const (
	// minAddrPercent applies where a client that gets no address fails.
	minAddrPercent = 75
	// minAddrPercentWithBitswap allows for the old servers of the public network, whose clients use Bitswap.
	minAddrPercentWithBitswap = 25
)

// bitswapSource is the source of a fetch from the node's libp2p addresses.
const bitswapSource = "bitswap"

// keyCheck is what a client gets for one key of one node.
type keyCheck struct {
	node.Verification
	// RequiredWithAddr is the lowest HoldersWithAddr that passes. It is 0 without a gateway, because clients then resolve the peer ID.
	RequiredWithAddr int `json:"required_with_addr"`
	// Fetches has one entry for each source, if --fetch is set.
	Fetches []fetchResult `json:"fetches,omitempty"`
}

type fetchResult struct {
	// Source is a gateway's multiaddr, or bitswapSource.
	Source  string  `json:"source"`
	Bytes   int     `json:"bytes"`
	Seconds float64 `json:"seconds"`
	Error   string  `json:"error,omitempty"`
}

func (c keyCheck) lacksAddrs() bool { return c.HoldersWithAddr < c.RequiredWithAddr }

func (c keyCheck) findFailedFetch() (result fetchResult, found bool) {
	for _, result := range c.Fetches {
		if result.Error != "" {
			return result, true
		}
	}
	return result, false
}

func (c keyCheck) hasPassed() bool {
	_, hasFailedFetch := c.findFailedFetch()
	return c.Findable && !c.lacksAddrs() && !hasFailedFetch
}

// nodeChecker checks the keys of one node. It is safe for concurrent use.
type nodeChecker struct {
	client         *apiclient.Client
	warnings       []string
	minAddrPercent int
	sources        []blockSource
	skipsCORS      bool
}

// fetchSettings configures retrievals. With a timeout of 0 nothing is fetched.
type fetchSettings struct {
	timeout   time.Duration
	swarmKey  pnet.PSK
	skipsCORS bool
}

type blockSource struct {
	name   string
	client *fetch.Client
}

// newNodeChecker reads the node's addresses from its stats.
func newNodeChecker(ctx context.Context, client *apiclient.Client, settings fetchSettings) (*nodeChecker, error) {
	stats, err := client.Stats(ctx)
	if err != nil {
		return nil, err
	}
	addrs, err := parseMultiaddrs(stats.Addrs)
	if err != nil {
		return nil, fmt.Errorf("parse the node's addresses: %w", err)
	}
	c := &nodeChecker{client: client, skipsCORS: settings.skipsCORS}
	gatewayAddrs, bitswapAddrs := httpaddr.Select(addrs), slices.DeleteFunc(addrs, httpaddr.IsHTTP)
	if len(gatewayAddrs) > 0 {
		c.minAddrPercent = minAddrPercent
	}
	if retrieval := stats.Retrieval; retrieval != nil {
		for _, warning := range retrieval.Warnings {
			c.warnings = append(c.warnings, warning.Message)
		}
		if retrieval.Bitswap != nil && retrieval.Dialable != "no" {
			c.minAddrPercent = minAddrPercentWithBitswap
		}
		if retrieval.Bitswap != nil {
			if bitswapAddrs, err = parseMultiaddrs(retrieval.Bitswap.Addrs); err != nil {
				return nil, fmt.Errorf("parse the node's Bitswap addresses: %w", err)
			}
		}
	}
	if settings.timeout > 0 {
		if err := c.addSources(stats.PeerID, gatewayAddrs, bitswapAddrs, settings); err != nil {
			c.closeSources()
			return nil, fmt.Errorf("--fetch: %w", err)
		}
	}
	return c, nil
}

func (c *nodeChecker) addSources(peerID string, gatewayAddrs, bitswapAddrs []multiaddr.Multiaddr, settings fetchSettings) error {
	id, err := peer.Decode(peerID)
	if err != nil {
		return fmt.Errorf("parse the node's peer ID: %w", err)
	}
	addSource := func(name string, addrs ...multiaddr.Multiaddr) error {
		client, err := fetch.NewClient(peer.AddrInfo{ID: id, Addrs: addrs}, settings.timeout, settings.swarmKey)
		if err == nil {
			c.sources = append(c.sources, blockSource{name, client})
		}
		return err
	}
	for _, addr := range gatewayAddrs {
		err = errors.Join(err, addSource(addr.String(), addr))
	}
	// Customers get only the public addresses of a node that has some.
	if publicAddrs := multiaddr.FilterAddrs(bitswapAddrs, manet.IsPublicAddr); len(publicAddrs) > 0 {
		bitswapAddrs = publicAddrs
	}
	if len(bitswapAddrs) > 0 || len(gatewayAddrs) == 0 {
		err = errors.Join(err, addSource(bitswapSource, bitswapAddrs...))
	}
	return err
}

func (c *nodeChecker) closeSources() {
	for _, source := range c.sources {
		_ = source.client.Close() // The results do not depend on it.
	}
}

// checkKey looks key up through the node, and fetches its block from each source. onRetry is that of retryOverloaded.
func (c *nodeChecker) checkKey(ctx context.Context, key cid.Cid, onRetry func(error)) (check keyCheck, err error) {
	err = retryOverloaded(ctx, defaultRetryTimeout, onRetry, func() (err error) {
		check.Verification, err = c.client.Verify(ctx, key.Hash())
		return err
	})
	if err != nil {
		return check, err
	}
	check.RequiredWithAddr = (check.Holders*c.minAddrPercent + 99) / 100
	for _, source := range c.sources {
		start := time.Now()
		size, err := source.client.FetchBlock(ctx, key)
		result := fetchResult{Source: source.name, Bytes: size, Seconds: time.Since(start).Seconds()}
		if err == nil && !c.skipsCORS {
			if err = source.client.CheckBrowserAccess(ctx, key); err != nil {
				err = fmt.Errorf("browsers cannot fetch it (--skip-cors accepts that): %w", err)
			}
		}
		if err != nil {
			result.Bytes, result.Error = 0, formatRemoteError(err)
		}
		check.Fetches = append(check.Fetches, result)
	}
	return check, context.Cause(ctx)
}

// formatRemoteError returns err on one line and without control characters, because it may quote a remote server.
func formatRemoteError(err error) string {
	lines := slices.Compact(strings.Split(err.Error(), "\n"))
	isSeparator := func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsPrint(r) }
	return strings.Join(strings.FieldsFunc(strings.Join(lines, "; "), isSeparator), " ")
}
