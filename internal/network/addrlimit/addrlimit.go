// Package addrlimit bounds the memory of addresses that peers supply.
package addrlimit

import (
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/multiformats/go-multiaddr"
)

// A parsed component takes about 20 times the memory of its shortest encoding, so components have their own bound.
const (
	maxAddrBytes      = 512
	maxComponentCount = 16
)

// FilterAddrs returns the addresses that are within the bounds.
func FilterAddrs(addrs []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	return multiaddr.FilterAddrs(addrs, func(addr multiaddr.Multiaddr) bool {
		return len(addr) <= maxComponentCount && len(addr.Bytes()) <= maxAddrBytes
	})
}

// NewPeerstore returns an in-memory peerstore whose AddAddrs method, which identify calls, applies FilterAddrs.
func NewPeerstore() (peerstore.Peerstore, error) {
	store, err := pstoremem.NewPeerstore()
	return filteredPeerstore{store, store}, err
}

type filteredPeerstore struct {
	peerstore.Peerstore
	peerstore.CertifiedAddrBook
}

func (s filteredPeerstore) AddAddrs(id peer.ID, addrs []multiaddr.Multiaddr, ttl time.Duration) {
	s.Peerstore.AddAddrs(id, FilterAddrs(addrs), ttl)
}
