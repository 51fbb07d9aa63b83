package sockets

import (
	"context"
	"encoding/base32"
	"encoding/binary"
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

func (d recordDatastore) Batch(context.Context) (datastore.Batch, error) {
	return &recordBatch{recordDatastore: d}, nil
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

// maxReceiptSpread bounds how much earlier than its receipt a record is dated.
const maxReceiptSpread = 20 * time.Millisecond

// recordBatch stores a run of records together if they have one provider and nearly one time of receipt.
type recordBatch struct {
	recordDatastore
	encodedProvider  string
	keys             [][]byte
	earliest, latest int64
}

func (b *recordBatch) Put(ctx context.Context, name datastore.Key, value []byte) error {
	encodedKey, encodedProvider, _ := strings.Cut(strings.TrimPrefix(name.String(), dhtrecords.ProvidersKeyPrefix), "/")
	key, err := keyEncoding.DecodeString(encodedKey)
	if err != nil {
		return err
	}
	receivedAt, _ := binary.Varint(value)
	if encodedProvider != b.encodedProvider || max(b.latest, receivedAt)-min(b.earliest, receivedAt) > int64(maxReceiptSpread) {
		err = b.Commit(ctx)
		b.encodedProvider, b.earliest, b.latest = encodedProvider, receivedAt, receivedAt
	}
	b.keys, b.earliest, b.latest = append(b.keys, key), min(b.earliest, receivedAt), max(b.latest, receivedAt)
	return err
}

func (b *recordBatch) Commit(context.Context) error {
	provider, err := keyEncoding.DecodeString(b.encodedProvider)
	if err == nil && len(b.keys) > 0 {
		b.store.AddRecords(peer.ID(provider), time.Unix(0, b.earliest), b.keys...)
	}
	b.keys = b.keys[:0]
	return err
}
