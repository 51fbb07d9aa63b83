// Package swarm is the peer side of the simulator. A Swarm owns the true
// membership and the churn, and merges what the peers observe. The peers
// themselves run in shards. Nothing here or below reads a node's stats or uses
// its keyspace code.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"golang.org/x/sync/errgroup"
)

const bootstrapCount = 3

// Swarm controls the peers of all shards. It is safe for concurrent use, starts no goroutine that outlives a call, and needs no closing.
type Swarm struct {
	config    Config
	shards    []Shard
	lost      []atomic.Bool
	bootstrap []peer.AddrInfo
	churnLag  atomic.Int64

	// histories and recentLags belong to Observe.
	histories  map[peer.ID]nodeHistory
	recentLags []lagSample

	// changeLock serializes changes and guards the fields up to mutex. It is a
	// channel because waiting for a mutex would stop virtual time.
	changeLock       chan struct{}
	random           *rand.Rand
	churn            float64
	isChurnUniform   bool
	partition        Partition
	slowdown         Slowdown
	blockedNodes     []peer.ID
	markedShardCount int
	// removable is the members that may depart, and intermittent those with a Class.Uptime.
	removable, intermittent []*member

	// mutex is also held to change members or their state.
	mutex     sync.Mutex
	members   []*member
	placement placement
}

// Member describes a peer.
type Member struct {
	Index PeerIndex
	ID    peer.ID
	Addr  multiaddr.Multiaddr
	// Live means online, dialable and outside any partition.
	Live        bool
	NeverStores bool
	RTT         time.Duration
	// JoinedAt is zero for a peer of the initial network.
	JoinedAt time.Time
}

// New creates config.Population on shards, which were created with the same config.
func New(ctx context.Context, config Config, shards ...Shard) (*Swarm, error) {
	if err := config.Population.Validate(); err != nil {
		return nil, err
	}
	s := newSwarm(config, shards)
	if err := s.createNetwork(ctx, s.drawPopulation(config.Population.Peers)); err != nil {
		return nil, err
	}
	return s, nil
}

func newSwarm(config Config, shards []Shard) *Swarm {
	return &Swarm{
		config:     config,
		shards:     shards,
		lost:       make([]atomic.Bool, len(shards)),
		histories:  make(map[peer.ID]nodeHistory),
		changeLock: make(chan struct{}, 1),
		random:     rand.New(rand.NewPCG(config.Seed, 0)),
		churn:      config.Population.Churn,
	}
}

func (s *Swarm) createNetwork(ctx context.Context, specs []PeerSpec) error {
	if err := s.commitChanges(ctx, specs, nil); err != nil {
		return err
	}
	s.selectBootstrap()
	s.removable = slices.DeleteFunc(s.removable, (*member).isExempt)
	return nil
}

// selectBootstrap exempts a few peers from churn, preferring fault-free ones.
func (s *Swarm) selectBootstrap() {
	for _, acceptFaulty := range []bool{false, true} {
		for _, m := range s.members {
			if len(s.bootstrap) < bootstrapCount && !m.spec.Undialable && (acceptFaulty || m.spec.Class == Class{}) {
				m.isBootstrap = true
				s.bootstrap = append(s.bootstrap, peer.AddrInfo{ID: m.spec.ID, Addrs: []multiaddr.Multiaddr{m.addr}})
			}
		}
		if len(s.bootstrap) > 0 {
			return
		}
	}
}

// Bootstrap returns up to three peers that depart only by DepartBootstrap or with their shard.
func (s *Swarm) Bootstrap() []peer.AddrInfo { return slices.Clone(s.bootstrap) }

// ListMembers returns the true membership.
func (s *Swarm) ListMembers() (members []Member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.members {
		if m.state != Departed && !s.lost[m.shard].Load() {
			members = append(members, m.toMember())
		}
	}
	return members
}

// GetMember returns the peer with index, even if it has departed.
func (s *Swarm) GetMember(index PeerIndex) Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.members[index].toMember()
}

func (m *member) toMember() Member {
	return Member{m.spec.Index, m.spec.ID, m.addr, m.isLive(), m.spec.Class.NeverStores(), m.spec.RTT, m.joinedAt}
}

// FreezeMembership delays every change until resume is called, so that ListMembers and ReadRecords see one network.
func (s *Swarm) FreezeMembership() (resume func()) {
	s.changeLock <- struct{}{}
	return func() { <-s.changeLock }
}

// ReadRecords reports for each key of each query whether GET_PROVIDERS would name
// the node. If a peer's shard is lost, the error is ErrShardLost: list the members again.
func (s *Swarm) ReadRecords(ctx context.Context, queries []RecordQuery) ([][]bool, error) {
	queriesByShard, indexesByShard := make([][]RecordQuery, len(s.shards)), make([][]int, len(s.shards))
	s.mutex.Lock()
	for index, query := range queries {
		shard := s.members[query.Peer].shard
		queriesByShard[shard], indexesByShard[shard] = append(queriesByShard[shard], query), append(indexesByShard[shard], index)
	}
	s.mutex.Unlock()
	held := make([][]bool, len(queries))
	err := s.callShards(func(index int, shard Shard) error {
		if len(queriesByShard[index]) == 0 {
			return nil
		}
		results, err := shard.ReadRecords(ctx, queriesByShard[index])
		for resultIndex, result := range results {
			held[indexesByShard[index][resultIndex]] = result
		}
		return err
	})
	for index := range s.shards {
		if err == nil && len(queriesByShard[index]) > 0 && s.lost[index].Load() {
			return nil, ErrShardLost
		}
	}
	return held, err
}

func (s *Swarm) listWorkingShards() (indexes []int) {
	for index := range s.shards {
		if !s.lost[index].Load() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// callShards calls all working shards in parallel. Losing one is an error only if it was the last.
func (s *Swarm) callShards(call func(index int, shard Shard) error) error {
	var group errgroup.Group
	for _, index := range s.listWorkingShards() {
		group.Go(func() error {
			if err := call(index, s.shards[index]); errors.Is(err, ErrShardLost) {
				s.lost[index].Store(true)
			} else if err != nil {
				return fmt.Errorf("shard %d: %w", index, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || len(s.listWorkingShards()) > 0 {
		return err
	}
	return errNoShard
}

var errNoShard = errors.New("no swarm shard is reachable")
