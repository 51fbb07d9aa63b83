// Package pebbledb opens Pebble databases that report a failing disk as an error, and never exit the process.
package pebbledb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// DB is a Pebble database that stops writing at its first write error, and still serves reads.
// Pebble does not see that error, so every write must go through Write. Opening it again resumes writing.
type DB struct {
	*pebble.DB
	fence *fence
}

// Open opens the database in directory, which the caller has locked. It modifies
// options. onFailure is called, possibly many times, once writes have stopped.
func Open(directory durable.Directory, options *pebble.Options, logger *slog.Logger, onFailure func()) (*DB, error) {
	if !options.ReadOnly {
		if err := rewriteManifests(directory); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	f := &fence{ctx: ctx, trip: func(cause error) { cancel(cause); onFailure() }, logger: logger}
	options.FS = directory.FS
	f.install(options)
	db, err := pebble.Open(directory.Path, options)
	if err = cmp.Or(f.getFailure(), err); err != nil {
		if cancel(err); db != nil {
			_ = db.Close()
		}
		return nil, err
	}
	return &DB{db, f}, nil
}

// GetFailure returns the error that stopped writes, or nil.
func (d *DB) GetFailure() error { return d.fence.getFailure() }

// Write runs operation unless writes have stopped, and returns nil only if all that it wrote reached the file system.
func (d *DB) Write(operation func(context.Context) error) (err error) {
	if d.GetFailure() == nil {
		err = operation(d.fence.ctx)
		d.fence.recordError(err)
	}
	return cmp.Or(d.GetFailure(), err)
}

// Close closes the database. It does not repeat the error that stopped writes.
func (d *DB) Close() error {
	if err := d.DB.Close(); d.GetFailure() == nil {
		return err
	}
	return nil
}

// IsTable reports whether name is that of a table file.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// rewriteManifests makes durable what Pebble is about to read. After a kill or a
// failed fsync the last edit may exist in the page cache only, and Pebble would
// delete the tables that it replaces.
func rewriteManifests(directory durable.Directory) error {
	return visitManifests(directory, directory.WriteFile)
}

// CheckManifests returns an error that names a MANIFEST with a damaged or torn
// record. Pebble silently ignores such a record and all later ones.
func CheckManifests(directory durable.Directory) error {
	return visitManifests(directory, func(name string, content []byte) error {
		for records := record.NewReader(bytes.NewReader(content), 0); ; {
			edit, err := records.Next()
			if errors.Is(err, io.EOF) && len(content) > 0 {
				return nil
			} else if err == nil {
				_, err = io.Copy(io.Discard, edit)
			}
			if err != nil {
				return fmt.Errorf("%s is damaged: %w", directory.Join(name), err)
			}
		}
	})
}

func visitManifests(directory durable.Directory, visit func(name string, content []byte) error) error {
	names, err := directory.FS.List(directory.Path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		content, err := directory.ReadFile(name)
		if err != nil {
			return err
		}
		if err := visit(name, content); err != nil {
			return err
		}
	}
	return nil
}
