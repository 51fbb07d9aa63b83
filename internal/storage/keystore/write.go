package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// MaxCallKeys is the most keys of one Put or Delete. It keeps a log record below 4 GiB.
const MaxCallKeys = 1 << 24

const maxKeyLength = 127

// Counts describes what a call did to its distinct keys.
type Counts = catalog.Counts

// ErrRecount is returned by an admit function to make the call count its new keys and call that function again.
var ErrRecount = errors.New("the count of new keys may be outdated")

// Put saves the keys that are not denied atomically, and returns nil only after a synced write. It waits
// while the write buffer is full. If it returns ErrOverloaded, ErrClosed or the
// error of ctx, it saved nothing. A call that changes nothing never returns ErrOverloaded.
func (s *Store) Put(ctx context.Context, keys [][]byte) error {
	_, err := s.PutAdmitted(ctx, keys, nil)
	return err
}

// PutAdmitted is Put that first calls admit with the number of distinct keys
// that it would add, unless there are none. An error of admit saves nothing.
func (s *Store) PutAdmitted(ctx context.Context, keys [][]byte, admit func(newKeyCount int) error) (Counts, error) {
	return s.committer.writeKeys(ctx, keys, &catalog.Request{Operation: catalog.PutKeys, Admit: admit})
}

// Delete undoes Put: it removes the keys that no dataset holds. It also works when the free space is too low for Put.
func (s *Store) Delete(ctx context.Context, keys [][]byte) error {
	_, err := s.DeleteCounted(ctx, keys)
	return err
}

// DeleteCounted is Delete with its counts.
func (s *Store) DeleteCounted(ctx context.Context, keys [][]byte) (Counts, error) {
	return s.committer.writeKeys(ctx, keys, &catalog.Request{Operation: catalog.DeleteKeys})
}

// Write is PutAdmitted or DeleteCounted, as request says, with the other exported fields of request.
func (s *Store) Write(ctx context.Context, keys [][]byte, request *catalog.Request) (Counts, error) {
	return s.committer.writeKeys(ctx, keys, request)
}

// Resend gives the saved ones of keys a new sequence, as a Delete and a Put in one commit would. It changes no holder.
func (s *Store) Resend(ctx context.Context, keys [][]byte) (Counts, error) {
	return s.committer.writeKeys(ctx, keys, &catalog.Request{Operation: catalog.ResendKeys})
}

// Get returns the sequence of key, and whether it is saved. A key outside the scope is not.
func (s *Store) Get(key []byte) (sequence Sequence, isSaved bool, err error) {
	err = s.VisitSequences(context.Background(), [][]byte{key}, func(_ []byte, found Sequence) { sequence = found })
	if errors.Is(err, ErrOutOfScope) {
		return 0, false, nil
	}
	return sequence, sequence > 0, err
}

// VisitSequences visits each distinct one of up to MaxCallKeys keys in keyspace order, with its sequence, or 0 if it is not saved.
func (s *Store) VisitSequences(ctx context.Context, keys [][]byte, visit func(key []byte, sequence Sequence)) error {
	sorted, err := locateKeys(s.scope, keys)
	if err != nil {
		return err
	}
	current, err := s.reader.refreshLookup(ctx, &lookup{keys: sorted})
	if err != nil {
		return err
	}
	for index, entry := range sorted.Entries {
		visit(sorted.Key(index), current.GetPartition(entry.Position).ResolveSequence(entry, sorted.Key(index)))
	}
	return nil
}

// request is one call for the committer.
type request struct {
	lookup
	*catalog.Request
	isFromSync bool
	// deadline, unless zero, is the last time at which the request may get its position in the order of commits.
	deadline time.Time
	done     chan error
}

// countKeys returns how many keys r may change.
func (r *request) countKeys() int { return r.keys.Len() + r.CountReleasedKeys() }

func (r *request) isBulk() bool { return r.countKeys() > maxSmallKeys }

func (c *committer) writeKeys(ctx context.Context, keys [][]byte, write *catalog.Request) (counts Counts, err error) {
	r := &request{Request: write}
	if r.keys, err = locateKeys(c.store.scope, keys); err != nil {
		return counts, err
	}
	defer releaseRunBuffer(r.keys)
	r.IndexShares(keys, r.keys)
	if err := c.submitRequest(ctx, r); err != nil {
		return counts, err
	}
	if r.keys.Len() > 0 && r.Operation.OverridesSync() {
		if err := c.store.reconciler.ForbidRestart(); err != nil {
			return counts, err
		}
	}
	r.Counts.Distinct = r.keys.Len()
	return r.Counts, nil
}

func checkKey(key []byte) error {
	if len(key) == 0 || len(key) > maxKeyLength {
		return fmt.Errorf("key has %d bytes, must have 1 to %d", len(key), maxKeyLength)
	} else if base.IsCatalogRow(key) {
		return fmt.Errorf("key starts with the reserved bytes %x", key[:2])
	}
	return nil
}

// locateKeys returns a copy of the distinct keys in keyspace order.
func locateKeys(scope keyspace.Prefix, keys [][]byte) (memtable.SortedRun, error) {
	if len(keys) > MaxCallKeys {
		return memtable.SortedRun{}, fmt.Errorf("call has %d keys, must have at most %d", len(keys), MaxCallKeys)
	}
	dataSize := 0
	for _, key := range keys {
		dataSize += min(len(key), maxKeyLength)
	}
	located := takeRunBuffer(len(keys))
	located.Grow(len(keys), dataSize)
	for _, key := range keys {
		position, err := locateKey(scope, key)
		if err != nil {
			return memtable.SortedRun{}, err
		}
		located.AppendKey(memtable.Entry{Position: position}, key)
	}
	defer releaseRunBuffer(located)
	// With the key bytes in keyspace order, each later pass reads them sequentially.
	sorted := takeRunBuffer(len(keys))
	sorted.Grow(len(keys), dataSize)
	sorted.AppendCompacted(located.SortDistinct())
	return sorted, nil
}

// submitRequest does the request's disk reads and admission on the caller's goroutine, and then waits for its commit.
func (c *committer) submitRequest(ctx context.Context, r *request) error {
	s := c.store
	if err := cmp.Or(s.checkOpen(), s.catalog.Load()); err != nil {
		return err
	}
	r.Reset()
	if r.Release != nil {
		defer r.Release()
	}
	for isAdmitted := r.Admit == nil; !isAdmitted; {
		err := c.admitRequest(ctx, r)
		if isAdmitted = err == nil; !isAdmitted && !errors.Is(err, ErrRecount) {
			return err
		}
	}
	return s.salvager.retryAfterSalvage(func() error { return c.tryRequest(ctx, r) })
}

// admitRequest calls r.Admit with the number of keys that r would save, unless there are none.
func (c *committer) admitRequest(ctx context.Context, r *request) error {
	s := c.store
	var newKeyCount int
	err := s.salvager.retryAfterSalvage(func() (err error) {
		current := s.view.Load()
		if err = s.reader.lookUpRequest(ctx, current, r); err == nil {
			newKeyCount = s.catalog.CountNewKeys(current, r.keys, r.Request)
		}
		return err
	})
	if err != nil || newKeyCount == 0 {
		return err
	}
	return r.Admit(newKeyCount)
}

func (c *committer) tryRequest(ctx context.Context, r *request) error {
	s := c.store
	// The second pass covers the partitions that were flushed during the first, which the committer would otherwise read.
	for range 2 {
		if err := s.reader.lookUpRequest(ctx, s.view.Load(), r); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil || r.keys.Len() == 0 && !r.WritesRows() {
		return err
	}
	r.done = make(chan error, 1)
	r.deadline, _ = ctx.Deadline()
	queue := c.requests
	if r.isBulk() {
		queue = c.bulkRequests
	}
	select {
	case queue <- r:
		// A later attempt may not use the holders that were read within this commit, which may have failed.
		defer r.Reset()
		return <-r.done
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return ErrClosed
	}
}
