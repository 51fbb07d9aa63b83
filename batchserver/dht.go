package batchserver

import (
	"context"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/simplelru"
	"github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/query"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p-kad-dht/records"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"github.com/keysweep/keysweep/internal/network/addrlimit"
	"github.com/keysweep/keysweep/internal/network/batch"
)

// servedAddrTTL is how long a query leaves a provider's stored addresses in the
// peerstore, from which the DHT reads them. It bounds how long a replaced address is served.
const servedAddrTTL = 10 * time.Second

// NewDHT is dht.New for a server that keeps its provider records in s and also
// speaks the batch protocol on h. It overrides the options dht.ProviderDatastore
// and dht.ProviderManagerOpts. Close the DHT before the Store.
func (s *Server) NewDHT(h host.Host, options ...dht.Option) (*dht.IpfsDHT, error) {
	buffer := new(stockBuffer)
	kademlia, err := dht.New(h, slices.Concat([]dht.Option{dht.Mode(dht.ModeServer), dht.AddressFilter(addrlimit.FilterAddrs)}, options, []dht.Option{
		dht.ProviderDatastore(providerDatastore{datastore.NewNullDatastore(), s, h.Peerstore(), buffer}),
		dht.ProviderManagerOpts(
			records.ProvideValidity(s.store.config.RecordTTL),
			records.ProviderAddrTTL(s.store.config.RecordTTL),
			records.CleanupInterval(0),
			records.Cache(disabledCache{buffer: buffer}),
		),
	})...)
	if err != nil {
		return nil, err
	}
	buffer.manager = kademlia.ProviderStore()
	h.SetStreamHandler(batch.ProtocolID, func(stream network.Stream) { s.handleStream(stream, buffer) })
	return kademlia, nil
}

func (s *Server) handleStream(stream network.Stream, buffer *stockBuffer) {
	provider := stream.Conn().RemotePeer()
	// Close, unlike Reset, delivers a refusal that is still buffered.
	if err := errors.Join(s.serveWithBuffer(provider, stream, buffer), stream.Close()); err != nil {
		s.store.config.Logger.Debug("batch stream failed", "provider", provider, "error", err)
	}
}

// disabledCache replaces the DHT's cache of provider sets, which batch requests would leave stale.
type disabledCache struct {
	simplelru.LRUCache
	buffer *stockBuffer
}

func (disabledCache) Add(_, _ any) bool { return false }

// Get is the only call that the manager makes, under its lock, for each record that it buffers.
func (c disabledCache) Get(any) (any, bool) {
	c.buffer.mayHaveRecords.Store(true)
	return nil, false
}

// providerDatastore presents a Server as the datastore of kad-dht's provider
// manager, which is its only extension point for records. The manager writes
// batches of /providers/KEY/PEER entries, in base32, whose value is the receive
// time as a varint of Unix nanoseconds, and queries the prefix /providers/KEY.
// Its deletions of expired entries go to the embedded null datastore.
type providerDatastore struct {
	datastore.Datastore
	server    *Server
	peerstore peerstore.Peerstore
	buffer    *stockBuffer
}

var datastoreEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// Query returns the unexpired records of one key, dated now so that the manager serves them.
func (d providerDatastore) Query(_ context.Context, request query.Query) (query.Results, error) {
	key, err := datastoreEncoding.DecodeString(strings.TrimPrefix(request.Prefix, records.ProvidersKeyPrefix))
	if err != nil {
		return nil, fmt.Errorf("parse datastore prefix %q: %w", request.Prefix, err)
	}
	providers, err := d.server.GetProviders(key)
	if err != nil {
		return nil, err
	}
	entries := make([]query.Entry, len(providers))
	for index, provider := range providers {
		d.peerstore.AddAddrs(provider.ID, addrlimit.FilterAddrs(provider.Addrs), servedAddrTTL)
		entries[index] = query.Entry{
			Key:   request.Prefix + "/" + datastoreEncoding.EncodeToString([]byte(provider.ID)),
			Value: binary.AppendVarint(nil, time.Now().UnixNano()),
		}
	}
	return query.ResultsWithEntries(request, entries), nil
}

func (d providerDatastore) Batch(context.Context) (datastore.Batch, error) {
	return stockBatch{d.Datastore, d.server, d.buffer, map[peer.ID]map[string]time.Time{}}, nil
}

// stockBatch collects the records of stock ADD_PROVIDER frames.
type stockBatch struct {
	datastore.Write
	server       *Server
	buffer       *stockBuffer
	receiveTimes map[peer.ID]map[string]time.Time
}

func (b stockBatch) Put(_ context.Context, entryKey datastore.Key, value []byte) error {
	encodedKey, encodedProvider, hasKey := strings.Cut(strings.TrimPrefix(entryKey.String(), records.ProvidersKeyPrefix), "/")
	if !hasKey {
		return nil // The padding of stockBuffer.
	}
	key, keyErr := datastoreEncoding.DecodeString(encodedKey)
	providerBytes, providerErr := datastoreEncoding.DecodeString(encodedProvider)
	nanoseconds, length := binary.Varint(value)
	if keyErr != nil || providerErr != nil || length <= 0 {
		return fmt.Errorf("datastore entry %q with value %x is not a provider record", entryKey, value)
	}
	provider := peer.ID(providerBytes)
	if b.receiveTimes[provider] == nil {
		b.receiveTimes[provider] = map[string]time.Time{}
	}
	b.receiveTimes[provider][string(key)] = time.Unix(0, nanoseconds)
	return nil
}

// Commit drops the records beyond a quota, since ADD_PROVIDER has no reply that could refuse them.
func (b stockBatch) Commit(context.Context) (err error) {
	defer func() { b.buffer.recordCommit(err) }()
	for provider, receiveTimes := range b.receiveTimes {
		err := b.server.addStockRecords(provider, receiveTimes)
		if _, refused := errors.AsType[batch.Refusal](err); err != nil && !refused {
			return err
		}
	}
	return nil
}
