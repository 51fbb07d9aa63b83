//go:build unix

package kubo

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// computeStamp returns the inode number and the times of the file at path, which no copy of it preserves.
// Without a birth time it uses the change time, which chown and chmod alter too.
func computeStamp(path string) ([]byte, error) {
	var info unix.Stat_t
	err := unix.Stat(path, &info)
	if birthTime, isKnown := readBirthTime(path); isKnown {
		return fmt.Appendln(nil, info.Ino, birthTime.UnixNano(), info.Mtim.Nano()), err
	}
	return fmt.Appendln(nil, info.Ino, info.Ctim.Nano()), err
}
