package model

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/routing"
)

// StockRecordCost is the time that a stock server takes to handle a record.
const StockRecordCost = 10 * time.Microsecond

// Response is how a peer reacts to a node's packets.
type Response int

// The responses.
const (
	Accept Response = iota
	Refuse
	Ignore
)

// newLimiter returns a token bucket that holds one second of events, or nil if perSecond is 0.
func newLimiter(perSecond float64) *rate.Limiter {
	if perSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(perSecond), max(1, int(perSecond)))
}

// GetResponse returns Accept if node can reach the peer. node is empty if it is not known yet.
func (p *Peer) GetResponse(node peer.ID) Response {
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	switch {
	case p.state == swarm.Partitioned || p.state == swarm.Unreachable || slices.Contains(p.shard.blockedNodes, node):
		return Ignore
	case p.state == swarm.Online && !p.Spec.Undialable:
		return Accept
	case p.Spec.Refuses:
		return Refuse
	}
	return Ignore
}

// AdmitDial is GetResponse for a new connection, which also counts against the connection limits.
func (p *Peer) AdmitDial(node peer.ID) Response {
	response := p.GetResponse(node)
	if response == Accept && (!p.admitIP(node) || p.connectionLimiter != nil && !p.connectionLimiter.Allow()) {
		return Refuse
	}
	return response
}

// GetRTT returns the peer's current round-trip time.
func (p *Peer) GetRTT() time.Duration { return p.Spec.RTT + p.getSlowdown().Latency }

// GetRecordCost returns the time that the peer currently takes to handle a record, without its Class.RecordRate.
func (p *Peer) GetRecordCost() time.Duration {
	return time.Duration(max(p.Spec.Class.Slowdown, 1)*float64(StockRecordCost)) + p.getSlowdown().RecordLatency
}

// getSlowdown returns the zero value unless the current slowdown selects the peer.
func (p *Peer) getSlowdown() swarm.Slowdown {
	if slowdown := p.shard.slowdown.Load(); slowdown != nil && slowdown.Share > 0 && slowdown.Selects(p.Spec.ID) {
		return *slowdown
	}
	return swarm.Slowdown{}
}

// AdmitRecords returns how many of count records the peer handles before it
// resets the stream, and how much longer than a fault-free peer it takes.
func (p *Peer) AdmitRecords(count int) (admitted int, delay time.Duration) {
	if p.Spec.Class.ResetsStreams {
		count = max(0, min(count, int(p.recordLimiter.Tokens())))
	}
	return count, p.reserveRecords(count)
}

func (p *Peer) reserveRecords(count int) time.Duration {
	delay := time.Duration(count) * (p.GetRecordCost() - StockRecordCost)
	for remaining := count; remaining > 0 && p.recordLimiter != nil; remaining -= p.recordLimiter.Burst() {
		delay = max(delay, p.recordLimiter.ReserveN(time.Now(), min(remaining, p.recordLimiter.Burst())).Delay())
	}
	return delay
}

type falsePeer struct {
	position uint64
	id       peer.ID
}

// getFalsePeers returns IDs that no peer has, sorted by position. They are denser than the largest reference network.
var getFalsePeers = sync.OnceValue(func() []falsePeer {
	peers := make([]falsePeer, 1<<17)
	for index := range peers {
		digest := sha256.Sum256(fmt.Append(nil, "false peer ", index))
		id := append([]byte{multihash.SHA2_256, sha256.Size}, digest[:]...)
		peers[index] = falsePeer{swarm.Locate(id), peer.ID(id)}
	}
	slices.SortFunc(peers, func(a, b falsePeer) int { return cmp.Compare(a.position, b.position) })
	return peers
})

// listFalsePeers returns peers that do not exist and that seem closer to target than the real ones.
func listFalsePeers(target uint64, addrs []multiaddr.Multiaddr) (closer []peer.AddrInfo) {
	peers := getFalsePeers()
	middle, _ := slices.BinarySearchFunc(peers, target, func(p falsePeer, position uint64) int { return cmp.Compare(p.position, position) })
	first := max(0, min(middle-routing.BucketSize/2, len(peers)-routing.BucketSize))
	for _, p := range peers[first : first+routing.BucketSize] {
		closer = append(closer, peer.AddrInfo{ID: p.id, Addrs: addrs})
	}
	return closer
}
