package batchserver

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/libp2p/go-libp2p-kad-dht/records"
	"github.com/libp2p/go-libp2p/core/peer"
)

// maxPaddingCount exceeds the 256 entries at which kad-dht's provider manager commits its buffer.
const maxPaddingCount = 1 << 14

// stockBuffer is the write buffer of kad-dht's provider manager, whose records are served but are not in the store.
// The manager has no flush method and no timer, so flushRecords fills the buffer with padding: entries without a key.
type stockBuffer struct {
	manager records.ProviderStore
	// mayHaveRecords and lastCommit are written under the manager's lock. Each commit stores a new pointer to its result.
	mayHaveRecords atomic.Bool
	lastCommit     atomic.Pointer[error]
	paddingCount   atomic.Uint64
}

// flushRecords returns nil once the records that were buffered before the call are in the store.
func (b *stockBuffer) flushRecords() error {
	previous := b.lastCommit.Load()
	if !b.mayHaveRecords.Load() {
		return nil
	}
	for range maxPaddingCount {
		padding := peer.AddrInfo{ID: peer.ID(strconv.FormatUint(b.paddingCount.Add(1), 10))}
		err := b.manager.AddProvider(context.Background(), nil, padding)
		if latest := b.lastCommit.Load(); latest != previous {
			return *latest
		} else if errors.Is(err, records.ErrClosed) {
			return nil // A closed manager serves no record.
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("the DHT did not commit its buffer of provider records within %d entries", maxPaddingCount)
}

// recordCommit takes the result of a commit. After an error the manager keeps its buffer.
func (b *stockBuffer) recordCommit(err error) {
	b.mayHaveRecords.Store(err != nil)
	b.lastCommit.Store(&err)
}
