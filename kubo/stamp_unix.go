//go:build unix

package kubo

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// computeStamp returns the inode number and the change time of the file at path, which no copy of it preserves.
func computeStamp(path string) ([]byte, error) {
	var info unix.Stat_t
	err := unix.Stat(path, &info)
	return fmt.Appendln(nil, info.Ino, info.Ctim.Nano()), err
}
