// Package memlimit keeps the garbage of the keysweep program within its memory budget.
package memlimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// runtimeBudget is 1 GiB less what the runtime does not manage: the executable, and the keystore's filters and Pebble's memory.
	runtimeBudget = 784 << 20
	// memberRuntimeBudget is the same for the 2 GiB of a cluster's member, which has many keystores and thousands of calls in progress.
	memberRuntimeBudget = 1536 << 20
	// minGarbageDivisor lets garbage reach this fraction of the live heap whatever the budget.
	// With a fixed limit, a larger heap would be collected continuously.
	minGarbageDivisor = 4
	// A heap below smallHeapBytes may have that much garbage, up to maxGCPercent of its size.
	// A bulk command, whose live heap is about 2 MiB, would otherwise collect after every 100,000 keys.
	smallHeapBytes   = 16 << 20
	maxGCPercent     = 400
	defaultGCPercent = 100
)

// isMember selects memberRuntimeBudget.
var isMember atomic.Bool

// UseMemberBudget raises the budget to that of a cluster's member, from the next collection on.
func UseMemberBudget() { isMember.Store(true) }

func getBudget() int64 {
	if isMember.Load() {
		return memberRuntimeBudget
	}
	return runtimeBudget
}

// Start sets the runtime's soft memory limit and GOGC, and adjusts them after each collection for the life of the process.
// It does nothing if GOGC or GOMEMLIMIT is set.
func Start() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		adjustAfterCollections(getBudget, func(limit int64) {
			debug.SetMemoryLimit(limit)
			adjustGCPercent()
		})
	}
}

// adjustGCPercent sets GOGC only if it changes, because that stops the world.
func adjustGCPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	if percent := computeGCPercent(samples[0].Value.Uint64()); percent != samples[1].Value.Uint64() {
		debug.SetGCPercent(int(percent))
	}
}

func computeGCPercent(liveBytes uint64) uint64 {
	return min(max(100*smallHeapBytes/max(liveBytes, 1), defaultGCPercent), maxGCPercent)
}

func adjustAfterCollections(getBudget func() int64, setLimit func(int64)) {
	setLimit(max(getBudget(), computeMinLimit()))
	// A pointer keeps the object out of the allocator's shared blocks, whose cleanups may never run.
	runtime.AddCleanup(new(*byte), func(struct{}) { adjustAfterCollections(getBudget, setLimit) }, struct{}{})
}

// computeMinLimit returns the lowest limit that leaves the collector its minimum of garbage.
func computeMinLimit() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	live, overhead := getBytes(0), getBytes(1)-getBytes(2)-getBytes(3)-getBytes(4)
	return live + live/minGarbageDivisor + overhead
}
