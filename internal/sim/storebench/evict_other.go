//go:build !linux

package storebench

import (
	"context"
	"os"
)

// evictTables does nothing, because the benchmarks run only on Linux.
func evictTables(context.Context, string) {}

func evictFile(*os.File) {}
