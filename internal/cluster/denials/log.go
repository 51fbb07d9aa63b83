// Package denials keeps the one log of denies and allows that all shards of a cluster apply, in order.
//
// An entry is the object denials/INDEX, created by a conditional write. A shard commits the index with each change,
// so that it never replays a deny after the allow and the provide that followed it.
package denials

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	directory = "denials/"
	// maxCachedKeys bounds the entries in memory, apart from the last one that was read. Each counts as entryOverheadKeys more.
	maxCachedKeys     = 200_000
	entryOverheadKeys = 10
	// retryDelay separates two writes of an entry whose outcome is unknown.
	retryDelay = 200 * time.Millisecond
)

// entry is immutable.
type entry struct {
	// Nonce tells its writer whether a write without a response has succeeded.
	Nonce   string
	IsAllow bool
	Time    time.Time
	// Keys is ordered by position.
	Keys []multihash.Multihash
}

// selectKeys returns the keys in scope.
func (e *entry) selectKeys(scope keyspace.Prefix) []multihash.Multihash {
	positions := scope.Range()
	first := sort.Search(len(e.Keys), func(index int) bool { return keyspace.Locate(e.Keys[index]) >= positions.First })
	end := sort.Search(len(e.Keys), func(index int) bool { return keyspace.Locate(e.Keys[index]) > positions.Last })
	return e.Keys[first:end]
}

// Log is one process's access to the log. It is safe for concurrent use.
type Log struct {
	store bucket.Bucket
	// head is the highest index that is known to exist. The first is 1.
	head atomic.Uint64
	// appendLock keeps the calls of one process from competing for an index, and readLock lets its shards share a read.
	appendLock, readLock chan struct{}

	mutex sync.Mutex
	cache map[uint64]*entry
	// cachedIndices is in the order of insertion.
	cachedIndices  []uint64
	cachedKeyCount int
}

// NewLog returns the log in a cluster's bucket.
func NewLog(store bucket.Bucket) *Log {
	return &Log{store: store, appendLock: make(chan struct{}, 1), readLock: make(chan struct{}, 1), cache: map[uint64]*entry{}}
}

// GetHead returns the highest index that the process has seen.
func (l *Log) GetHead() uint64 { return l.head.Load() }

func (l *Log) raiseHead(index uint64) {
	for head := l.head.Load(); head < index && !l.head.CompareAndSwap(head, index); {
		head = l.head.Load()
	}
}

// ReadHead returns an index that is at least that of every entry that was appended before the call.
func (l *Log) ReadHead(ctx context.Context) (uint64, error) {
	// A read costs a tenth of a listing.
	head := l.GetHead()
	if _, err := l.fetch(ctx, head+1); errors.Is(err, bucket.ErrNotFound) {
		return head, nil
	} else if err != nil {
		return 0, err
	}
	for {
		names, err := l.store.List(ctx, directory, formatName(l.GetHead()), bucket.MaxBatchSize)
		if err != nil || len(names) == 0 {
			return l.GetHead(), err
		}
		var last uint64
		if _, err := fmt.Sscanf(names[len(names)-1], directory+"%d", &last); err != nil || formatName(last) != names[len(names)-1] {
			return 0, fmt.Errorf("the denial log has the foreign object %q", names[len(names)-1])
		}
		if l.raiseHead(last); len(names) < bucket.MaxBatchSize {
			return last, nil
		}
	}
}

// Append adds a deny or an allow of keys, and returns its index. After an error the entry may exist. It never
// follows an entry that was appended after the deadline of ctx, because it only tries an index that was free before then.
func (l *Log) Append(ctx context.Context, isAllow bool, keys []multihash.Multihash) (uint64, error) {
	added := &entry{Nonce: rand.Text(), IsAllow: isAllow, Time: time.Now(), Keys: sortByPosition(keys)}
	content, err := added.encode()
	if err != nil {
		return 0, err
	}
	if err := lock(ctx, l.appendLock); err != nil {
		return 0, err
	}
	defer func() { <-l.appendLock }()
	for index := l.GetHead() + 1; ; {
		// The timer of ctx can be late after a pause of the process.
		if expiresAt, expires := ctx.Deadline(); expires && !time.Now().Before(expiresAt) {
			return 0, cmp.Or(err, context.DeadlineExceeded)
		}
		var existing *entry
		if err = l.store.Create(ctx, formatName(index), content); errors.Is(err, bucket.ErrExists) {
			existing, err = l.fetch(ctx, index)
		}
		switch {
		case err == nil && (existing == nil || existing.Nonce == added.Nonce):
			l.remember(index, added)
			return index, nil
		case err == nil:
			_, err = l.ReadHead(ctx)
			index = l.GetHead() + 1
		case errors.Is(err, bucket.ErrRejected) || deadline.Wait(ctx, time.Now().Add(retryDelay)) != nil:
			return 0, err
		}
	}
}

func sortByPosition(keys []multihash.Multihash) []multihash.Multihash {
	type located struct {
		position keyspace.Position
		key      multihash.Multihash
	}
	all, sorted := make([]located, len(keys)), make([]multihash.Multihash, len(keys))
	for index, key := range keys {
		all[index] = located{keyspace.Locate(key), bytes.Clone(key)}
	}
	slices.SortFunc(all, func(a, b located) int { return cmp.Compare(a.position, b.position) })
	for index := range all {
		sorted[index] = all[index].key
	}
	return sorted
}

func lock(ctx context.Context, semaphore chan struct{}) error {
	select {
	case semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// read returns the entry at index, from the cache if possible.
func (l *Log) read(ctx context.Context, index uint64) (*entry, error) {
	if cached := l.findCached(index); cached != nil {
		return cached, nil
	} else if err := lock(ctx, l.readLock); err != nil {
		return nil, err
	}
	defer func() { <-l.readLock }()
	if cached := l.findCached(index); cached != nil {
		return cached, nil
	}
	return l.fetch(ctx, index)
}

func (l *Log) fetch(ctx context.Context, index uint64) (*entry, error) {
	content, err := l.store.Get(ctx, formatName(index))
	if err != nil {
		return nil, fmt.Errorf("read the denial log: %w", err)
	}
	fetched, err := decodeEntry(content)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", formatName(index), err)
	}
	l.remember(index, fetched)
	return fetched, nil
}

func (l *Log) findCached(index uint64) *entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.cache[index]
}

func (l *Log) remember(index uint64, added *entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.raiseHead(index); l.cache[index] != nil {
		return
	}
	l.cache[index], l.cachedIndices, l.cachedKeyCount = added, append(l.cachedIndices, index), l.cachedKeyCount+len(added.Keys)+entryOverheadKeys
	for ; l.cachedKeyCount > maxCachedKeys && len(l.cachedIndices) > 1; l.cachedIndices = l.cachedIndices[1:] {
		l.cachedKeyCount -= len(l.cache[l.cachedIndices[0]].Keys) + entryOverheadKeys
		delete(l.cache, l.cachedIndices[0])
	}
}

// encode returns the entry as gob, followed by the SHA-256 digest of that.
func (e *entry) encode() ([]byte, error) {
	var content bytes.Buffer
	err := gob.NewEncoder(&content).Encode(e)
	digest := sha256.Sum256(content.Bytes())
	return append(content.Bytes(), digest[:]...), err
}

func decodeEntry(content []byte) (*entry, error) {
	bodyLength := max(len(content)-sha256.Size, 0)
	if digest := sha256.Sum256(content[:bodyLength]); !bytes.Equal(digest[:], content[bodyLength:]) {
		return nil, errors.New("its digest does not match")
	}
	var decoded entry
	return &decoded, gob.NewDecoder(bytes.NewReader(content)).Decode(&decoded)
}

func formatName(index uint64) string { return fmt.Sprintf("%s%020d", directory, index) }
