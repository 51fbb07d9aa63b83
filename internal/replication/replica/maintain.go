package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const (
	// keysPerLogEntry and storeBytesPerLogByte scale the log between two snapshots, so that replaying it takes about as long as a download.
	keysPerLogEntry      = 3000
	storeBytesPerLogByte = 8
	// leasesPerHistoryCheck is the period of the check that the bucket was not emptied, in leases.
	leasesPerHistoryCheck = 4
	// probeFile exists for a moment during each check of the disk.
	probeFile = "probe.tmp"
)

// startMaintenance starts the snapshots, the pruning and the checks.
func (o *Owner) startMaintenance() {
	o.workers.Go(func() { o.runSnapshots(o.ctx, o.store) })
	o.workers.Go(func() { o.runChecks(o.ctx, o.store) })
}

// runChecks saves the disk's position, so that a restart reads little of the log, and ends the ownership of a failing disk or a replaced bucket.
func (o *Owner) runChecks(ctx context.Context, store *keystore.Store) {
	lease := o.replica.config.Lease
	for checkedAt := time.Now(); sleep(ctx, lease/3); {
		// A full disk still takes removes, and its earlier position stays valid.
		if err := cmp.Or(store.WriteState(nil), o.replica.checkFileCreation()); err != nil && !durable.IsFull(err) && !errors.Is(err, keystore.ErrClosed) {
			o.abort(err)
		} else if err == nil && !store.Usage().Overloaded {
			o.hasFullDisk.Store(false)
		}
		if time.Since(checkedAt) >= leasesPerHistoryCheck*lease {
			checkedAt = time.Now()
			if err := o.replica.checkHistory(ctx, o.history); errors.Is(err, ErrRefused) || errors.Is(err, errHistoryReplaced) {
				o.abort(err)
			}
		}
	}
}

// checkFileCreation fails if the disk creates no file. An idle keystore only appends, and would notice that at a later flush.
func (r *Replica) checkFileCreation() error {
	directory := r.config.Directory
	file, err := directory.FS.Create(directory.Join(probeFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), directory.FS.Remove(directory.Join(probeFile)))
}

func (o *Owner) runSnapshots(ctx context.Context, store *keystore.Store) {
	u := &uploader{Replica: o.replica, history: o.history, store: store}
	var checkedAt time.Time
	for delay := o.replica.getPollPeriod(); sleep(ctx, delay); {
		var err error
		if u.previous.Position.Index == 0 {
			u.previous, err = o.replica.readSnapshot(ctx, o.history)
			u.checkedIndex = u.previous.Position.Index
		} else if u.needsFullSnapshot.Load() || u.isSnapshotDue(*o.tail.Load()) {
			err = o.takeSnapshot(ctx, u)
		} else if time.Since(checkedAt) >= u.config.Lease {
			checkedAt, err = time.Now(), u.checkLog(ctx, o.tail.Load().Index)
		}
		if delay = o.replica.getPollPeriod(); errors.Is(err, keystore.ErrCorrupt) {
			o.abort(fmt.Errorf("%w: %w", errStoreDamaged, err))
		} else if err != nil && ctx.Err() == nil && !errors.Is(err, keystore.ErrClosed) {
			o.replica.config.Logger.Warn("snapshot failed and will be retried", "error", err)
			delay = 2 * o.replica.config.Lease
		}
	}
}

// checkLog asks for a snapshot if the bucket has lost an entry up to the index tail, because no other node can get past that gap.
func (u *uploader) checkLog(ctx context.Context, tail uint64) error {
	indexes, err := u.listIndexes(ctx, u.history, logObjects, u.checkedIndex-1)
	if err != nil {
		return err
	}
	if offset := tail - u.checkedIndex; offset >= uint64(len(indexes)) || indexes[offset] != tail {
		u.config.Logger.Error("the bucket has lost entries of its log, and a snapshot replaces them", "first", u.checkedIndex, "last", tail)
		u.needsFullSnapshot.Store(true)
	}
	u.checkedIndex = tail
	return nil
}

func (u *uploader) isSnapshotDue(tail position) bool {
	usage, limits, previous := u.store.Usage(), u.config.limits, u.previous.Position
	return tail.LogBytes-previous.LogBytes >= max(limits.minSnapshotBytes, usage.DiskBytes/storeBytesPerLogByte) ||
		tail.Index-previous.Index >= limits.minSnapshotEntries+uint64(usage.Keys/keysPerLogEntry)
}

// takeSnapshot uploads a snapshot, and prunes what neither it nor the previous one needs.
func (o *Owner) takeSnapshot(ctx context.Context, u *uploader) error {
	// The heartbeat gives the snapshot an index that no earlier attempt had.
	if err := o.appendEntry(kindHeartbeat, nil); err != nil {
		return err
	}
	at, startedAt := *o.tail.Load(), time.Now()
	if err := u.store.WriteState(nil); err != nil {
		return err
	}
	next, err := u.uploadSnapshot(ctx, at)
	if err != nil {
		return err
	}
	previous := u.previous
	u.setPrevious(next)
	u.config.Logger.Info("snapshot uploaded", "entry", at.Index, "files", len(next.Files), "duration", time.Since(startedAt).Round(time.Millisecond))
	// This proves that every later owner starts from the new snapshot, and so reuses no chunk that is deleted below.
	if err := o.appendEntry(kindHeartbeat, nil); err != nil {
		return err
	}
	return u.pruneHistory(ctx, u.history, min(next.LogStart, cmp.Or(o.firstUncopiedIndex.Load(), next.LogStart)), at.Index, previous, next)
}

// pruneHistory deletes the entries below logStart other than claims, and the snapshots and chunks up to the index lastSnapshot other than those of kept.
func (r *Replica) pruneHistory(ctx context.Context, h history, logStart, lastSnapshot uint64, kept ...snapshot) error {
	isKept := map[string]bool{}
	for _, needed := range kept {
		isKept[h.getObjectName(snapshotObjects, needed.Position.Index)] = true
		for _, file := range needed.Files {
			for _, part := range file.Chunks {
				isKept[h.getPrefix(chunkObjects)+part.Name] = true
			}
		}
	}
	fences, err := r.client.listObjects(ctx, h.getPrefix(fenceObjects))
	for _, fence := range fences {
		isKept[h.getPrefix(logObjects)+strings.TrimPrefix(fence, h.getPrefix(fenceObjects))] = true
	}
	for _, class := range []struct {
		objects string
		end     uint64
	}{{snapshotObjects, lastSnapshot + 1}, {chunkObjects, lastSnapshot + 1}, {logObjects, logStart}} {
		var names []string
		if err == nil {
			names, err = r.client.listObjects(ctx, h.getPrefix(class.objects))
		}
		if end := h.getObjectName(class.objects, class.end); err == nil {
			err = r.client.deleteObjects(ctx, slices.DeleteFunc(names, func(name string) bool { return name >= end || isKept[name] }))
		}
	}
	if err != nil {
		return fmt.Errorf("prune: %w", err)
	}
	return nil
}
