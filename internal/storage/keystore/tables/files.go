package tables

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
)

// yieldBytes is how much VerifyFile reads between two yields.
const yieldBytes = 512 << 10

// ListFiles returns the current tables, oldest first within each partition.
func (t *Store) ListFiles() (files []File) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, current := range &t.versions {
		for index := 0; current != nil && index < len(current.tables); index++ {
			files = append(files, current.tables[index].File)
		}
	}
	return files
}

// FoundFiles is the tables of a closed store that may be damaged.
type FoundFiles struct {
	Files []File
	// SkippedNames is the Pebble tables whose partition is unknown, because none of their rows is readable.
	SkippedNames []string
	// IsComplete tells that the manifest is readable, and that all its tables exist.
	IsComplete bool
	// hasAllFiles tells that for each prefix.
	hasAllFiles [statePrefix + 1]bool
}

// HasAllFilesOf reports whether the manifest shows that Files has every table of the partition index.
func (f *FoundFiles) HasAllFilesOf(index base.Partition) bool { return f.hasAllFiles[index] }

// FindFiles returns the tables of the manifest that exist. Without a manifest to trust it returns all tables of the directory.
func (t *Store) FindFiles() (found FoundFiles, err error) {
	names, err := t.directory.FS.List(t.directory.Path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return found, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !IsTable(name) })
	// Pebble takes a damaged manifest for an older one.
	if listed, err := t.listSavedFiles(); err == nil && (!t.isPebble.Load() || len(listed) == len(names)) {
		found.hasAllFiles = [statePrefix + 1]bool(slices.Repeat([]bool{true}, statePrefix+1))
		for _, file := range listed {
			if slices.Contains(names, file.Name) {
				found.Files = append(found.Files, file)
			} else {
				found.hasAllFiles[file.prefix] = false
			}
		}
		found.IsComplete = len(found.Files) == len(listed)
		return found, nil
	}
	for _, name := range names {
		if prefix, err := t.findPrefix(name); err == nil {
			found.Files = append(found.Files, File{Name: name, prefix: prefix})
		} else if durable.IsDataLoss(err) {
			found.SkippedNames = append(found.SkippedNames, name)
		} else {
			return found, err
		}
	}
	return found, nil
}

func (t *Store) findPrefix(name string) (prefix byte, err error) {
	if id, isValid := parseName(name); isValid {
		return id.prefix, nil
	}
	err = t.readUnlisted(File{Name: name}, func(opened *table) error {
		return opened.readPebble(func(reader *pebbletable.Reader) (err error) { prefix, err = reader.FindPrefix(); return err })
	})
	return prefix, err
}

// openUnlisted opens file anew, for reads that note no damage. The caller closes the result's file.
func (t *Store) openUnlisted(file File) (*table, error) {
	opened := t.newTable(file)
	opened.positions = keyspace.FullRange()
	var err error
	opened.file, err = t.directory.FS.Open(opened.path)
	return opened, err
}

func (t *Store) readUnlisted(file File, read func(*table) error) error {
	opened, err := t.openUnlisted(file)
	if err != nil {
		return err
	}
	defer opened.file.Close()
	return read(opened)
}

// VerifyFile checks the checksums of all blocks of file, and notes damage as any read does. It calls yield between short steps.
func (t *Store) VerifyFile(file File, yield func()) error {
	err := t.readUnlisted(file, func(opened *table) error {
		if opened.file = (&yieldingReader{File: opened.file, yield: yield}); opened.isPebble {
			return opened.readPebble((*pebbletable.Reader).VerifyBlocks)
		}
		var buffer []byte
		for offset := int64(0); offset < file.size; {
			_, size, err := opened.readFrame(offset)
			if err == nil {
				_, err = opened.readBlock(offset, size, &buffer)
			}
			if offset += size; err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		return nil
	} else if IsLost(err) {
		t.markDamaged(file, err)
	}
	return fmt.Errorf("verify %s: %w", t.directory.Join(file.Name), err)
}

// yieldingReader calls yield after every yieldBytes.
type yieldingReader struct {
	vfs.File
	yield     func()
	readBytes int
}

func (r *yieldingReader) ReadAt(block []byte, offset int64) (int, error) {
	if r.readBytes += len(block); r.readBytes >= yieldBytes {
		r.readBytes = 0
		r.yield()
	}
	return r.File.ReadAt(block, offset)
}
