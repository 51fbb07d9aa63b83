package sockets

import (
	"os"
	"runtime/debug"

	"github.com/pbnjay/memory"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace/noop"
)

// gcPercent trades memory for CPU time: a stock server makes about 40 allocations for each record.
const gcPercent = 800

// TuneProcess adapts process-wide settings to a process that hosts all of its machine's peers.
// Garbage may fill half of the machine's memory, unless GOGC or GOMEMLIMIT is set.
func TuneProcess() {
	// The default provider also records nothing, but takes one process-wide lock for each record.
	otel.SetTracerProvider(noop.NewTracerProvider())
	if totalBytes := memory.TotalMemory(); totalBytes > 0 && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		requestHugePages(totalBytes / 2)
		debug.SetGCPercent(gcPercent)
		debug.SetMemoryLimit(int64(totalBytes / 2))
	}
}
