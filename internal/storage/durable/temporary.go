package durable

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const temporaryPrefix = "incomplete"

// reservedNames is the set of temporary names in use. It covers all directories, because one directory can have many paths.
var reservedNames sync.Map

// reserveTemporaryName returns a name that no other goroutine gets before release. It returns the first
// free name of a fixed series, so that later writes replace the files that a crash has left.
func reserveTemporaryName() (name string, release func()) {
	name = temporaryPrefix
	for index := 1; ; index++ {
		if _, isReserved := reservedNames.LoadOrStore(name, nil); !isReserved {
			return name, func() { reservedNames.Delete(name) }
		}
		name = temporaryPrefix + "-" + strconv.Itoa(index)
	}
}

// IsTemporary reports whether name is one under which WriteFile writes.
func IsTemporary(name string) bool { return strings.HasPrefix(name, temporaryPrefix) }

// CheckSpace returns an error for which IsFull is true if d cannot take a new file of size bytes.
// It writes a temporary file, because a quota or a lack of inodes does not show in the free space.
func (d Directory) CheckSpace(size int) error {
	if usage, err := d.FS.GetDiskUsage(d.Path); err == nil && usage.AvailBytes < uint64(size) {
		return fmt.Errorf("%s has %d bytes free, and needs %d: %w", d.Path, usage.AvailBytes, size, syscall.ENOSPC)
	}
	name, release := reserveTemporaryName()
	defer release()
	file, err := d.FS.Create(d.Join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(AppendAndSync(file, make([]byte, size)), file.Close(), d.RemoveFile(name))
}
