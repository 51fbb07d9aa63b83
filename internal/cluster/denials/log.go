// Package denials keeps the one log of denies and allows that all shards of a cluster apply, in order.
//
// An entry is the object denials/INDEX, created by a conditional write. A shard commits the index with each change,
// so that it never replays a deny after the allow and the provide that followed it. The object denials/INDEX.checkpoint
// has the keys that are denied after that entry, and replaces the entries up to it. A stale process can create such an
// entry again, so an entry counts only if a listing after its read or write shows no checkpoint that covers it.
package denials

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	directory        = "denials/"
	checkpointSuffix = ".checkpoint"
	// readAheadEntries is how many entries are read at once.
	readAheadEntries = 16
	// maxCachedKeys bounds the entries in memory, apart from the last one that was read. Each counts as entryOverheadKeys more.
	maxCachedKeys     = 200_000
	entryOverheadKeys = 10
	// retryDelay separates two writes of an entry whose outcome is unknown.
	retryDelay = 200 * time.Millisecond
)

// entry is immutable. A checkpoint is a deny of all denied keys.
type entry struct {
	// CallID tells a writer whether an attempt without a response has succeeded.
	CallID  uint64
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

// errCompacted is returned for an entry that a checkpoint covers.
var errCompacted = errors.New("a checkpoint has replaced the entry of the denial log")

// Log is one process's access to the log. It is safe for concurrent use.
type Log struct {
	store bucket.Bucket
	// appendLock keeps the calls of one process from competing for an index, and readLock lets its shards share a read.
	appendLock, readLock chan struct{}

	mutex sync.Mutex
	// head is the highest index that is known to be used, and checkpoint that of the newest known checkpoint. The first index is 1.
	head, checkpoint uint64
	// callIDs has those of the entries above checkpoint that were read.
	callIDs map[uint64]uint64
	// cache has objects by name, and cachedNames is in the order of insertion.
	cache          map[string]*entry
	cachedNames    []string
	cachedKeyCount int
}

// NewLog returns the log in a cluster's bucket.
func NewLog(store bucket.Bucket) *Log {
	return &Log{store: store, appendLock: make(chan struct{}, 1), readLock: make(chan struct{}, 1), callIDs: map[uint64]uint64{}, cache: map[string]*entry{}}
}

// GetHead returns the highest index that the process has seen.
func (l *Log) GetHead() uint64 {
	head, _ := l.getIndices()
	return head
}

func (l *Log) getIndices() (head, checkpoint uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.head, l.checkpoint
}

// readIndices updates l.head, and l.checkpoint if one covers the entry at first. It returns them, and the names after that entry.
func (l *Log) readIndices(ctx context.Context, first uint64) (head, checkpoint uint64, names []string, _ error) {
	for after, isFull := formatName(first), true; isFull; {
		page, err := l.store.List(ctx, directory, after, bucket.MaxBatchSize)
		if err != nil {
			return 0, 0, nil, fmt.Errorf("list the denial log: %w", err)
		}
		for _, after = range page {
			entryName, isCheckpoint := strings.CutSuffix(after, checkpointSuffix)
			if _, err := fmt.Sscanf(entryName, directory+"%d", &head); err != nil || formatName(head) != entryName {
				return 0, 0, nil, fmt.Errorf("the denial log has the foreign object %q", after)
			} else if isCheckpoint {
				checkpoint = head
			}
		}
		names, isFull = append(names, page...), len(page) == bucket.MaxBatchSize
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.head = max(l.head, head); checkpoint > l.checkpoint {
		l.checkpoint = checkpoint
		maps.DeleteFunc(l.callIDs, func(index, _ uint64) bool { return index <= checkpoint })
	}
	return l.head, l.checkpoint, names, nil
}

// Append adds a deny or an allow of keys, unless an earlier attempt of call has, and returns its index. After an error the entry may exist.
// It never follows an entry that was appended after the deadline of ctx, because it only tries an index that was free before then.
func (l *Log) Append(ctx context.Context, call catalog.Call, isAllow bool, keys []multihash.Multihash) (uint64, error) {
	added := &entry{CallID: call.ID, IsAllow: isAllow, Time: time.Now(), Keys: sortByPosition(keys)}
	content, err := added.encode()
	if err != nil {
		return 0, err
	}
	if err := lock(ctx, l.appendLock); err != nil {
		return 0, err
	}
	defer func() { <-l.appendLock }()
	// No entry up to checked is one of call.
	checked, mayExist := l.GetHead(), call.IsRepeat
	if call.IsRepeat {
		checked = 0
	}
	for {
		var index uint64
		if mayExist {
			if index, checked, err = l.findCall(ctx, call.ID, checked); index > 0 {
				return index, nil
			}
		}
		// The timer of ctx can be late after a pause of the process.
		if expiresAt, expires := ctx.Deadline(); expires && !time.Now().Before(expiresAt) {
			return 0, cmp.Or(err, context.DeadlineExceeded)
		} else if err == nil {
			if err = l.store.Create(ctx, formatName(checked+1), content); err == nil {
				err = l.acceptEntries(ctx, checked+1, added)
			}
		}
		if mayExist = true; err == nil {
			return checked + 1, nil
		} else if errors.Is(err, bucket.ErrExists) || errors.Is(err, errCompacted) {
			continue
		} else if errors.Is(err, bucket.ErrRejected) || deadline.Wait(ctx, time.Now().Add(retryDelay)) != nil {
			return 0, err
		}
	}
}

// findCall returns the entry of callID among those after checked, or 0, and the last entry that it has checked. No checkpoint covers a recent call.
func (l *Log) findCall(ctx context.Context, callID, checked uint64) (index, lastChecked uint64, _ error) {
	head, checkpoint, _, err := l.readIndices(ctx, checked)
	if err != nil {
		return 0, checked, err
	}
	for checked = max(checked, checkpoint); checked < head; checked++ {
		l.mutex.Lock()
		found, isKnown := l.callIDs[checked+1]
		l.mutex.Unlock()
		if !isKnown {
			next, err := l.readEntry(ctx, checked+1)
			if err != nil {
				return 0, checked, err
			}
			found = next.CallID
		}
		if found == callID {
			return checked + 1, checked, nil
		}
	}
	return 0, checked, nil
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

// readEntry returns the entry at index, which is at most the head, or errCompacted.
func (l *Log) readEntry(ctx context.Context, index uint64) (*entry, error) {
	if _, checkpoint := l.getIndices(); index <= checkpoint {
		return nil, errCompacted
	}
	return l.readObject(ctx, formatName(index), func() (*entry, error) {
		entries, errs := make([]*entry, min(max(l.GetHead(), index)-index+1, readAheadEntries)), make([]error, readAheadEntries)
		var reads sync.WaitGroup
		for offset := range entries {
			reads.Go(func() { entries[offset], errs[offset] = l.fetchObject(ctx, formatName(index+uint64(offset))) })
		}
		reads.Wait()
		// The cache must not lose the next entries to later ones.
		readCount := 0
		for keyCount := 0; readCount < len(entries) && errs[readCount] == nil && keyCount < maxCachedKeys/2; readCount++ {
			keyCount += len(entries[readCount].Keys)
		}
		return entries[0], cmp.Or(l.acceptEntries(ctx, index, entries[:readCount]...), errs[0])
	})
}

// acceptEntries remembers the entries from first on that were just read or written, unless a checkpoint covers first.
func (l *Log) acceptEntries(ctx context.Context, first uint64, entries ...*entry) error {
	if _, checkpoint, _, err := l.readIndices(ctx, first); err != nil {
		return err
	} else if checkpoint >= first {
		return errCompacted
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for offset, accepted := range entries {
		index := first + uint64(offset)
		l.head, l.callIDs[index] = max(l.head, index), accepted.CallID
		l.cacheObject(formatName(index), accepted)
	}
	return nil
}

// readObject returns the cached object name, or else the result of fetch.
func (l *Log) readObject(ctx context.Context, name string, fetch func() (*entry, error)) (*entry, error) {
	if cached := l.findCached(name); cached != nil {
		return cached, nil
	} else if err := lock(ctx, l.readLock); err != nil {
		return nil, err
	}
	defer func() { <-l.readLock }()
	if cached := l.findCached(name); cached != nil {
		return cached, nil
	}
	return fetch()
}

func (l *Log) fetchObject(ctx context.Context, name string) (*entry, error) {
	content, err := l.store.Get(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("read the denial log: %w", err)
	}
	fetched, err := decodeEntry(content)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", name, err)
	}
	return fetched, nil
}

func (l *Log) findCached(name string) *entry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.cache[name]
}

// cacheObject is called under the mutex.
func (l *Log) cacheObject(name string, added *entry) {
	if l.cache[name] != nil {
		return
	}
	l.cache[name], l.cachedNames, l.cachedKeyCount = added, append(l.cachedNames, name), l.cachedKeyCount+len(added.Keys)+entryOverheadKeys
	for ; l.cachedKeyCount > maxCachedKeys && len(l.cachedNames) > 1; l.cachedNames = l.cachedNames[1:] {
		l.cachedKeyCount -= len(l.cache[l.cachedNames[0]].Keys) + entryOverheadKeys
		delete(l.cache, l.cachedNames[0])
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
