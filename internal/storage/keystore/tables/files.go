package tables

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// File is a table file. It holds rows of one partition, or state entries.
type File struct {
	Name string
	// prefix is the first byte of its rows.
	prefix byte
}

func formatTableName(fileNumber fmt.Stringer) string { return fileNumber.String() + ".sst" }

// IsDamage reports whether err is about a table whose content is wrong, which no retry cures.
func IsDamage(err error) bool { return pebble.IsCorruptionError(err) && !IsUnreadable(err) }

func (t *Store) markDamaged(prefix byte) {
	t.damaged[prefix].Store(true)
	t.notify()
}

// IsDamaged reports whether a read has met a damaged table of a partition. Replace clears it.
func (t *Store) IsDamaged(index base.Partition) bool { return t.damaged[index].Load() }

// ListFiles returns the current tables.
func (t *Store) ListFiles() (files []File, err error) {
	err = t.read(func(db *pebbledb.DB) error {
		levels, err := db.SSTables()
		for _, table := range slices.Concat(levels...) {
			files = append(files, File{formatTableName(table.BackingSSTNum), table.Smallest.UserKey[0]})
		}
		return err
	})
	return files, err
}

// ListManifestFiles returns the tables that the MANIFEST of the closed database names. It has no table files yet, and they are among candidates.
func (t *Store) ListManifestFiles(candidates []string) ([]File, error) {
	// Pebble opens only if a file of each name exists.
	for _, name := range candidates {
		if !pebbledb.IsTable(name) {
			continue
		}
		placeholder, err := t.directory.FS.Create(t.directory.Join(name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		_ = placeholder.Close()
		defer func() { _ = t.directory.RemoveFile(name) }()
	}
	return t.readManifest()
}

// readManifest is ListFiles for the closed database.
func (t *Store) readManifest() ([]File, error) {
	if err := t.open(func(options *pebble.Options) { options.ReadOnly, options.DisableConsistencyCheck = true, true }); err != nil {
		return nil, err
	}
	files, err := t.ListFiles()
	return files, errors.Join(err, t.Close())
}

// FoundFiles is the tables of a closed database that may be damaged.
type FoundFiles struct {
	Files []File
	// SkippedNames is the tables whose partition is unknown, because none of their rows is readable.
	SkippedNames []string
	// IsComplete tells that the MANIFEST is readable and names exactly Files.
	IsComplete bool
	// missing is the result of findMissingFiles, unless IsComplete is set.
	missing []File
}

// FindFiles returns the tables of the directory. It uses the MANIFEST only if that agrees with the directory.
func (t *Store) FindFiles() (found FoundFiles, err error) {
	names, err := t.directory.FS.List(t.directory.Path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return found, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !pebbledb.IsTable(name) })
	if files, err := t.readManifest(); err == nil && len(files) == len(names) && !slices.ContainsFunc(files, func(file File) bool { return !slices.Contains(names, file.Name) }) {
		return FoundFiles{Files: files, IsComplete: true}, nil
	}
	found.missing = t.findMissingFiles(names)
	for _, name := range names {
		rows := t.openCursor(File{Name: name}, durable.IsDataLoss)
		if prefix, hasRow := rows.findPrefix(); hasRow {
			found.Files = append(found.Files, File{name, prefix})
		} else {
			found.SkippedNames = append(found.SkippedNames, name)
		}
		if err := rows.close(); err != nil {
			return found, err
		}
	}
	return found, nil
}

// VerifyFile checks the checksums of all blocks of file, and notes damage as any read does. It calls yield between short steps.
func (t *Store) VerifyFile(file File, yield func()) error {
	reader, err := t.openReader(file.Name, func(opened vfs.File) vfs.File { return &yieldingReader{File: opened, yield: yield} })
	if err == nil {
		err = reader.ValidateBlockChecksums()
		_ = reader.Close()
	}
	if err == nil {
		return nil
	} else if IsLost(err) {
		t.markDamaged(file.prefix)
	}
	return fmt.Errorf("verify %s: %w", t.directory.Join(file.Name), err)
}

// yieldingReader calls yield before every yieldReads reads.
type yieldingReader struct {
	vfs.File
	yield     func()
	readCount int
}

const yieldReads = 64

func (r *yieldingReader) ReadAt(block []byte, offset int64) (int, error) {
	if r.readCount++; r.readCount%yieldReads == 0 {
		r.yield()
	}
	return r.File.ReadAt(block, offset)
}

func (t *Store) openReader(name string, wrapFile func(vfs.File) vfs.File) (*sstable.Reader, error) {
	file, err := t.directory.FS.Open(t.directory.Join(name))
	if err != nil {
		return nil, err
	}
	var reader *sstable.Reader
	readable, err := sstable.NewSimpleReadable(wrapFile(file))
	if err == nil {
		reader, err = sstable.NewReader(context.Background(), readable, newPebbleOptions(t.directory.FS).MakeReaderOptions())
	}
	if err != nil {
		_ = file.Close()
	}
	return reader, err
}

// IsLost reports whether err means that content of a file is wrong or absent.
func IsLost(err error) bool {
	return IsDamage(err) || errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF)
}
