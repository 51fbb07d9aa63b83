package commitlog

import (
	"encoding/binary"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const commitMarkerName = "COMMIT"

// commitMarker owns the file COMMIT, which names a synced commit, so that recovery can tell damage to
// that commit from a torn write. It is written after each commit. If it is old or invalid,
// because that write failed or was not synced, the checkpoint bounds the log.
type commitMarker struct {
	root durable.Directory
	// file is nil while it is closed.
	file vfs.File
	// isNameDurable tells that root was synced after file was opened.
	isNameDurable bool
}

// readCommit returns the commit in the file, or 0 if the file is missing, unreadable or damaged.
func (m *commitMarker) readCommit() base.Sequence {
	content, _ := m.root.ReadFile(commitMarkerName)
	if payload, _, isIntact := base.CutRecord(content, 0); isIntact && len(payload) == 8 {
		return base.Sequence(binary.BigEndian.Uint64(payload))
	}
	return 0
}

// writeCommit ignores errors, because commit is already durable.
func (m *commitMarker) writeCommit(commit base.Sequence) {
	if m.file == nil {
		file, err := m.root.FS.OpenReadWrite(m.root.Join(commitMarkerName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return
		}
		m.file, m.isNameDurable = file, false
	}
	_, _ = m.file.WriteAt(base.EncodeRecord(binary.BigEndian.AppendUint64(nil, uint64(commit)), 0), 0)
}

func (m *commitMarker) closeFile() {
	if m.file != nil {
		_ = m.file.Close()
		m.file = nil
	}
}

// SyncMarker makes the file COMMIT outlast a power loss. It must follow the commit's own fsync, or a torn
// write would read as damage. It ignores errors, because the commit is already durable.
func (l *Log) SyncMarker() {
	if m := &l.marker; m.file != nil && m.file.SyncData() == nil && !m.isNameDurable {
		m.isNameDurable = m.root.Sync() == nil
	}
}

// HasMarker reports whether the file COMMIT may exist.
func (l *Log) HasMarker() bool {
	_, err := l.marker.root.FS.Stat(l.marker.root.Join(commitMarkerName))
	return !errors.Is(err, os.ErrNotExist)
}

// ReadMarker returns the commit in the file COMMIT, or 0.
func (l *Log) ReadMarker() base.Sequence { return l.marker.readCommit() }
