package batchserver

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openDatabase configures Pebble for incompressible keys and few compactions:
// journal/batch-record-store.md has the gain of each setting.
func openDatabase(directory string, config Config) (*pebble.DB, error) {
	options := &pebble.Options{
		FS:                    manifestFS{cmp.Or(config.FS, vfs.Default)},
		Logger:                pebbleLogger{config.Logger},
		FormatMajorVersion:    pebble.FormatTableFormatV6,
		CacheSize:             128 << 20,
		MemTableSize:          32 << 20,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 24,
		LBaseMaxBytes:         512 << 20,
	}
	options.Levels[0].BlockSize = 16 << 10
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return pebble.Open(directory, options)
}

// manifestFS syncs the directory entry of a new MANIFEST. Pebble syncs it only
// together with the marker file that names it, so a power loss could keep the
// marker alone and leave a database that does not open.
type manifestFS struct{ vfs.FS }

func (fs manifestFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(fs.PathBase(path), "MANIFEST-") {
		return file, err
	}
	directory, err := fs.OpenDir(fs.PathDir(path))
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// pebbleLogger sends Pebble's messages to a slog.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf ends the process. Pebble calls it when it cannot write its log.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	pebble.DefaultLogger.Fatalf(format, arguments...)
}
