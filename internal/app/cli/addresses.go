package cli

import (
	"fmt"
	"strings"

	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// aminoNetwork is the --bootstrap value that selects the public IPFS network.
const aminoNetwork = "amino"

func parseMultiaddr(text string) (multiaddr.Multiaddr, error) {
	addr, err := multiaddr.NewMultiaddr(text)
	// The library flattens the *strconv.NumError into its message.
	if err != nil && strings.Contains(err.Error(), "strconv.") {
		return nil, fmt.Errorf("multiaddr %q has an invalid port or other number", text)
	}
	return addr, err
}

func parseMultiaddrs(values []string) ([]multiaddr.Multiaddr, error) {
	addrs := make([]multiaddr.Multiaddr, len(values))
	for i, value := range values {
		addr, err := parseMultiaddr(strings.TrimSpace(value))
		if err != nil {
			return nil, err
		}
		addrs[i] = addr
	}
	return addrs, nil
}

// parseBootstrap parses multiaddrs that end in a peer ID, and the word "amino".
func parseBootstrap(values []string) ([]peer.AddrInfo, error) {
	var addrs []multiaddr.Multiaddr
	for _, value := range values {
		value = strings.TrimSpace(value)
		if value == aminoNetwork {
			addrs = append(addrs, dht.DefaultBootstrapPeers...)
			continue
		}
		addr, err := parseMultiaddr(value)
		if err != nil {
			return nil, fmt.Errorf("%w; expected a multiaddr or %q", err, aminoNetwork)
		}
		if transportAddr, peerID := peer.SplitAddr(addr); len(transportAddr) == 0 || peerID == "" {
			return nil, fmt.Errorf("%q must have an address and a peer ID, as in /ip4/192.0.2.1/tcp/4001/p2p/PEER_ID", value)
		}
		addrs = append(addrs, addr)
	}
	return peer.AddrInfosFromP2pAddrs(addrs...)
}
