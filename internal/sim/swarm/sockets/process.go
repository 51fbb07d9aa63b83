package sockets

import (
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/trace/noop"
)

// TuneProcess adapts process-wide settings to a process that hosts all of its machine's peers.
func TuneProcess() {
	// The default provider also records nothing, but takes one process-wide lock for each record.
	otel.SetTracerProvider(noop.NewTracerProvider())
}
