package sockets

import (
	"context"
	"encoding/base32"
	"encoding/binary"
	"strings"
	"sync"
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
	batch := batchPool.Get().(*recordBatch)
	batch.recordDatastore = d
	return batch, nil
}

func (d recordDatastore) Query(_ context.Context, request query.Query) (query.Results, error) {
	key := appendDecoded(nil, strings.TrimPrefix(request.Prefix, dhtrecords.ProvidersKeyPrefix))
	var entries []query.Entry
	for _, record := range d.store.ListRecords(key) {
		name := request.Prefix + "/" + keyEncoding.EncodeToString([]byte(record.Provider))
		entries = append(entries, query.Entry{Key: name, Value: binary.AppendVarint(nil, record.ReceivedAt)})
	}
	return query.ResultsWithEntries(request, entries), nil
}

// maxReceiptSpread bounds how much earlier than its receipt a record is dated.
const maxReceiptSpread = 20 * time.Millisecond

var batchPool = sync.Pool{New: func() any { return new(recordBatch) }}

// recordBatch stores a run of records together if they have one provider and nearly one time of receipt.
// It must not be used after Commit.
type recordBatch struct {
	recordDatastore
	encodedProvider string
	provider        peer.ID
	// keys point into keyBytes.
	keys             [][]byte
	keyBytes         []byte
	earliest, latest int64
}

func (b *recordBatch) Put(_ context.Context, name datastore.Key, value []byte) error {
	encodedKey, encodedProvider, _ := strings.Cut(strings.TrimPrefix(name.String(), dhtrecords.ProvidersKeyPrefix), "/")
	receivedAt, _ := binary.Varint(value)
	if len(b.keys) == 0 || encodedProvider != b.encodedProvider || max(b.latest, receivedAt)-min(b.earliest, receivedAt) > int64(maxReceiptSpread) {
		b.storeRun()
		b.earliest, b.latest = receivedAt, receivedAt
	}
	if encodedProvider != b.encodedProvider {
		b.encodedProvider, b.provider = encodedProvider, peer.ID(appendDecoded(nil, encodedProvider))
	}
	start := len(b.keyBytes)
	b.keyBytes = appendDecoded(b.keyBytes, encodedKey)
	b.keys, b.earliest, b.latest = append(b.keys, b.keyBytes[start:]), min(b.earliest, receivedAt), max(b.latest, receivedAt)
	return nil
}

func (b *recordBatch) Commit(context.Context) error {
	b.storeRun()
	batchPool.Put(b)
	return nil
}

func (b *recordBatch) storeRun() {
	if len(b.keys) > 0 {
		b.store.AddRecords(b.provider, time.Unix(0, b.earliest), b.keys...)
	}
	b.keys, b.keyBytes = b.keys[:0], b.keyBytes[:0]
}

// base32Digits maps the characters of keyEncoding to their values.
var base32Digits = func() (digits [256]byte) {
	for value := range byte(32) {
		digits[keyEncoding.EncodeToString([]byte{value << 3})[0]] = value
	}
	return digits
}()

// appendDecoded decodes text that the server itself encoded. It validates nothing, and takes a quarter of the time of encoding/base32.
func appendDecoded(decoded []byte, text string) []byte {
	var bits, bitCount uint
	for index := range len(text) {
		bits, bitCount = bits<<5|uint(base32Digits[text[index]]), bitCount+5
		if bitCount >= 8 {
			bitCount -= 8
			decoded = append(decoded, byte(bits>>bitCount))
		}
	}
	return decoded
}
