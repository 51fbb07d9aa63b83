package kubo

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBirthTime returns when the file at path was created, if its file system records that.
func readBirthTime(path string) (birthTime time.Time, isKnown bool) {
	var info unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &info)
	return time.Unix(info.Btime.Sec, int64(info.Btime.Nsec)), err == nil && info.Mask&unix.STATX_BTIME != 0 && info.Btime.Sec != 0
}
