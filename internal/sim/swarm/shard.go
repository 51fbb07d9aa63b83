package swarm

import (
	"context"
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/cputime"
)

// ErrShardLost is wrapped by the error of a Shard whose machine is gone. The
// Swarm makes that shard's peers depart, and carries on without it.
var ErrShardLost = errors.New("shard is lost")

// Shard hosts some of the peers. It is implemented on real sockets by package
// sockets and in memory by package memory. Only a Swarm calls it, possibly
// concurrently. Every argument and result can be encoded with gob.
type Shard interface {
	// CreatePeers creates offline peers and returns the multiaddr of each.
	CreatePeers(ctx context.Context, specs []PeerSpec) ([]string, error)
	// ApplyUpdate receives every update of the network, in order.
	ApplyUpdate(ctx context.Context, update Update) error
	// ReadRecords reports for each key of each query whether the peer holds an unexpired record.
	ReadRecords(ctx context.Context, queries []RecordQuery) ([][]bool, error)
	// TakeReport returns what the peers observed since the previous call.
	TakeReport(ctx context.Context) (ShardReport, error)
}

// PeerIndex numbers the peers of a run from 0, in order of creation.
type PeerIndex int32

// PeerSpec is all that a shard needs to create a peer.
type PeerSpec struct {
	Index PeerIndex
	ID    peer.ID
	// PrivateKey is the Ed25519 key of ID.
	PrivateKey []byte
	Class      Class
	// ListenAddr, unless empty, is the multiaddr that a peer on sockets had in a saved run.
	ListenAddr string
	// RTT includes Class.Slowdown.
	RTT                              time.Duration
	Batch, QUIC, Undialable, Refuses bool
}

// Update is a change of the network. Its fields apply in order.
type Update struct {
	// Created continues the list of all peers.
	Created []Contact
	// Transitions of the first update form a network whose routing tables have converged.
	Transitions []Transition
	// BlockedNodes is the whole set of nodes that reach no peer.
	BlockedNodes []peer.ID
	Slowdown     Slowdown
	// Records is for peers of the receiving shard.
	Records []SavedRecords
}

// Contact is a peer's routing entry.
type Contact struct {
	ID         peer.ID
	Addr       string
	Undialable bool
}

// State is a peer's part in the network.
type State uint8

// The states. A Partitioned peer is cut off from nodes and peers, and an Unreachable one only from nodes. Departed is final.
const (
	Offline State = iota
	Online
	Partitioned
	Unreachable
	Departed
)

// Transition changes the state of a peer.
type Transition struct {
	Peer         PeerIndex
	State        State
	LosesRecords bool
	LosesAddrs   bool
}

// RecordQuery asks one peer for one node's records of sampled keys.
type RecordQuery struct {
	Peer PeerIndex
	Node peer.ID
	Keys [][]byte
}

// ShardReport is what one shard observed during one period.
type ShardReport struct {
	Nodes    []NodeReport
	Peers    []PeerLoad
	Receipts []Receipt
	// SchedulerLag is the longest time by which a timer of the shard was late. It is 0 only in virtual time.
	SchedulerLag time.Duration
	// CPUUtilization is the process's CPU time over that of the cores that it may use.
	CPUUtilization float64
	// CoreTimes is how those cores spent the period, so it includes other processes and steal time.
	CoreTimes cputime.Times
}

// NodeReport is one node's traffic to one shard during one period. Times are in Unix nanoseconds.
type NodeReport struct {
	// Node is the bytes of a peer ID, or empty: see Observation.Nodes.
	Node      string
	Counters  Counters
	DialTimes []int64
	// Connections has the span during which each connection was certainly open at the node.
	Connections []Span
}

// Span is the half-open interval from Start to End.
type Span struct{ Start, End int64 }
