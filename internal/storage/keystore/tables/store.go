// Package tables owns the keystore's flushed rows: for each partition a list of immutable sorted files, which merge in tiers.
//
// A row has the sequence that saved it, so it is written once, and is live unless a table deletes it.
// One manifest lists all tables, and is replaced whole. journal/design/keystore-tables.md has the reasons.
package tables

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// ErrClosed is returned while the store is not open.
var ErrClosed = errors.New("keystore is closed")

// Config configures a Store.
type Config struct {
	Layout base.Layout
	// Directory has the tables, which are built in Scratch.
	Directory, Scratch durable.Directory
	Logger             *slog.Logger
	// Notify is called when a table is added, removed or found damaged.
	Notify func()
	// RequireFormat precedes the replacement of a Pebble database's manifest, after which earlier releases must refuse the store.
	RequireFormat func() error
}

// Store is the tables. It is safe for concurrent use, but Close must follow the end of all writes and merges.
type Store struct {
	config    Config
	directory durable.Directory
	// damaged tells, for each prefix, that a read has met a damaged table.
	damaged [statePrefix + 1]atomic.Bool
	// hasBadSector limits the log to one such error.
	hasBadSector atomic.Bool
	// isPebble tells that the durable list of the tables is still that of a Pebble database.
	isPebble   atomic.Bool
	lastNumber atomic.Uint64
	diskBytes  atomic.Int64

	// manifestLock guards the next group. It is a channel because it is held during I/O, and is taken before mutex.
	manifestLock chan struct{}
	manifest     []byte
	// isManifestUncertain tells that the disk may have a manifest whose write failed, and which lists the last of orphans.
	isManifestUncertain bool
	orphans             []string

	mutex sync.Mutex
	// versions is replaced under both locks. Its elements are nil while the store is closed.
	versions  [statePrefix + 1]*version
	snapshots map[*Snapshot]struct{}
	isMerging [base.PartitionCount]bool
	// fullMergeTimes is when each partition was last merged whole, or opened.
	fullMergeTimes [base.PartitionCount]time.Time
}

// version is the tables of one prefix, oldest first. It keeps their files until its last release.
type version struct {
	tables         []*table
	referenceCount atomic.Int32
}

func newVersion(tables []*table) *version {
	created := &version{tables: tables}
	created.referenceCount.Store(1)
	for _, listed := range tables {
		listed.referenceCount.Add(1)
	}
	return created
}

func (v *version) acquire() *version {
	v.referenceCount.Add(1)
	return v
}

// release does nothing for nil.
func (v *version) release() {
	if v != nil && v.referenceCount.Add(-1) == 0 {
		for _, listed := range v.tables {
			listed.release()
		}
	}
}

// New returns a closed store.
func New(config Config) *Store {
	return &Store{config: config, directory: config.Directory, manifestLock: make(chan struct{}, 1), snapshots: map[*Snapshot]struct{}{}}
}

// listSavedFiles returns the tables that the manifest names, or else those of a Pebble database.
func (t *Store) listSavedFiles() (files []File, err error) {
	if files, err = t.readManifest(); !errors.Is(err, os.ErrNotExist) {
		return files, err
	}
	t.isPebble.Store(true)
	found, err := pebbletable.ListFiles(t.directory, t.config.Logger)
	if err != nil {
		return nil, fmt.Errorf("%s is missing, and so are the tables of an earlier format: %w", t.directory.Join(manifestName), err)
	}
	for _, file := range found {
		files = append(files, File{Name: file.Name, prefix: file.Prefix, size: file.Size, positions: file.Positions, greatestSequence: math.MaxUint64, hasHeader: file.HasHeader})
	}
	return files, nil
}

// CheckPebbleManifests returns an error if the store is a Pebble database with a damaged manifest.
// Pebble takes that for an older one, which makes other files appear to be missing.
func (t *Store) CheckPebbleManifests() error {
	if !t.isPebble.Load() {
		return nil
	}
	return pebbledb.CheckManifests(t.directory)
}

// Open opens the tables without changing a file. It precedes all concurrent use. After an error the caller closes the store.
func (t *Store) Open() error {
	files, err := t.listSavedFiles()
	var lists [statePrefix + 1][]*table
	for index := 0; index < len(files) && err == nil; index++ {
		var opened *table
		if opened, err = t.openListedTable(files[index]); err == nil {
			lists[opened.prefix] = append(lists[opened.prefix], opened)
			t.lastNumber.Store(max(t.lastNumber.Load(), opened.id.number))
		}
	}
	for prefix, listed := range lists {
		t.versions[prefix] = newVersion(listed)
	}
	for index := range base.Partition(base.PartitionCount) {
		if t.fullMergeTimes[index] = time.Now(); err == nil && t.isPebble.Load() {
			var header *Header
			header, err = t.ReadHeader(index)
			for _, listed := range lists[index] {
				listed.greatestSequence = header.FlushedCommit
			}
		}
	}
	return err
}

// RemoveOrphans removes the files that a crash has left. Those of a Pebble database go once it is replaced. It precedes all writes.
func (t *Store) RemoveOrphans() error {
	names, err := t.directory.FS.List(t.directory.Path)
	used := map[string]bool{manifestName: true, nextManifestName: true}
	for _, file := range t.ListFiles() {
		used[file.Name] = true
	}
	if t.orphans = slices.DeleteFunc(names, func(name string) bool { return used[name] }); err != nil || len(t.orphans) == 0 || t.isPebble.Load() {
		return err
	}
	// After a kill the manifest's name may exist in the page cache only.
	if err := t.directory.Sync(); err != nil {
		return err
	}
	t.removeOrphans()
	return nil
}

// acquireVersion returns the tables of prefix, which the caller releases. snapshot may be nil.
func (t *Store) acquireVersion(prefix byte, snapshot *Snapshot) (*version, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.versions[prefix] == nil {
		return nil, ErrClosed
	} else if snapshot == nil {
		return t.versions[prefix].acquire(), nil
	} else if _, isOpen := t.snapshots[snapshot]; !isOpen {
		return nil, ErrSnapshotClosed
	} else if pinned := snapshot.pinned[prefix]; pinned != nil {
		return pinned.acquire(), nil
	}
	return t.versions[prefix].acquire(), nil
}

// Ingest atomically and durably adds header and the rows that fill writes to a partition.
func (t *Store) Ingest(index base.Partition, header *Header, fill func(*Writer) error) error {
	added, err := t.buildTable("flush", byte(index), header, 0, fill)
	if err != nil {
		return err
	}
	return t.installTable(added, func(current []*table) []*table { return append(slices.Clone(current), added) })
}

// installTable moves added from the scratch directory, and makes the result of edit the tables of its prefix.
// If that is nil, it discards added. After an error the tables are unchanged, but a crash may bring up the new ones.
func (t *Store) installTable(added *table, edit func(current []*table) []*table) error {
	t.manifestLock <- struct{}{}
	previous := t.versions[added.prefix]
	next := edit(previous.tables)
	if err := t.saveTable(added, next); err != nil || next == nil {
		<-t.manifestLock
		return err
	}
	for _, replaced := range previous.tables {
		replaced.isObsolete.Store(!slices.Contains(next, replaced))
	}
	t.mutex.Lock()
	if t.versions[added.prefix] = newVersion(next); added.deletedBytes > 0 && len(next) > len(previous.tables) {
		t.pinForSnapshots(added.prefix, previous)
	}
	t.mutex.Unlock()
	<-t.manifestLock
	previous.release()
	t.config.Notify()
	return nil
}

// saveTable does the file operations of installTable.
func (t *Store) saveTable(added *table, next []*table) (err error) {
	if t.isManifestUncertain {
		// Otherwise each failure would leave another orphan.
		err = t.saveManifest(added.prefix, t.versions[added.prefix].tables)
	}
	scratchPath := added.path
	if added.path = t.directory.Join(added.Name); err == nil && next != nil {
		err = t.directory.FS.Rename(scratchPath, added.path)
	}
	if err != nil || next == nil {
		_ = t.directory.FS.Remove(scratchPath) // The next Open removes a file that remains.
		return err
	}
	if err = added.openFile(); err != nil {
		_ = t.directory.RemoveFile(added.Name)
		return err
	}
	if err = t.saveManifest(added.prefix, next); err == nil {
		t.diskBytes.Add(added.size)
		return nil
	}
	if _ = added.file.Close(); t.isManifestUncertain {
		t.orphans = append(t.orphans, added.Name)
	} else {
		_ = t.directory.RemoveFile(added.Name)
	}
	return err
}

// GetDiskBytes returns the size of the tables, with the obsolete ones that are still being read.
func (t *Store) GetDiskBytes() int64 { return t.diskBytes.Load() }

// Close closes the tables once the reads in progress have ended, and does not wait for that.
func (t *Store) Close() {
	t.closeSnapshots()
	t.mutex.Lock()
	versions := t.versions
	clear(t.versions[:])
	t.mutex.Unlock()
	for _, closed := range versions {
		closed.release()
	}
}
