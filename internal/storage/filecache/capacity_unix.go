//go:build unix

package filecache

import "syscall"

// GetDefaultCapacity returns a quarter of the process's limit on open files. Connections may take most of the rest.
func GetDefaultCapacity() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur/4, 1<<20))
}
