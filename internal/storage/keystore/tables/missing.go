package tables

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// A missing table is found if its number is at most olderNumberCount below the highest present one, or newerNumberCount above.
const olderNumberCount, newerNumberCount = 1 << 20, 1 << 12

// HasAllFilesOf reports whether the MANIFEST shows that Files has every table of the partition index.
func (f FoundFiles) HasAllFilesOf(index base.Partition) bool {
	isKnown := f.IsComplete || len(f.missing) > 0 && len(f.SkippedNames) == 0
	return isKnown && !slices.ContainsFunc(f.missing, func(file File) bool { return file.prefix == byte(index) })
}

// findMissingFiles returns the tables that the MANIFEST names beside names. It returns nil if the MANIFEST is unreadable or lacks one of names.
func (t *Store) findMissingFiles(names []string) []File {
	highestNumber := 0
	for _, name := range names {
		number, _ := strconv.Atoi(strings.TrimSuffix(name, ".sst"))
		highestNumber = max(highestNumber, number)
	}
	// The database is closed, so nothing else reads t.directory.
	original := t.directory.FS
	t.directory.FS = paddedListFS{original, highestNumber}
	files, err := t.readManifest()
	t.directory.FS = original
	missing := slices.DeleteFunc(slices.Clone(files), func(file File) bool { return slices.Contains(names, file.Name) })
	if err != nil || len(files)-len(missing) != len(names) {
		return nil
	}
	return missing
}

// paddedListFS lists a table for each number near highestNumber, because Pebble reads only a MANIFEST whose tables are all listed.
type paddedListFS struct {
	vfs.FS
	highestNumber int
}

func (fs paddedListFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	for number := max(fs.highestNumber-olderNumberCount, 1); number <= fs.highestNumber+newerNumberCount; number++ {
		names = append(names, fmt.Sprintf("%06d.sst", number))
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
