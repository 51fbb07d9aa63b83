package sockets

import (
	"context"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/query"
	dhtrecords "github.com/libp2p/go-libp2p-kad-dht/records"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/swarm/records"
)

var keyEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// recordDatastore is a stock server's indexed datastore. An entry's name is
// /providers/KEY/PROVIDER, and its value is the time of receipt as a varint.
type recordDatastore struct {
	datastore.Datastore
	store *records.Store
}

func newDatastore(store *records.Store) datastore.Batching {
	return recordDatastore{datastore.NewNullDatastore(), store}
}

func (d recordDatastore) Batch(context.Context) (datastore.Batch, error) { return d, nil }

func (d recordDatastore) Commit(context.Context) error { return nil }

func (d recordDatastore) Put(_ context.Context, name datastore.Key, value []byte) error {
	encodedKey, encodedProvider, _ := strings.Cut(strings.TrimPrefix(name.String(), dhtrecords.ProvidersKeyPrefix), "/")
	key, keyErr := keyEncoding.DecodeString(encodedKey)
	provider, err := keyEncoding.DecodeString(encodedProvider)
	if err = errors.Join(keyErr, err); err == nil {
		receivedAt, _ := binary.Varint(value)
		d.store.AddRecords(peer.ID(provider), time.Unix(0, receivedAt), key)
	}
	return err
}

func (d recordDatastore) Query(_ context.Context, request query.Query) (query.Results, error) {
	key, err := keyEncoding.DecodeString(strings.TrimPrefix(request.Prefix, dhtrecords.ProvidersKeyPrefix))
	if err != nil {
		return nil, err
	}
	var entries []query.Entry
	for _, record := range d.store.ListRecords(key) {
		name := request.Prefix + "/" + keyEncoding.EncodeToString([]byte(record.Provider))
		entries = append(entries, query.Entry{Key: name, Value: binary.AppendVarint(nil, record.ReceivedAt)})
	}
	return query.ResultsWithEntries(request, entries), nil
}
