package wire

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// bootstrapNames holds the scope to which each DNS address of a bootstrap peer last resolved, also
// in an earlier run. The saved peers of a private network are then dialled while DNS is down.
type bootstrapNames struct {
	mutex  sync.Mutex
	byName transport.NameScopes
	// scopes is the union of byName.
	scopes atomic.Uint32
}

// recordResolution replaces the scope of name, unless resolved has no usable address.
func (b *bootstrapNames) recordResolution(name multiaddr.Multiaddr, resolved []multiaddr.Multiaddr) {
	var scopes scope
	for _, addr := range resolved {
		scopes |= getScope(addr)
	}
	if isDNSAddr(name) && scopes != 0 {
		b.setScopes(name.String(), uint32(scopes))
	}
}

func (b *bootstrapNames) setScopes(name string, scopes uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byName == nil {
		b.byName = transport.NameScopes{}
	}
	b.byName[name] = scopes
	for _, other := range b.byName {
		scopes |= other
	}
	b.scopes.Store(scopes)
}

// GetNameScopes implements transport.ScopeKeeper.
func (n *Network) GetNameScopes() transport.NameScopes {
	names := &n.policy.bootstrapNames
	names.mutex.Lock()
	defer names.mutex.Unlock()
	scopes := maps.Clone(names.byName)
	maps.DeleteFunc(scopes, func(_ string, scopes uint32) bool { return scope(scopes) == publicScope })
	return scopes
}

// RestoreNameScopes implements transport.ScopeKeeper.
func (n *Network) RestoreNameScopes(saved transport.NameScopes) {
	for _, addr := range n.policy.loadBootstrapAddrs() {
		if scopes, isSaved := saved[addr.String()]; isSaved {
			n.policy.bootstrapNames.setScopes(addr.String(), scopes)
		}
	}
}
