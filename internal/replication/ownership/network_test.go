package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/boxo/ipns"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// fakeDHT is a network of peers that store one IPNS record. A peer's rank is its index by distance from that record.
type fakeDHT struct {
	t        *testing.T
	identity crypto.PrivKey
	key      []byte
	peers    []peer.AddrInfo
	interval time.Duration

	mutex  sync.Mutex
	values map[int][]byte
	// closestRanks caches the ranks in the order of their distance from a position.
	closestRanks map[keyspace.Position][]int
	// hasEmptyTable tells whether the peer of a rank names no others. It may be nil.
	hasEmptyTable func(rank int) bool
	// isEvicted tells whether the routing table of responder lacks the peer of a rank. It may be nil.
	isEvicted func(responder, rank int) bool
	// refusingCount is how many of the closest peers store no value.
	refusingCount int
	// isLying tells whether the peer of a rank names invented peers, which are closer than all others. It may be nil.
	isLying  func(rank int) bool
	invented []peer.AddrInfo
}

// runWithDHT runs test in virtual time, on a network whose most distant peer is the bootstrap peer.
func runWithDHT(t *testing.T, name string, peerCount int, test func(t *testing.T, network *fakeDHT)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			identity, _, err := crypto.GenerateEd25519Key(rand.NewChaCha8([32]byte{}))
			require.NoError(t, err)
			codec, err := newRecordCodec(identity, keyspace.Prefix{})
			require.NoError(t, err)
			network := &fakeDHT{
				t: t, identity: identity, key: codec.name.RoutingKey(), interval: 22 * time.Hour,
				values: map[int][]byte{}, closestRanks: map[keyspace.Position][]int{},
			}
			for index := range peerCount + keyspace.ReplicaCount {
				network.peers = append(network.peers, peer.AddrInfo{ID: peer.ID(fmt.Sprintf("\x12\x20%032d", index))})
			}
			position := keyspace.Locate(network.key)
			slices.SortFunc(network.peers, func(a, b peer.AddrInfo) int {
				return cmp.Compare(keyspace.Locate([]byte(a.ID))^position, keyspace.Locate([]byte(b.ID))^position)
			})
			network.invented, network.peers = network.peers[:keyspace.ReplicaCount], network.peers[keyspace.ReplicaCount:]
			test(t, network)
		})
	})
}

// dhtMachine is a machine that runs the real Registry on a fakeDHT, whose mutex guards its fields.
type dhtMachine struct {
	*machine
	network *fakeDHT
	// isReachable and getLatency take a rank.
	isReachable                func(int) bool
	getLatency                 func(int) time.Duration
	requestCount, failureCount int
	// livePeers is the peer table, and retiredPeers the further bootstrap peers, whose rank is -1.
	livePeers, retiredPeers []peer.AddrInfo
	// failedPeers is the peers that the peer table has as failed.
	failedPeers []peer.AddrInfo
	// maxValueHolders is 0 for the default connection cap.
	maxValueHolders atomic.Int64
	// hasSingleConnection overrides maxValueHolders.
	hasSingleConnection atomic.Bool
}

func reachAll(int) bool  { return true }
func reachNone(int) bool { return false }

func (n *fakeDHT) attachMachine(disk *machine) *dhtMachine {
	m := &dhtMachine{machine: disk, network: n, isReachable: reachAll, getLatency: func(int) time.Duration { return 20 * time.Millisecond }}
	var err error
	m.registry, err = NewRegistry(m, n.identity, keyspace.Prefix{}, func(keyspace.Position) (live, bootstrap []peer.AddrInfo, isFailed func(peer.ID) bool) {
		return m.livePeers, slices.Concat(n.peers[len(n.peers)-1:], m.retiredPeers), func(id peer.ID) bool {
			return slices.Contains(peer.AddrInfosToIDs(m.failedPeers), id)
		}
	}, n.interval)
	require.NoError(n.t, err)
	return m
}

// startOwner starts a node with a new identity.
func (n *fakeDHT) startOwner(isReachable func(int) bool) *dhtMachine {
	owner := n.attachMachine(newMachine(n.t, nil))
	owner.isNewIdentity = true
	return owner.startWithReach(isReachable)
}

func (m *dhtMachine) copyMachine(isBackup bool) *dhtMachine {
	return m.network.attachMachine(m.copyDisk(isBackup))
}

// restartAfterCrash returns the next process on the disk of m.
func (m *dhtMachine) restartAfterCrash(isReachable func(int) bool) *dhtMachine {
	m.crash()
	return m.copyMachine(false).startWithReach(isReachable)
}

func (m *dhtMachine) startWithReach(isReachable func(int) bool) *dhtMachine {
	m.setReach(isReachable)
	m.start()
	return m
}

func (m *dhtMachine) setReach(isReachable func(int) bool) {
	m.network.update(func() { m.isReachable = isReachable })
}

func (m *dhtMachine) takeOver() {
	_, err := m.Resume(m.t.Context(), true)
	require.NoError(m.t, err)
	require.NoError(m.t, m.Check(ActionConfirm))
}

func (n *fakeDHT) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

// listCloserPeers returns the reply for key of the peer with the rank responder. It requires n.mutex.
func (n *fakeDHT) listCloserPeers(responder int, key []byte) (closer []peer.AddrInfo) {
	position := keyspace.Locate(key)
	if n.closestRanks[position] == nil {
		distances := make([]keyspace.Position, len(n.peers))
		for rank, info := range n.peers {
			distances[rank], n.closestRanks[position] = keyspace.Locate([]byte(info.ID))^position, append(n.closestRanks[position], rank)
		}
		slices.SortFunc(n.closestRanks[position], func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
	}
	for _, rank := range n.closestRanks[position] {
		if len(closer) < keyspace.ReplicaCount && rank != responder && (n.isEvicted == nil || !n.isEvicted(responder, rank)) {
			closer = append(closer, n.peers[rank])
		}
	}
	return closer
}

func (m *dhtMachine) sendRequest(ctx context.Context, target peer.AddrInfo, handle func(rank int) error) (err error) {
	rank := slices.IndexFunc(m.network.peers, func(info peer.AddrInfo) bool { return info.ID == target.ID })
	var latency time.Duration
	m.network.update(func() { latency, m.requestCount = m.getLatency(rank), m.requestCount+1 })
	if !sleep(ctx, latency) {
		return ctx.Err()
	}
	m.network.update(func() {
		if err = errors.New("connection refused"); rank >= 0 && m.isReachable(rank) && !m.isOffline.Load() {
			err = handle(rank)
		} else {
			m.failureCount++
		}
	})
	return err
}

func (m *dhtMachine) GetValue(ctx context.Context, target peer.AddrInfo, key []byte) (reply transport.Reply, value []byte, err error) {
	err = m.sendRequest(ctx, target, func(rank int) error {
		if slices.Equal(key, m.network.key) {
			value = m.network.values[rank]
		}
		if m.network.hasEmptyTable == nil || !m.network.hasEmptyTable(rank) {
			reply.Closer = m.network.listCloserPeers(rank, key)
		}
		if m.network.isLying != nil && m.network.isLying(rank) {
			reply.Closer = m.network.invented
		}
		return nil
	})
	return reply, value, err
}

func (m *dhtMachine) PutValue(ctx context.Context, target peer.AddrInfo, key, value []byte) error {
	return m.sendRequest(ctx, target, func(rank int) error {
		if rank < m.network.refusingCount {
			return errors.New("no value store")
		}
		if held := m.network.values[rank]; held != nil {
			if index, err := (ipns.Validator{}).Select(string(key), [][]byte{value, held}); err != nil || index != 0 {
				return errors.New("old record")
			}
		}
		m.network.values[rank] = value
		return nil
	})
}

func (*dhtMachine) RetainValueHolders([]peer.ID) {}

func (m *dhtMachine) GetMaxValueHolders() int {
	if m.hasSingleConnection.Load() {
		return 0
	}
	return cmp.Or(int(m.maxValueHolders.Load()), heartbeatPeerCount)
}

// requireSilence requires that the node neither confirms nor announces for duration.
func (m *dhtMachine) requireSilence(duration time.Duration) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), duration)
	defer cancel()
	require.Error(m.t, m.Check(ActionConfirm))
	require.ErrorIs(m.t, m.Wait(ctx, ActionSend), context.DeadlineExceeded)
	require.Error(m.t, m.Check(ActionConfirm))
}

// evictPeers removes the peers for which isEvicted holds from all routing tables.
func (n *fakeDHT) evictPeers(isEvicted func(rank int) bool) {
	n.update(func() { n.isEvicted = func(_, rank int) bool { return isEvicted(rank) } })
}

func reachFromRank(firstRank int) func(int) bool {
	return func(rank int) bool { return rank >= firstRank }
}

// copyDiskBeforeCrash returns a copy of the disk of m that lacks the last heartbeat before m crashes.
func (m *dhtMachine) copyDiskBeforeCrash() *dhtMachine {
	old := m.copyMachine(false)
	time.Sleep(15 * time.Second)
	m.crash()
	return old
}

// startOwnerBeforeJoin starts a node with a new identity while no reply names the newcomerCount closest peers.
func (n *fakeDHT) startOwnerBeforeJoin(newcomerCount int) *dhtMachine {
	n.evictPeers(func(rank int) bool { return rank < newcomerCount })
	return n.startOwner(reachAll)
}
