// Package transport is the contract between the announcer and a network.
// internal/network/wire implements it on libp2p, and the simulator implements it in
// memory for runs in virtual time.
package transport

import (
	"context"
	"errors"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// ErrLocal wraps a failure that says nothing about the peer, such as a dial
// that the local resource manager refused, or a node without an address.
var ErrLocal = errors.New("local failure")

// ErrTLSFailed wraps the failure of a dial that preferred TLS. The next dial of that peer prefers Noise.
var ErrTLSFailed = errors.New("dial with TLS failed")

// Network opens sessions under the connection cap, the dial rate and the
// bandwidth limit. It is safe for concurrent use.
type Network interface {
	// Open waits until the limits admit a connection to target, and then dials
	// unless a connection is already open. The dial timeout starts with the dial.
	Open(ctx context.Context, target peer.AddrInfo, hooks Hooks) (Session, error)
	// Retain replaces the set of peers whose connections stay open between
	// sessions. It never dials or blocks, and the cap takes precedence.
	Retain(peers []peer.ID)
	// Addrs returns the addresses that records carry now. It may be empty.
	Addrs() []multiaddr.Multiaddr
	// Usage returns the current counters without blocking.
	Usage() Usage
	// Close closes the connections that the network opened. All sessions are closed before.
	Close() error
}

// Hooks are the options and callbacks of one session. Each may be zero.
type Hooks struct {
	// RecordCount is about how many records the session will send. It selects the cipher of a new connection.
	RecordCount int
	// Admitted is called once, when the limits admit the session. dialing is false if a connection is already open.
	Admitted func(dialing bool)
	// HasAddrs selects the peers whose addresses replies may omit, which saves most of the cost of decoding them.
	HasAddrs func(peer.ID) bool
	// PredictAudit returns the key of a GetProviders that is likely to follow the first query, or nil. The session may
	// call it once, during that query, and send both together. It uses that reply only until it sends a record or redials.
	PredictAudit func() []byte
	// ObserveWait is called with true before each wait for the bandwidth limit, and with false after it. Any goroutine may call it.
	ObserveWait func(isWaiting bool)
}

// NotifyAdmitted calls Admitted unless it is nil.
func (h Hooks) NotifyAdmitted(dialing bool) {
	if h.Admitted != nil {
		h.Admitted(dialing)
	}
}

// NameScopes maps the DNS addresses of bootstrap peers to the kinds of IP address that they last resolved to. The values are opaque, and stable across versions.
type NameScopes map[string]uint32

// ScopeKeeper is a Network that dials a private address only if a bootstrap peer has one.
type ScopeKeeper interface {
	// GetNameScopes returns what RestoreNameScopes needs after a restart.
	GetNameScopes() NameScopes
	// RestoreNameScopes allows the scopes of each name that is still a bootstrap address, until that name resolves.
	RestoreNameScopes(NameScopes)
}

// Session is one visit to a peer, used by one goroutine. Every method applies
// the RPC timeout as a progress deadline, and resets its stream and returns
// promptly when ctx ends. After an error only Close may be called.
//
// Announce and Renew never write a key to a stream unless they read it from
// their source after the peer had accepted that stream. Promise P3 rests on this.
type Session interface {
	// FindNode returns the peers closest to key that the peer knows.
	FindNode(ctx context.Context, key []byte) (Reply, error)
	// GetProviders is FindNode that also sets Reply.HasRecord.
	GetProviders(ctx context.Context, key []byte) (Reply, error)
	// Announce sends a record for every key of source. It returns nil once all are acknowledged.
	Announce(ctx context.Context, source KeySource) error
	// CanRenew reports whether the peer speaks the batch protocol. It is valid after the first query.
	CanRenew() bool
	// Renew returns nil once the peer holds a record with a full TTL for every
	// key of renewal.Changes and every snapshot key inside renewal.Prefixes.
	Renew(ctx context.Context, renewal Renewal) error
	// Close ends the session and releases its connection.
	Close()
}

// Reply is the answer to a query.
type Reply struct {
	// Closer has at most 20 distinct peers, never the node itself, each with
	// 1 to 8 addresses that the node may dial. The receiver does not modify it.
	Closer []peer.AddrInfo
	// HasRecord reports whether the peer named the node as a provider of the key.
	HasRecord bool
	// IsKeyRejected is set if the peer refused a query for the key, and answered one for a nearby key.
	IsKeyRejected bool
	// ProviderAddrs is the addresses that the peer returned with that record. They are never dialled.
	ProviderAddrs []multiaddr.Multiaddr
	// ConnectionID identifies the connection that carried the reply. It may be empty if only Open makes connections.
	ConnectionID string
}

// KeySource is the keys of one transfer, in keyspace order. Calls must not overlap.
type KeySource interface {
	// ReadKeys returns between 1 and limit keys that follow the key after, or
	// none at the end. A nil after starts at the first key; an earlier key
	// rewinds. The outer slice is valid until the next call; keys are immutable.
	// A Session reports its error as ErrLocal.
	ReadKeys(after []byte, limit int) ([][]byte, error)
	// Acknowledge records that the peer handled, or permanently rejected, every
	// key up to and including last. recordCount is the number of records handled
	// since the previous call.
	Acknowledge(last []byte, recordCount int)
}

// Renewal asks a batch peer to extend the records that it is believed to hold.
type Renewal struct {
	// Prefixes are sorted and disjoint, and at most MaxRenewalPrefixes.
	Prefixes []keyspace.Prefix
	// Changes is the keys that the peer is known to lack, inside or outside Prefixes.
	Changes KeySource
	// OpenSnapshot returns a fixed view of the saved keys, which the caller closes.
	OpenSnapshot func() (Snapshot, error)
}

// InitialWindow is the records that a sender writes before it asks for the first
// acknowledgement. It is small enough for a peer that syncs each record to disk.
const InitialWindow = 128

// MaxRenewalPrefixes bounds Renewal.Prefixes.
const MaxRenewalPrefixes = 256

// Snapshot is the saved keys at one instant.
type Snapshot interface {
	// ScanKeys calls visit for each key in keyRange, in keyspace order, until
	// visit returns false. key is valid only during the call. visit may block.
	ScanKeys(keyRange keyspace.Range, visit func(position keyspace.Position, key []byte) bool) error
	Close() error
}

// PartialSnapshot is a Snapshot whose scans omit the keys that it cannot read.
type PartialSnapshot interface {
	Snapshot
	// HasOmittedKeys reports whether the scans so far may have omitted a key of keyRange. A peer must keep its records there.
	HasOmittedKeys(keyRange keyspace.Range) bool
}

// Usage is a network's gauges and its counters since it was created.
type Usage struct {
	// Connections counts open connections and dials in progress.
	Connections     int
	PeakConnections int
	// MaxConnections is the cap in effect, and CapSource is the limit that sets it.
	MaxConnections int
	CapSource      CapSource
	// RefusedDials counts the dials that failed with ErrLocal.
	RefusedDials uint64
	// UnroutablePeers counts the peers whose last dial found no route to any address.
	UnroutablePeers int
	// MaxSessions is how many sessions can be open at once: the cap less the room reserved for inbound connections.
	MaxSessions int
	// DialRate is the dials per second that the limit allows in the long run.
	DialRate float64
	Dials    uint64
	Streams  uint64
	// BytesSent and BytesReceived count messages. OverheadBytes estimates the handshakes and the framing, in both directions.
	BytesSent, BytesReceived, OverheadBytes uint64
	// MaxBandwidth is the limit in message bytes per second, or 0.
	MaxBandwidth int64
	// RecordSize is the mean size in bytes of a long transfer's stock frames, for 34-byte keys and the current addresses.
	RecordSize int
	// ConnectionWaiters, DialWaiters and BandwidthWaiters count the callers that wait for each limit.
	ConnectionWaiters, DialWaiters, BandwidthWaiters int
}

// CapSource names the limit that sets the connection cap.
type CapSource string

// The values of CapSource.
const (
	CapConfigured CapSource = "config"
	CapOpenFiles  CapSource = "open-files"
	CapHost       CapSource = "host-resource-manager"
)
