package connpool

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
)

// pinnedDivisor divides the permits into the most that pinned connections may hold.
const pinnedDivisor = 8

// GetMaxPinned returns how many connections can be pinned. It is 0 only if the pool has a single permit.
func (p *Pool) GetMaxPinned() int {
	permitCount := p.getLimits().MaxConnections
	return min(max(permitCount/pinnedDivisor, 1), permitCount-1)
}

// Pin replaces the peers whose connections have no idle timeout and are never evicted.
// It applies to the first GetMaxPinned of peers, and lowers Usage.MaxSessions by their number.
func (p *Pool) Pin(peers []peer.ID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range p.pinned {
		if conn := p.conns[id]; !slices.Contains(peers, id) && conn != nil && conn.idleElement != nil {
			conn.idleTimer.Reset(p.config.IdleTimeout)
		}
	}
	p.pinned = slices.Clone(peers)
	p.evictExcess()
}

// listPinned and isPinned require p.mutex.
func (p *Pool) listPinned() []peer.ID { return p.pinned[:min(len(p.pinned), p.GetMaxPinned())] }

func (p *Pool) isPinned(id peer.ID) bool { return slices.Contains(p.listPinned(), id) }
