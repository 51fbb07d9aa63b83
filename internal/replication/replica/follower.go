package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// maxReadWindow bounds the entries that a standby reads at once.
const maxReadWindow = 64

// NewCatchUpReads returns a bound on the parallel reads of replicas that are far behind. Those of many restores would otherwise
// queue at the bucket for longer than a lease. It does not apply to a replica that has to claim as soon as possible.
func NewCatchUpReads() *semaphore.Weighted { return semaphore.NewWeighted(2 * maxReadWindow) }

// follower reads the log into the keystore, until it can claim the lease.
type follower struct {
	*Replica
	history history
	// store is nil during a restore, and once an Owner has it. diskCommit is its last commit.
	store      *replicatedStore
	diskCommit keystore.Sequence
	// disk is the Replication of store.
	disk keystore.Replication
	// termID is that of the last claim that was read after the disk's position, or 0.
	termID uint64

	// last is the last entry that was read, and lastReadAt a time after its writer sent it.
	last       entry
	lastReadAt time.Time
	// complete is the last position outside a ledger checkpoint of several parts, and applied the one on the disk.
	complete, applied position
	pending           pendingChanges
	// fullDiskErr is the error of the last attempt to apply the pending changes, if the disk had no space for them.
	fullDiskErr error
}

// pendingChanges is what was read and not applied. The bucket has it too, so a crash loses nothing.
type pendingChanges struct {
	// records are those of the commits after follower.diskCommit, and have recordBytes bytes.
	records     [][]byte
	recordBytes int
	terms       keystore.Lineage
	// isBehind tells that another process has claimed the lease, and the disk had no space to record that.
	isBehind bool
	// ledger is the state entries up to follower.complete, and ledgerParts those after it.
	ledger, ledgerParts map[string][]byte
	// since is when the oldest was read.
	since time.Time
}

func (f *follower) followLog(ctx context.Context) (*Owner, error) {
	for window, readCount := 1, 0; ; {
		startedAt := time.Now()
		limited := f.limitWindow(ctx, window)
		isAtEnd, largestSize, err := f.readEntries(ctx, limited)
		// Near the end of a busy log, the probes of a large window would take longer than the next commit.
		if readCount += limited; limited == window && readCount > f.countEntriesPerPoll() {
			limited *= 2
		}
		window = min(limited, maxReadWindow, 1+f.config.limits.applyBytes/(1+2*largestSize))
		if f.last.Kind == kindSplit {
			return nil, cmp.Or(f.finishSplit(ctx, f.history, f.last.Children), errSplit)
		}
		// A reseed that an adoption has overtaken cannot finish, so its seal only holds the lease.
		if err == nil && f.last.Kind == kindSeal && f.history.Cluster == "" {
			return nil, errors.Join(errors.New(`the bucket is being reseeded; if that was interrupted, repeat "keysweep reseed"`), f.applyPending(ctx))
		}
		if err == nil {
			f.publishStatus(isAtEnd, startedAt)
			if err = f.tolerateFullDisk(f.applyIfDue(ctx, isAtEnd)); durable.IsFull(err) {
				isAtEnd, err = false, f.waitForSpace(ctx, err)
			}
			f.publishCounts()
		}
		if err == nil && isAtEnd {
			window, readCount = 1, 0
			var owner *Owner
			if owner, err = f.claimIfFree(ctx, startedAt); owner != nil {
				return owner, nil
			} else if err != nil {
				f.failedClaimAfter = f.last.position
			}
		}
		if errors.Is(err, errGap) || errors.Is(err, errOtherWriter) || errors.Is(err, keystore.ErrCorrupt) {
			err = f.skipToSnapshot(ctx, err)
		}
		if err != nil {
			return nil, err
		}
	}
}

// countEntriesPerPoll returns how many entries a paced owner may have written since the last poll, and 0 for any other.
// Reading those one by one takes half of the requests of a growing window, and no longer.
func (f *follower) countEntriesPerPoll() int {
	const otherEntries = 3
	if interval := f.config.Store.MinCommitInterval; interval > 0 {
		return int(f.getPollPeriod()/interval) + otherEntries
	}
	return 0
}

// tolerateFullDisk returns err, unless the pending changes lack only space and can stay in memory. The follower
// then goes on reading the log, so that it sees whether any other process takes the lease.
func (f *follower) tolerateFullDisk(err error) error {
	if !durable.IsFull(err) || f.pending.recordBytes >= f.config.limits.applyBytes {
		return err
	}
	// The new time delays the next attempt.
	f.fullDiskErr, f.pending.since = err, time.Now()
	return nil
}

// waitForSpace repeats applyPending for as long as err, its last result, is a lack of space. It
// keeps the pending changes, which a new follower would have to read from the bucket again.
func (f *follower) waitForSpace(ctx context.Context, err error) error {
	for durable.IsFull(err) {
		if f.setRole(RoleWaiting, err); !sleep(ctx, f.getPollPeriod()) {
			return ctx.Err()
		}
		err = f.applyPending(ctx)
	}
	return err
}

func (f *follower) publishStatus(isAtEnd bool, readAt time.Time) {
	if f.fullDiskErr != nil {
		f.setRole(RoleWaiting, f.fullDiskErr)
	} else if f.last.position != f.failedClaimAfter {
		f.setRole(RoleStandby, nil)
	}
	if f.publishCounts(); isAtEnd {
		f.updateStatus(func(status *Status) { status.CaughtUpAt, status.HasCaughtUp = readAt, true })
	}
}

func (f *follower) publishCounts() {
	f.updateStatus(func(status *Status) {
		status.Commit = f.last.Commit
		status.Keys, status.UnappliedCommits = f.store.Usage().Keys, uint64(max(f.last.Commit, f.diskCommit)-f.diskCommit)
	})
}

// readEntries reads up to window further entries. isAtEnd tells that the next one is absent. It waits out failures of the bucket.
func (f *follower) readEntries(ctx context.Context, window int) (isAtEnd bool, largestSize int, err error) {
	for {
		entries, errs := f.readWindow(ctx, window)
		for offset, next := range entries {
			if err = errs[offset]; err == nil {
				largestSize, err = max(largestSize, len(next.body)), f.acceptEntry(next)
			}
			if err != nil {
				break
			}
		}
		if errors.Is(err, bucket.ErrNotFound) {
			return true, largestSize, nil
		} else if err == nil || errors.Is(err, errGap) || errors.Is(err, errOtherWriter) || errors.Is(err, ErrRefused) || ctx.Err() != nil {
			return false, largestSize, err
		}
		f.setRole(RoleWaiting, err)
		f.publishCounts()
		// The disk may turn out to be the last copy of what was read.
		if err := f.applyPending(ctx); err != nil {
			return false, largestSize, err
		}
		sleep(ctx, f.getPollPeriod())
		window = 1
	}
}

// readWindow reads the next window entries in parallel.
func (f *follower) readWindow(ctx context.Context, window int) (entries []entry, errs []error) {
	entries, errs = make([]entry, window), make([]error, window)
	if permits := f.config.CatchUpReads; permits != nil && window > 1 && f.GetClaimPolicy() != ClaimWhenFree {
		if errs[0] = permits.Acquire(ctx, int64(window)); errs[0] != nil {
			return entries, errs
		}
		defer permits.Release(int64(window))
	}
	var reads sync.WaitGroup
	for offset := range entries {
		reads.Go(func() { entries[offset], errs[offset] = f.readEntry(ctx, f.history, f.last.Index+1+uint64(offset)) })
	}
	reads.Wait()
	return entries, errs
}

// limitWindow halves window until its last entry exists, and shows that the bodies up to it fit the memory for one read.
func (f *follower) limitWindow(ctx context.Context, window int) int {
	for ; window > 1; window /= 2 {
		last, err := f.readEntry(ctx, f.history, f.last.Index+uint64(window))
		if !isAnswer(err) {
			break
		} else if err == nil && last.LogBytes-f.last.LogBytes <= int64(f.config.limits.applyBytes/2) {
			return window
		}
	}
	return 1
}

// acceptEntry adds next to the pending changes.
func (f *follower) acceptEntry(next entry) error {
	// A void claim can stand at a pruned index. No entry continues it.
	if next.PreviousNonce != f.last.Nonce {
		return fmt.Errorf("%w: entry %d does not continue the one before", errGap, next.Index)
	}
	p := &f.pending
	switch next.Kind {
	case kindCommit:
		if next.Commit > f.diskCommit {
			p.records, p.recordBytes = append(p.records, next.body), p.recordBytes+len(next.body)
		} else if next.Commit == f.diskCommit && f.termID != 0 && f.termID != f.disk.Lineage.FindWriter(f.diskCommit) {
			return fmt.Errorf("%w: commit %d", errOtherWriter, f.diskCommit)
		}
	case kindLedger, kindLedgerPart:
		if p.ledgerParts == nil {
			p.ledgerParts = map[string][]byte{}
		}
		if err := decodeLedger(next.body, p.ledgerParts); err != nil {
			return err
		}
		if next.Kind == kindLedger {
			if p.ledger == nil {
				p.ledger = map[string][]byte{}
			}
			maps.Copy(p.ledger, p.ledgerParts)
			p.ledgerParts = nil
		}
	case kindClaim, kindSeal:
		if p.ledgerParts = nil; next.Kind == kindClaim && next.Writer != f.writer {
			p.isBehind = true
			if err := f.markBehind(); err != nil && !durable.IsFull(err) {
				return err
			}
		}
		if next.startsTerm() {
			if f.termID = next.Nonce; next.Commit >= f.diskCommit {
				p.terms = p.terms.AppendTerms(next.getTerm())
			}
		}
	case kindHeartbeat, kindRelease, kindSplit:
	default:
		return fmt.Errorf("%w: entry %d has the unknown kind %q; upgrade keysweep", ErrRefused, next.Index, next.Kind)
	}
	next.body = nil
	if f.last, f.lastReadAt = next, time.Now(); p.ledgerParts == nil {
		f.complete = next.position
	}
	if p.since.IsZero() {
		p.since = f.lastReadAt
	}
	return nil
}

// markBehind saves pendingChanges.isBehind.
func (f *follower) markBehind() (err error) {
	if f.pending.isBehind {
		err = ownership.MarkBehind(f.config.Directory, f.config.PeerID)
		f.pending.isBehind = err != nil
	}
	return err
}

// applyIfDue applies commits as soon as the log has no further ones, and other entries once a failover is likely. Neither then delays a claim.
func (f *follower) applyIfDue(ctx context.Context, isAtEnd bool) error {
	limits, silence := f.config.limits, time.Since(f.lastReadAt)
	hasNewCommits := len(f.pending.records) > 0 && f.fullDiskErr == nil
	isOverdue := f.pending.recordBytes >= limits.applyBytes || time.Since(f.pending.since) >= limits.applyDelay
	isDue := isOverdue || isAtEnd && (hasNewCommits || silence > f.last.Lease/2)
	if f.pending.since.IsZero() || !isDue {
		return nil
	}
	// A disk that is too full for its position cannot flush either.
	if err := f.applyPending(ctx); err != nil || f.applied != f.complete {
		return err
	}
	return f.store.WaitForFlushes(ctx)
}

// mayContinueTerm reports whether the last entry that was read is of this process's term, which it has not ended.
func (f *follower) mayContinueTerm() bool {
	return f.last.Writer == f.writer && f.last.Kind != kindRelease
}

// claimIfFree returns an Owner if the log was unchanged for its lease when a read at checkedAt found its end. Otherwise it waits for the next poll.
func (f *follower) claimIfFree(ctx context.Context, checkedAt time.Time) (*Owner, error) {
	// This process stopped announcing before it followed the log again.
	isFree := f.last.Kind == kindRelease || f.last.Writer == f.writer
	lapsesAt := f.lastReadAt.Add(f.last.Lease)
	isHeld := !isFree && checkedAt.Before(lapsesAt)
	if isHeld && !f.isAheadOfStaleOwner() && !f.canReplaceFullOwner() {
		f.markBlocked()
		f.waitForPoll(ctx, min(time.Until(lapsesAt), f.getPollPeriod()))
		return nil, ctx.Err()
	} else if delay := f.getPolicyDelay(checkedAt); delay > 0 {
		f.markBlocked()
		f.waitForPoll(ctx, delay)
		return nil, ctx.Err()
	}
	if isBehind, err := f.hasEntryAfter(ctx, f.history, f.last.Index); err != nil {
		return nil, err
	} else if isBehind {
		return nil, f.checkNextEntry(ctx)
	}
	if err := f.checkHistory(ctx, f.history); err != nil {
		return nil, err
	}
	if f.diskCommit > f.last.Commit {
		return nil, fmt.Errorf("%w: it ends at commit %d, and the disk at %d; %s", ErrRefused, f.last.Commit, f.diskCommit, reseedHint)
	}
	freeAt := lapsesAt
	if isFree {
		freeAt = f.lastReadAt
	}
	// An owner with a full disk still announces and takes removes. Any other process gets one lease to claim first.
	isFull, err := f.prepareDiskForClaim(ctx, f.mayContinueTerm() || checkedAt.Sub(freeAt) >= f.config.Lease)
	if err != nil {
		if err = f.tolerateFullDisk(err); err == nil {
			sleep(ctx, f.getPollPeriod())
		}
		return nil, cmp.Or(err, ctx.Err())
	}
	if err := f.checkLastEntry(ctx); err != nil {
		return nil, err
	}
	claim, sentAt := f.newEntry(f.last.position, kindClaim, nil), time.Now()
	// A full disk needs no term if no other process has written since its own.
	claim.ContinuesTerm = isFull && f.mayContinueTerm()
	if err := f.writeClaim(ctx, f.history, claim); errors.Is(err, errClaimLost) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if claim.startsTerm() {
		if err := f.store.AppendTerms(claim.getTerm()); err != nil {
			return nil, err
		}
	}
	f.store.AddUnsavedState(f.pending.ledger)
	owner := f.startOwner(f.history, f.store, claim.position, sentAt, isFull)
	f.store = nil
	// The previous owner may answer reads until its lease lapses.
	if isHeld && !sleep(ctx, time.Until(lapsesAt)) {
		owner.abort(ctx.Err())
	}
	if err := owner.CheckLease(); err != nil {
		return nil, errors.Join(err, owner.Close())
	}
	owner.startMaintenance()
	f.setRole(RoleOwner, nil)
	return owner, nil
}

// prepareDiskForClaim applies the pending changes and tests a write, because a node whose disk fails must not hold the lease.
func (f *follower) prepareDiskForClaim(ctx context.Context, acceptsFullDisk bool) (isFull bool, err error) {
	if err := f.applyChanges(ctx, acceptsFullDisk); err != nil {
		return false, err
	} else if len(f.store.ListDamage()) > 0 {
		return false, keystore.ErrCorrupt
	}
	switch err := f.store.WriteState(encodePosition(f.history, f.applied)); {
	case !durable.IsFull(err) || !acceptsFullDisk:
		return false, err
	case f.mayContinueTerm():
		return true, nil
	}
	// The claim would be of no use if its term could not be recorded.
	return true, f.store.AppendTerms()
}

// canReplaceFullOwner reports whether the owner refuses new keys for lack of space, and this disk would take them.
func (f *follower) canReplaceFullOwner() bool {
	return f.last.HasFullDisk && f.fullDiskErr == nil && !f.store.Usage().Overloaded
}

// isAheadOfStaleOwner reports whether the owner is stale, and this disk has published a later witness than the owner's.
func (f *follower) isAheadOfStaleOwner() bool {
	if f.last.StaleVersion == nil {
		return false
	}
	version, _, err := ownership.ReadVersion(f.config.Directory, f.config.PeerID)
	return err == nil && version > *f.last.StaleVersion
}

// checkLastEntry fails if the bucket has lost the last entry that was read, so that a claim would leave a gap.
func (f *follower) checkLastEntry(ctx context.Context) error {
	found, err := f.readEntry(ctx, f.history, f.last.Index)
	if isAnswer(err) && found.position != f.last.position {
		return fmt.Errorf("the bucket has lost entry %d", f.last.Index)
	}
	return err
}

// checkNextEntry returns errGap if the next entry is absent, although a later one exists.
func (f *follower) checkNextEntry(ctx context.Context) error {
	_, err := f.readEntry(ctx, f.history, f.last.Index+1)
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%w: entry %d is absent", errGap, f.last.Index+1)
	}
	return err
}

// skipToSnapshot restores the latest snapshot, if that resolves cause.
func (f *follower) skipToSnapshot(ctx context.Context, cause error) error {
	var after uint64
	if errors.Is(cause, errGap) {
		// The disk may turn out to be the last copy of what was read.
		if err := f.applyPending(ctx); err != nil {
			return errors.Join(cause, err)
		}
		after = f.last.Index
	}
	if err := f.checkHistory(ctx, f.history); err != nil {
		return errors.Join(cause, err)
	}
	latest, err := f.readSnapshot(ctx, f.history)
	if err != nil || latest.Position.Index <= after {
		return errors.Join(cause, err)
	}
	isInBucket, err := f.compareDisk(ctx, f.disk, f.diskCommit)
	if err != nil {
		return err
	}
	f.config.Logger.Info("restoring a snapshot", "cause", cause)
	return f.restoreSnapshot(ctx, original{isDisposable: isInBucket, lastCommit: f.diskCommit}, after)
}
