package profiler

import (
	"slices"
	"strings"

	"github.com/google/pprof/profile"
)

// category matches the stacks that have a function whose name contains one of fragments.
type category struct {
	name      string
	fragments []string
}

// components attributes CPU time. The first match counts.
var components = []category{
	{"garbage collection", []string{"runtime.gcBgMarkWorker", "runtime.gcAssistAlloc", "runtime.bgsweep", "runtime.bgscavenge"}},
	{"profiling", []string{"runtime/pprof.profileWriter", "net/http/pprof."}},
	{"choice of query keys", []string{"engine.(*Engine).findTargetKey"}},
	{"scans", []string{"engine.(*chunkSource).ReadKeys", "engine.yieldingSnapshot"}},
	{"planner", []string{"internal/planning/"}},
	{"checkpoints", []string{"engine.(*Engine).writeCheckpoint"}},
	{"compaction", []string{"pebble/v2.(*DB).compact", "keystore/tables.(*Merge)"}},
	{"filters", []string{"keystore/filter.", "keystore/fingerprint."}},
	{"commits and flushes", []string{"internal/storage/", "cockroachdb/pebble"}},
	{"API", []string{"net/http.", "internal/app/"}},
	{"dials and handshakes", []string{"network/connpool.(*Pool)", "nodehost.(*nodeHost)", "nodehost.(*gate)", "noisedial.(*Transport)", "/identify.", "/upgrader.", "/swarm.(*Conn).start"}},
	{"encode, encrypt and write", []string{"wire.(*pipeline).writeChunk", "network/batch.", ".(*Session).send"}},
	{"queries and replies", []string{"network/wire.", "yamux", "quic-go", "node/engine."}},
	{"Go scheduler", []string{"runtime.mcall", "runtime.schedule", "node/priority."}},
}

// visitFunction is on the stack of each visit.
const visitFunction = "engine.(*Engine).runTask"

// visitStates tells what a visit does or waits for. The first match counts.
var visitStates = []category{
	{"a turn on the CPU", []string{"priority.(*Scheduler).Yield"}},
	{"the planner", []string{"engine.(*timedMutex)", "internal/planning/"}},
	{"the keystore", []string{"engine.(*Engine).findTargetKey", "engine.(*chunkSource).ReadKeys"}},
	{"the bandwidth limit", []string{"connpool.(*Limiter).WaitForBandwidth"}},
	{"the dial rate", []string{"connpool.(*Limiter).WaitForDial"}},
	{"the connection cap", []string{"connpool.(*Limiter).AcquireConnection", "connpool.(*Pool).reservePermits"}},
	{"a dial", []string{"connpool.(*Pool).Acquire"}},
	{"a query's reply", []string{"wire.(*session).runQuery"}},
	{"an acknowledgement", []string{"wire.(*pipeline).waitForReply"}},
	{"a write to the peer", []string{"wire.(*stream).Write"}},
}

func hasFunction(stack *profile.Sample, fragment string) bool {
	return slices.ContainsFunc(stack.Location, func(location *profile.Location) bool {
		return slices.ContainsFunc(location.Line, func(line profile.Line) bool { return strings.Contains(line.Function.Name, fragment) })
	})
}

func classifyStack(stack *profile.Sample, categories []category) string {
	for _, c := range categories {
		if slices.ContainsFunc(c.fragments, func(fragment string) bool { return hasFunction(stack, fragment) }) {
			return c.name
		}
	}
	return "other"
}

// sumComponents returns the seconds of each component in a CPU profile.
func sumComponents(cpu *profile.Profile) map[string]float64 {
	seconds := make(map[string]float64)
	for _, stack := range cpu.Sample {
		seconds[classifyStack(stack, components)] += float64(stack.Value[len(stack.Value)-1]) / 1e9
	}
	return seconds
}

// countVisits returns the visits in each state in a goroutine profile.
func countVisits(goroutines *profile.Profile) map[string]float64 {
	counts := make(map[string]float64)
	for _, stack := range goroutines.Sample {
		if hasFunction(stack, visitFunction) {
			counts[classifyStack(stack, visitStates)] += float64(stack.Value[0])
		}
	}
	return counts
}
