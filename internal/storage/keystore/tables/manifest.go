package tables

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/pebbletable"
)

const (
	manifestName     = "MANIFEST"
	nextManifestName = "MANIFEST.next"
	// nameFormat has a number that rises, the prefix and the nonce.
	nameFormat = "%08x-%02x-%08x.sst"
	// statePrefix takes the role of a partition for the state entries.
	statePrefix = pebbletable.StatePrefix
)

// File is the entry of a table in the manifest.
type File struct {
	Name string
	// prefix is the partition of its rows, or statePrefix.
	prefix byte
	size   int64
	// positions includes those of all its rows, and greatestSequence is at least that of each.
	positions        keyspace.Range
	greatestSequence base.Sequence
	hasHeader        bool
	// The next fields are 0 for a Pebble table. rowBytes is the key bytes of its rows and deletions, and deletedBytes those of its deletions.
	indexOffset, rowBytes, deletedBytes int64
}

// IsTable reports whether name is that of a table, whose content never changes.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// tableID is the parts of a table's name.
type tableID struct {
	number uint64
	prefix byte
	// nonce seeds the checksums, so that no block passes for one of another file. It also keeps a name from being used twice.
	nonce uint32
}

func (t *Store) newTableID(prefix byte) tableID {
	return tableID{t.lastNumber.Add(1), prefix, rand.Uint32()}
}

func (id tableID) formatName() string { return fmt.Sprintf(nameFormat, id.number, id.prefix, id.nonce) }

// parseName fails for the name of a Pebble table.
func parseName(name string) (id tableID, isValid bool) {
	_, err := fmt.Sscanf(name, nameFormat, &id.number, &id.prefix, &id.nonce)
	return id, err == nil && id.formatName() == name && id.prefix <= statePrefix
}

func (f *File) appendEntry(content []byte) []byte {
	content = append(append(content, byte(len(f.Name))), f.Name...)
	var hasHeader uint64
	if f.hasHeader {
		hasHeader = 1
	}
	for _, field := range [...]uint64{
		uint64(f.prefix), uint64(f.size), uint64(f.positions.First), uint64(f.positions.Last), uint64(f.greatestSequence),
		hasHeader, uint64(f.indexOffset), uint64(f.rowBytes), uint64(f.deletedBytes),
	} {
		content = binary.AppendUvarint(content, field)
	}
	return content
}

// readManifest returns the tables, oldest first within each partition. Its error matches os.ErrNotExist if the file is absent.
func (t *Store) readManifest() (files []File, err error) {
	content, err := t.directory.ReadFile(manifestName)
	if err != nil {
		return nil, err
	}
	payload, _, isIntact := base.CutRecord(content, 0)
	if !isIntact {
		return nil, fmt.Errorf("%s is damaged", t.directory.Join(manifestName))
	}
	for rest := (uvarintReader{payload}); len(rest.content) > 0; {
		files = append(files, File{
			Name: string(rest.readBytes()), prefix: byte(rest.read()), size: int64(rest.read()),
			positions:        keyspace.Range{First: keyspace.Position(rest.read()), Last: keyspace.Position(rest.read())},
			greatestSequence: base.Sequence(rest.read()), hasHeader: rest.read() == 1,
			indexOffset: int64(rest.read()), rowBytes: int64(rest.read()), deletedBytes: int64(rest.read()),
		})
	}
	return files, nil
}

// uvarintReader reads fields from content, which has passed a checksum.
type uvarintReader struct{ content []byte }

func (r *uvarintReader) read() uint64 {
	value, size := binary.Uvarint(r.content)
	r.content = r.content[size:]
	return value
}

// readBytes reads a length and that many bytes.
func (r *uvarintReader) readBytes() (field []byte) {
	length := r.read()
	field, r.content = r.content[:length:length], r.content[length:]
	return field
}

// Create durably makes the closed store one of files, whose tables are in its directory already.
func (t *Store) Create(files []File) error {
	record := make([]byte, base.RecordHeaderSize)
	for index := range files {
		record = files[index].appendEntry(record)
	}
	if err := t.directory.Create(); err != nil {
		return err
	} else if err := t.writeNextManifest(record); err != nil {
		return err
	}
	return t.installNextManifest()
}

// writeNextManifest makes record, which has room for its header, and the names of all tables durable. It does not change the manifest.
func (t *Store) writeNextManifest(record []byte) error {
	file, err := t.directory.FS.Create(t.directory.Join(nextManifestName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(base.SealRecord(record, 0)); err == nil {
		err = cmp.Or(file.Sync(), t.directory.Sync())
	}
	return errors.Join(err, file.Close())
}

// installNextManifest may have replaced the manifest also if it fails.
func (t *Store) installNextManifest() error {
	if err := t.directory.FS.Rename(t.directory.Join(nextManifestName), t.directory.Join(manifestName)); err != nil {
		return err
	}
	return t.directory.Sync()
}

// saveManifest durably lists the current tables, with replacement for those of prefix. The caller holds manifestLock.
func (t *Store) saveManifest(prefix byte, replacement []*table) error {
	if t.isPebble.Load() {
		if err := t.config.RequireFormat(); err != nil {
			return err
		}
	}
	t.manifest = append(t.manifest[:0], make([]byte, base.RecordHeaderSize)...)
	for index, current := range &t.versions {
		listed := current.tables
		if byte(index) == prefix {
			listed = replacement
		}
		for _, next := range listed {
			t.manifest = next.appendEntry(t.manifest)
		}
	}
	if err := t.writeNextManifest(t.manifest); err != nil {
		return err
	}
	err := t.installNextManifest()
	if t.isManifestUncertain = err != nil; err == nil {
		t.isPebble.Store(false)
		t.removeOrphans()
	}
	return err
}

// removeOrphans removes the files that no manifest needs. The caller holds manifestLock, and the manifest is durable.
func (t *Store) removeOrphans() {
	for _, name := range t.orphans {
		_ = t.directory.RemoveFile(name) // A file that remains is removed after the next Open.
	}
	t.orphans = nil
}
