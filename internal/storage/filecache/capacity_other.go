//go:build !unix

package filecache

// GetDefaultCapacity returns a bound that no store reaches, because the system has no limit on open files.
func GetDefaultCapacity() int { return 1 << 20 }
