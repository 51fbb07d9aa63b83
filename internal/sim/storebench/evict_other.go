//go:build !linux

package storebench

import "context"

// evictTables does nothing, because the benchmarks run only on Linux.
func evictTables(context.Context, string) {}
