package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

var (
	errLeaseExpired = errors.New("its lease expired before the bucket confirmed a renewal")
	errStoreDamaged = errors.New("its keystore is damaged, and will be restored from the bucket")
)

// Owner is one period of ownership, and holds the open keystore. It is safe for concurrent use.
// After its first failure every write fails; the caller then closes the Owner, and calls Acquire again.
type Owner struct {
	replica *Replica
	history history
	// ctx ends with the ownership.
	ctx     context.Context
	abort   context.CancelCauseFunc
	workers sync.WaitGroup
	// firstIndex and firstNonce are those of the claim.
	firstIndex, firstNonce uint64
	store                  *keystore.Store
	// staleVersion is entry.StaleVersion.
	staleVersion atomic.Pointer[ownership.Version]
	// hasFullDisk is entry.HasFullDisk.
	hasFullDisk atomic.Bool
	// firstUncopiedIndex is 0 unless a split runs. No entry from there on is pruned.
	firstUncopiedIndex atomic.Uint64

	// renewedAt is when the last confirmed entry was first sent.
	renewedAt atomic.Pointer[time.Time]
	// lock is held during an append, and tail is the last confirmed entry.
	lock chan struct{}
	tail atomic.Pointer[position]
}

func (r *Replica) startOwner(h history, store *replicatedStore, claim position, sentAt time.Time, hasFullDisk bool) *Owner {
	o := &Owner{replica: r, history: h, store: store.Store, firstIndex: claim.Index, firstNonce: claim.Nonce, lock: make(chan struct{}, 1)}
	o.ctx, o.abort = context.WithCancelCause(context.Background())
	o.renewedAt.Store(&sentAt)
	o.tail.Store(&claim)
	o.hasFullDisk.Store(hasFullDisk)
	store.owner.Store(o)
	o.workers.Go(o.renewLease)
	o.workers.Go(o.watchLease)
	return o
}

// GetStore returns the keystore, which has every commit of the bucket. Close closes it.
func (o *Owner) GetStore() *keystore.Store { return o.store }

// Done is closed when the ownership ends.
func (o *Owner) Done() <-chan struct{} { return o.ctx.Done() }

// SetStale tells whether the node is stale. While it is, a standby whose disk has published a later witness takes the lease.
func (o *Owner) SetStale(isStale bool) {
	if !isStale {
		o.staleVersion.Store(nil)
	} else if version, _, err := ownership.ReadVersion(o.replica.config.Directory, o.replica.config.PeerID); err == nil {
		o.staleVersion.Store(&version)
	}
}

// GetLease describes the bucket to the witness.
func (o *Owner) GetLease() ownership.Lease {
	return ownership.Lease{
		History: o.history.ID, SeedVersion: o.history.SeedVersion, FindTerm: o.store.FindTerm,
		ClaimIndex: o.firstIndex, ClaimNonce: o.firstNonce, LacksEntry: o.lacksEntry, GetLastIndex: func() uint64 { return o.tail.Load().Index },
	}
}

// lacksEntry implements ownership.Lease.LacksEntry. Claims are never pruned, so an absent entry was no claim, unless its fence shows damage.
func (o *Owner) lacksEntry(ctx context.Context, index, nonce uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, baseRequestTimeout)
	defer cancel()
	found, err := o.replica.readEntry(ctx, o.history, index)
	if errors.Is(err, bucket.ErrNotFound) {
		_, err = o.replica.client.getObject(ctx, o.history.getObjectName(fenceObjects, index))
		return errors.Is(err, bucket.ErrNotFound)
	}
	return err == nil && found.Nonce != nonce
}

// CheckLease returns an error that wraps keystore.ErrNotOwner if another process can have become the owner, or the store has lost data. It does not block.
func (o *Owner) CheckLease() error {
	if o.getRemainingLease() <= 0 {
		o.abort(errLeaseExpired)
	} else if len(o.store.ListDamage()) > 0 {
		o.abort(errStoreDamaged)
	}
	if o.ctx.Err() != nil {
		return fmt.Errorf("%w: %s", keystore.ErrNotOwner, context.Cause(o.ctx).Error())
	}
	return nil
}

// getRemainingLease leaves a tenth of the lease for clocks that run at different rates.
func (o *Owner) getRemainingLease() time.Duration {
	renewedAt, now := *o.renewedAt.Load(), time.Now()
	// The monotonic clock stops while the machine is suspended, and the wall clock can step back.
	return o.replica.config.Lease*9/10 - max(now.Sub(renewedAt), now.Round(0).Sub(renewedAt.Round(0)))
}

// Close releases the lease if it is still held, and only then waits for the keystore to close. No call may be in progress.
func (o *Owner) Close() error {
	o.replica.updateStatus(func(status *Status) { status.Keys, status.Commit = o.store.Usage().Keys, o.tail.Load().Commit })
	if errors.Is(context.Cause(o.ctx), errSplit) {
		o.replica.setRole(RoleWaiting, nil)
	} else if o.CheckLease() != nil {
		o.replica.hasReadError = errors.Is(context.Cause(o.ctx), keystore.ErrBadSector)
		o.replica.setRole(RoleWaiting, context.Cause(o.ctx))
	} else {
		timer := time.AfterFunc(baseRequestTimeout, func() { o.abort(context.DeadlineExceeded) })
		defer timer.Stop()
		if err := o.appendEntry(kindRelease, nil); err != nil {
			o.replica.config.Logger.Warn("cannot release the lease, so a standby waits until it lapses", "error", err)
		}
		o.replica.setRole(RoleWaiting, nil)
	}
	o.abort(context.Canceled)
	o.workers.Wait()
	return o.store.Close()
}

// appendState is keystore.Replicator.ReplicateState. It adds the position that the disk has reached with entries.
func (o *Owner) appendState(entries map[string][]byte) (map[string][]byte, error) {
	bodies := encodeLedger(entries, o.replica.config.limits.ledgerPartBytes)
	for index, body := range bodies {
		kind := kindLedgerPart
		if index == len(bodies)-1 {
			kind = kindLedger
		}
		if err := o.appendEntry(kind, body); err != nil {
			return nil, err
		}
	}
	return encodePosition(o.history, *o.tail.Load()), o.CheckLease()
}

// appendEntry returns nil once the bucket has the entry. It retries for as long as the lease lasts.
func (o *Owner) appendEntry(kind entryKind, body []byte) error {
	return o.appendPreparedEntry(kind, body, func(*entry) error { return nil })
}

// appendPreparedEntry is appendEntry that first passes the entry to prepare, and writes nothing if that fails.
func (o *Owner) appendPreparedEntry(kind entryKind, body []byte, prepare func(*entry) error) error {
	select {
	case o.lock <- struct{}{}:
		defer func() { <-o.lock }()
	case <-o.ctx.Done():
	}
	if err := o.CheckLease(); err != nil {
		return err
	}
	next, sentAt := o.replica.newEntry(*o.tail.Load(), kind, body), time.Now()
	next.StaleVersion, next.HasFullDisk = o.staleVersion.Load(), o.hasFullDisk.Load()
	if err := prepare(&next); err != nil {
		return err
	}
	for o.ctx.Err() == nil {
		switch err := o.replica.writeEntry(o.ctx, o.history, next); {
		case err == nil:
			switch kind {
			case kindRelease:
				o.abort(errors.New("it has released the lease"))
			case kindSplit:
				o.abort(errSplit)
			}
			o.tail.Store(&next.position)
			o.renewedAt.Store(&sentAt)
			return nil
		case errors.Is(err, bucket.ErrExists):
			o.abort(errors.New("another node has taken it"))
		case o.ctx.Err() == nil:
			o.replica.config.Logger.Warn("write to the bucket failed and will be retried", "error", err)
			sleep(o.ctx, o.replica.getPollPeriod())
		}
	}
	return o.CheckLease()
}

// newEntry returns the entry that follows previous.
func (r *Replica) newEntry(previous position, kind entryKind, body []byte) entry {
	next := position{Index: previous.Index + 1, Nonce: rand.Uint64(), Commit: previous.Commit, LogBytes: previous.LogBytes + int64(len(body))}
	if kind == kindCommit {
		next.Commit++
	}
	return entry{position: next, Kind: kind, PreviousNonce: previous.Nonce, Writer: r.writer, Lease: r.config.Lease, body: body}
}

// renewLease appends a heartbeat whenever a third of the lease has passed without an entry.
func (o *Owner) renewLease() {
	for o.ctx.Err() == nil {
		if remaining := o.replica.config.Lease/3 - time.Since(*o.renewedAt.Load()); remaining > 0 {
			sleep(o.ctx, remaining)
		} else {
			_ = o.appendEntry(kindHeartbeat, nil) // An error has ended o.ctx.
		}
	}
}

// watchLease ends the ownership when the lease expires, which also interrupts a write that hangs.
func (o *Owner) watchLease() {
	for o.CheckLease() == nil {
		sleep(o.ctx, min(o.getRemainingLease(), o.replica.getPollPeriod()))
	}
}
