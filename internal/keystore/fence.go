package keystore

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// fence isolates one pebble.DB from the disk after its first write error.
//
// Pebble exits or panics when it cannot write its MANIFEST or sync its
// directory, and retries a failed compaction without a delay. Behind a tripped
// fence it changes no file and starts no compaction, as if it had crashed, but it
// still serves reads. Because the fence hides errors from Pebble, an operation
// has succeeded only if the fence has not tripped by its end.
type fence struct {
	// ctx is cancelled, with the first error as its cause, by trip.
	ctx    context.Context
	trip   func(error)
	logger *slog.Logger
}

// install routes the errors, the file operations and the compactions of options through f.
func (f *fence) install(options *pebble.Options) {
	options.Logger = f
	options.FS = fencedFS{options.FS, f}
	options.EventListener = &pebble.EventListener{
		BackgroundError: f.trip,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { f.Errorf("%s", info) },
	}
	// This is the default scheduler without its 100 ms ticker, which an idle store must not run.
	options.Experimental.CompactionScheduler = fencedScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), f}
}

// getFailure returns the error that tripped f, or nil.
func (f *fence) getFailure() error { return context.Cause(f.ctx) }

// attempt runs operation unless f has tripped, trips f if it fails, and returns getFailure.
func (f *fence) attempt(operation func() error) error {
	if f.ctx.Err() == nil {
		if err := operation(); err != nil {
			f.trip(err)
		}
	}
	return f.getFailure()
}

// hideFailure is attempt that reports success.
func (f *fence) hideFailure(operation func() error) error {
	_ = f.attempt(operation)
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
}

func (fs fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		if err := fs.fence.getFailure(); err != nil {
			return nil, err
		}
		return fs.FS.Create(name, category)
	}
	file := vfs.NewMemFile(nil)
	err := fs.fence.hideFailure(func() error {
		created, err := fs.FS.Create(name, category)
		if err != nil {
			return err
		}
		file = created
		// Pebble syncs the directory only after it has also created the marker file that names a new MANIFEST.
		return directory{fs.FS, fs.PathDir(name)}.sync()
	})
	return fencedFile{file, fs.fence}, err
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

// Lock does nothing, because the store has its own lock and must reopen on a read-only disk.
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
	if c.fence.ctx.Err() != nil {
		return 0
	}
	return c.DBForCompaction.GetAllowedWithoutPermission()
}
