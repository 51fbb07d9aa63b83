package pebbledb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// fence isolates one pebble.DB from the disk after its first write error.
//
// Pebble exits or panics when it cannot write its WAL or MANIFEST or sync its
// directory, and retries a failed compaction without a delay. Behind a tripped
// fence it changes no file, as if it had crashed, but it still serves reads.
type fence struct {
	// ctx is cancelled, with the first error as its cause, by trip.
	ctx    context.Context
	trip   func(error)
	logger *slog.Logger
	// isStalled tells that a write waits for a flush or a compaction.
	isStalled atomic.Bool
}

// install routes the errors, the file operations and the compactions of options through f.
func (f *fence) install(options *pebble.Options) {
	fs := fencedFS{FS: options.FS, fence: f}
	if !options.DisableWAL {
		fs.overflow = vfs.NewMem()
	}
	options.Logger, options.FS = f, fs
	listener := cmp.Or(options.EventListener, new(pebble.EventListener))
	reportCorruption := listener.DataCorruption
	listener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		// Every read of a bad sector is reported.
		if !errors.Is(info.Details, syscall.EIO) {
			f.logger.Error("table is damaged", "file", info.Path, "error", info.Details.Error())
		}
		if reportCorruption != nil {
			reportCorruption(info)
		}
	}
	listener.BackgroundError = f.recordError
	listener.WriteStallBegin = func(pebble.WriteStallBeginInfo) { f.isStalled.Store(true) }
	listener.WriteStallEnd = func() { f.isStalled.Store(false) }
	options.EventListener = listener
	// This is the default scheduler without its 100 ms ticker, which an idle store must not run.
	options.Experimental.CompactionScheduler = fencedScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), f}
}

// getFailure returns the error that tripped f, or nil.
func (f *fence) getFailure() error { return context.Cause(f.ctx) }

// recordError trips f, unless err is nil or about a damaged table, which leaves the other tables writable.
func (f *fence) recordError(err error) {
	if err != nil && !pebble.IsCorruptionError(err) {
		f.trip(err)
	}
}

// hideFailure runs operation unless f has tripped, trips f if it fails, and reports success.
func (f *fence) hideFailure(operation func() error) error {
	if f.ctx.Err() == nil {
		f.recordError(operation())
	}
	return nil
}

func (f *fence) Infof(string, ...any) {}

func (f *fence) Errorf(format string, args ...any) {
	f.logger.Error("Pebble reported an error", "error", fmt.Sprintf(format, args...))
}

func (f *fence) Fatalf(format string, args ...any) { f.trip(fmt.Errorf(format, args...)) }

// fencedFS hides the write errors of every file but tables, for which Pebble handles them.
type fencedFS struct {
	vfs.FS
	fence *fence
	// overflow takes the tables that are created behind the tripped fence, so that the flush
	// of a memtable ends, and with it a stalled write. It is nil if memtables are unused.
	overflow *vfs.MemFS
}

func (fs fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	create := func() (vfs.File, error) { return fs.FS.Create(name, category) }
	switch failure := fs.fence.getFailure(); {
	case !IsTable(name):
		return fs.createFenced(name, create)
	case failure == nil:
		return create()
	case fs.overflow != nil:
		return fs.overflow.Create(fs.PathBase(name), category)
	default:
		return nil, failure
	}
}

func (fs fencedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.createFenced(newName, func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs fencedFS) createFenced(name string, create func() (vfs.File, error)) (vfs.File, error) {
	file := vfs.NewMemFile(nil)
	err := fs.fence.hideFailure(func() error {
		created, err := create()
		if err != nil {
			return err
		}
		file = created
		// Pebble syncs the directory only after it has also created the marker file that names a new MANIFEST.
		return durable.Directory{FS: fs.FS, Path: fs.PathDir(name)}.Sync()
	})
	return fencedFile{file, fs.fence}, err
}

func (fs fencedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if fs.overflow != nil {
		if file, err := fs.overflow.Open(fs.PathBase(name)); err == nil {
			return file, nil
		}
	}
	return fs.FS.Open(name, options...)
}

func (fs fencedFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fencedFile{file, fs.fence}, nil
}

func (fs fencedFS) Remove(name string) error {
	if fs.fence.ctx.Err() != nil {
		return nil
	}
	return fs.FS.Remove(name)
}

func (fs fencedFS) Rename(oldName, newName string) error {
	return fs.fence.hideFailure(func() error { return fs.FS.Rename(oldName, newName) })
}

// List hides its error because pebble.Open calls it after it has started compactions, which it would not stop.
func (fs fencedFS) List(name string) (names []string, err error) {
	if names, err = fs.FS.List(name); err != nil {
		fs.fence.trip(err)
	}
	return names, nil
}

// Lock does nothing, because the caller has its own lock and must reopen on a read-only disk.
func (fencedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type fencedFile struct {
	vfs.File
	fence *fence
}

func (f fencedFile) Write(content []byte) (int, error) {
	return len(content), f.fence.hideFailure(func() error {
		_, err := f.File.Write(content)
		return err
	})
}

func (f fencedFile) Sync() error     { return f.fence.hideFailure(f.File.Sync) }
func (f fencedFile) SyncData() error { return f.fence.hideFailure(f.File.SyncData) }

func (f fencedFile) SyncTo(length int64) (fullSync bool, err error) {
	return false, f.fence.hideFailure(func() error {
		_, err := f.File.SyncTo(length)
		return err
	})
}

func (f fencedFile) Close() error {
	f.fence.recordError(f.File.Close())
	return nil
}

type fencedScheduler struct {
	pebble.CompactionScheduler
	fence *fence
}

func (s fencedScheduler) Register(goroutineCount int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, fencedCompactor{db, s.fence})
}

type fencedCompactor struct {
	pebble.DBForCompaction
	fence *fence
}

func (c fencedCompactor) GetAllowedWithoutPermission() int {
	if c.fence.ctx.Err() != nil && !c.fence.isStalled.Load() {
		return 0
	}
	return c.DBForCompaction.GetAllowedWithoutPermission()
}
