package keystore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableStore is the Pebble database, which it reopens after a write error.
type tableStore struct {
	directory directory
	scratch   directory
	logger    *slog.Logger
	// changed is notified when a compaction ends, a table is deleted or the fence trips.
	changed signal

	// mutex is held for reading while db is in use, and for writing while it is replaced.
	mutex sync.RWMutex
	// db is nil if it is closed or could not be opened. The fence's cause tells which.
	db    *pebble.DB
	fence *fence
	// snapshots is the set of the open *pebble.Snapshot values of db.
	snapshots sync.Map
}

// open opens the database behind a new fence, with configure applied to the options.
func (t *tableStore) open(configure func(*pebble.Options)) (err error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	t.fence = &fence{ctx, func(cause error) { cancel(cause); t.changed.notify() }, t.logger}
	options := newPebbleOptions(t.directory.fs)
	t.fence.install(options)
	options.EventListener.CompactionEnd = func(pebble.CompactionInfo) { t.changed.notify() }
	options.EventListener.TableDeleted = func(pebble.TableDeleteInfo) { t.changed.notify() }
	configure(options)
	t.db, err = pebble.Open(t.directory.path, options)
	if err = cmp.Or(t.fence.getFailure(), err); err != nil {
		t.fence.trip(err)
		_ = t.closeDatabase()
	}
	return err
}

// create makes an empty database and leaves it closed.
func (t *tableStore) create() error {
	if err := t.open(func(*pebble.Options) {}); err != nil {
		return err
	}
	return t.close()
}

// reopen opens the existing database. If the disk refuses writes, it opens it
// for reading behind a tripped fence, and returns the error.
func (t *tableStore) reopen() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The fence has tripped, so Close only repeats its cause.
	_ = t.closeDatabase()
	err := t.rewriteManifests()
	if err == nil {
		err = t.open(func(options *pebble.Options) { options.ErrorIfNotExists = true })
	}
	if err != nil {
		err = fmt.Errorf("open tables: %w", err)
		_ = t.open(func(options *pebble.Options) { options.ReadOnly = true })
		t.fence.trip(err)
	}
	return err
}

// rewriteManifests makes durable what Pebble is about to read. After a kill or a
// failed fsync the last edit may exist in the page cache only, and Pebble would
// delete the tables that it replaces.
func (t *tableStore) rewriteManifests() error {
	names, err := t.directory.fs.List(t.directory.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		content, err := t.directory.readFile(name)
		if err != nil {
			return err
		}
		if err := t.directory.writeFile(name, content); err != nil {
			return err
		}
	}
	return nil
}

// getFailure returns the error that stopped writes, or nil.
func (t *tableStore) getFailure() error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.fence.getFailure()
}

// read calls operation, which must not wait for other work, with the open database.
func (t *tableStore) read(operation func(*pebble.DB) error) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.db == nil {
		return t.fence.getFailure()
	}
	return operation(t.db)
}

// write is read for an operation whose failure trips the fence.
func (t *tableStore) write(operation func(context.Context, *pebble.DB) error) error {
	return t.read(func(db *pebble.DB) error {
		return t.fence.attempt(func() error { return operation(t.fence.ctx, db) })
	})
}

// ingest atomically and durably applies the rows that fill writes in order.
func (t *tableStore) ingest(fill func(*sstable.Writer) error) error {
	name, err := writeTable(t.scratch, fill)
	if err == nil {
		err = t.write(func(ctx context.Context, db *pebble.DB) error { return db.Ingest(ctx, []string{t.scratch.join(name)}) })
	}
	if err != nil {
		_ = t.scratch.removeFile(name)
	}
	return err
}

// writeTable creates a table in scratch. It returns the file's name even with an error.
func writeTable(scratch directory, fill func(*sstable.Writer) error) (name string, err error) {
	name = rand.Text() + ".sst"
	if err := scratch.create(); err != nil {
		return name, err
	}
	file, err := scratch.fs.Create(scratch.join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return name, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	options := newPebbleOptions(scratch.fs).MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return name, errors.Join(fill(table), table.Close())
}

// compactShard rewrites a shard's tables without their deleted rows.
func (t *tableStore) compactShard(index shardIndex) error {
	return t.write(func(ctx context.Context, db *pebble.DB) error {
		return db.Compact(ctx, []byte{byte(index)}, []byte{byte(index) + 1}, false)
	})
}

func (t *tableStore) close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	err := t.closeDatabase()
	if t.fence.ctx.Err() != nil {
		// The failure was reported when it happened, and Close has nothing to save.
		err = nil
	}
	t.fence.trip(ErrClosed)
	return err
}

func (t *tableStore) closeDatabase() error {
	if t.db == nil {
		return nil
	}
	for snapshot := range t.snapshots.Range {
		_ = snapshot.(*pebble.Snapshot).Close()
	}
	t.snapshots.Clear()
	db := t.db
	t.db = nil
	return db.Close()
}
