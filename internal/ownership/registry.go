package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/lookup"
	"github.com/keysweep/keysweep/internal/transport"
)

// heartbeatPeerCount is how many of the closest holders get every publication. Their connections stay open.
const heartbeatPeerCount = 4

var errNoAnswer = errors.New("no peer answered")

// Registry stores the witnesses of one identity. Calls do not overlap. Without isFull they
// reach only the closest few of the holders that the last full read found.
type Registry interface {
	// Read returns the valid witnesses that the holders have. It fails if no peer answers.
	Read(ctx context.Context, isFull bool) ([]Witness, error)
	// Publish offers witness to the holders, which keep the highest version.
	Publish(ctx context.Context, witness Witness, isFull bool) error
}

// ValueNetwork is the value store of a Kademlia network. It is safe for concurrent use.
type ValueNetwork interface {
	// GetValue returns the peers closest to key that target knows, and its value, if any.
	GetValue(ctx context.Context, target peer.AddrInfo, key []byte) (transport.Reply, []byte, error)
	PutValue(ctx context.Context, target peer.AddrInfo, key, value []byte) error
	// RetainValueHolders replaces the set of holders whose connections stay open.
	RetainValueHolders(peers []peer.ID)
}

// networkRegistry is a Registry on the peers closest to the witness's IPNS name.
type networkRegistry struct {
	network   ValueNetwork
	self      peer.ID
	bootstrap func() []peer.AddrInfo
	codec     recordCodec
	key       []byte
	verifier  lookup.Verifier
	// holders is the closest peers that have not failed since the last full read, closest first.
	holders []peer.AddrInfo
}

// NewRegistry returns the Registry of identity on network.
func NewRegistry(network ValueNetwork, identity crypto.PrivKey, bootstrap func() []peer.AddrInfo) (Registry, error) {
	codec, codecErr := newRecordCodec(identity)
	self, idErr := peer.IDFromPrivateKey(identity)
	if err := errors.Join(codecErr, idErr); err != nil {
		return nil, fmt.Errorf("derive witness key: %w", err)
	}
	return &networkRegistry{network: network, self: self, bootstrap: bootstrap, codec: codec, key: codec.name.RoutingKey()}, nil
}

func (r *networkRegistry) Read(ctx context.Context, isFull bool) (witnesses []Witness, err error) {
	var mutex sync.Mutex
	var answered []peer.AddrInfo
	query := func(ctx context.Context, target peer.AddrInfo) (transport.Reply, error) {
		reply, value, err := r.network.GetValue(ctx, target, r.key)
		if err != nil {
			return reply, err
		}
		witness, decodeErr := r.codec.decodeRecord(value)
		mutex.Lock()
		defer mutex.Unlock()
		if answered = append(answered, target); decodeErr == nil {
			witnesses = append(witnesses, witness)
		}
		return reply, nil
	}
	if !isFull {
		err := r.visitHolders(ctx, heartbeatPeerCount, func(target peer.AddrInfo) error {
			_, err := query(ctx, target)
			return err
		})
		return witnesses, err
	}
	position := keyspace.Locate(r.key)
	request := lookup.Request{Self: r.self, Position: position, Seeds: slices.Concat(r.holders, r.bootstrap()), Query: query}
	if _, err := r.verifier.FindHolders(ctx, request); err != nil || len(answered) == 0 {
		return witnesses, cmp.Or(err, errNoAnswer)
	}
	slices.SortFunc(answered, func(a, b peer.AddrInfo) int {
		return cmp.Compare(keyspace.Locate([]byte(a.ID))^position, keyspace.Locate([]byte(b.ID))^position)
	})
	r.holders = answered[:min(len(answered), keyspace.ReplicaCount)]
	return witnesses, nil
}

func (r *networkRegistry) Publish(ctx context.Context, witness Witness, isFull bool) error {
	record, err := r.codec.encodeRecord(witness)
	if err != nil {
		return fmt.Errorf("encode witness: %w", err)
	}
	peerCount := heartbeatPeerCount
	if isFull {
		peerCount = keyspace.ReplicaCount
	}
	return r.visitHolders(ctx, peerCount, func(target peer.AddrInfo) error { return r.network.PutValue(ctx, target, r.key, record) })
}

// visitHolders calls visit concurrently for the closest peerCount holders, and drops those that fail. It fails if all do.
func (r *networkRegistry) visitHolders(ctx context.Context, peerCount int, visit func(peer.AddrInfo) error) error {
	errs := make([]error, min(peerCount, len(r.holders)))
	var visits sync.WaitGroup
	for index := range errs {
		visits.Go(func() { errs[index] = visit(r.holders[index]) })
	}
	visits.Wait()
	var remaining []peer.AddrInfo
	var retained []peer.ID
	for index, holder := range r.holders {
		if index < len(errs) && errs[index] != nil && ctx.Err() == nil {
			continue
		}
		if remaining = append(remaining, holder); len(retained) < heartbeatPeerCount {
			retained = append(retained, holder.ID)
		}
	}
	r.holders = remaining
	r.network.RetainValueHolders(retained)
	if !slices.Contains(errs, nil) {
		return errors.Join(errNoAnswer, cmp.Or(errs...))
	}
	return nil
}
