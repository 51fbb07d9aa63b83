package node

import (
	"context"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/replication/ownership"
)

// IsSaved reports whether key is saved.
func (n *Node) IsSaved(ctx context.Context, key multihash.Multihash) (isSaved bool, err error) {
	if err := n.validateOwnKey(key); err != nil {
		return false, err
	}
	err = n.runRead(ctx, ownership.ActionAnswer, func(context.Context) (err error) {
		if err := n.guard.Check(ownership.ActionConfirm); err != nil {
			return err
		}
		_, isSaved, err = n.store.Get(key)
		return err
	})
	return isSaved, err
}

// countUsableAddrs counts the entries of holderAddrs that lead a client to one of announced.
func countUsableAddrs(holderAddrs [][]multiaddr.Multiaddr, announced []multiaddr.Multiaddr) (count int) {
	for _, returned := range holderAddrs {
		if httpaddr.IncludesUsable(returned, announced) {
			count++
		}
	}
	return count
}

// RetrievalStats describes whether clients can fetch the content that a daemon announces.
type RetrievalStats struct {
	// Warnings lists the known reasons why clients cannot fetch it.
	Warnings []RetrievalWarning `json:"warnings"`
	// Dialable is "yes" once a peer has dialled the node, "no" if peers cannot, and otherwise "unknown".
	Dialable string `json:"dialable"`
	// Bitswap is nil unless the node answers Bitswap from its gateway.
	Bitswap *BitswapStats `json:"bitswap,omitempty"`
	// Gateways has one entry for each announced gateway, unless the sampled fetches are off.
	Gateways []GatewayStats `json:"gateways,omitempty"`
}

// GatewayStats describes the periodic fetches of sampled blocks from one announced gateway.
type GatewayStats struct {
	Addr string `json:"addr"`
	// SampledBlocks counts the fetches, and FailedBlocks those of them that returned no valid block.
	SampledBlocks uint64 `json:"sampled_blocks"`
	FailedBlocks  uint64 `json:"failed_blocks"`
	// CheckedAt is the end of the last round of fetches. It is zero before the first.
	CheckedAt time.Time `json:"checked_at,omitzero"`
	// LastError is a failure of the last round, if it had one.
	LastError string `json:"last_error,omitempty"`
}

// RetrievalWarning is one reason why clients cannot fetch a daemon's content.
type RetrievalWarning struct {
	// Code is "no-announce-addr", "unusable-gateway-addr", "gateway-failing" or "not-dialable".
	Code string `json:"code"`
	// Message states the cause and the remedy.
	Message string `json:"message"`
}

// BitswapStats describes the Bitswap server of a daemon.
type BitswapStats struct {
	// Addrs is the libp2p addresses on which clients reach it.
	Addrs []string `json:"addrs"`
	// MaxBandwidth is its limit in bytes per second.
	MaxBandwidth int64 `json:"max_bandwidth"`
	// SentBlocks and SentBytes count what it has sent to clients.
	SentBlocks uint64 `json:"sent_blocks"`
	SentBytes  uint64 `json:"sent_bytes"`
	// FailedFetches counts the gateway requests that returned no valid block.
	FailedFetches uint64 `json:"failed_fetches"`
	// HashMismatches counts those of them whose content had the wrong hash.
	HashMismatches uint64 `json:"hash_mismatches"`
}
