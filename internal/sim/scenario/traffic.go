package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/multiformats/go-multihash"
)

// The values of Traffic.Operation.
const (
	OperationProvide = "provide"
	OperationRemove  = "remove"
	// OperationMixed makes each call a provide or a remove with equal probability.
	OperationMixed = "mixed"
	// OperationDatasets replaces and removes overlapping datasets at random.
	OperationDatasets = "datasets"
)

const (
	maxStreamKeys = 10_000_000_000
	maxBatchSize  = 100_000
	// maxDatasetPartKeys keeps a dataset within one commit, so that a refused call has no effect.
	maxDatasetPartKeys = 2000
	maxKeyPrefixBits   = 12 // a key with a prefix of n bits costs 2^n hashes
)

// Traffic is one stream of calls. Each selected node gets the whole stream, with keys of its own.
type Traffic struct {
	Name      string `yaml:"name"`
	Operation string `yaml:"operation"`
	// Nodes selects nodes by index. Empty selects all.
	Nodes NodeSelection `yaml:"nodes"`
	// Keys is the number of keys in all calls to one node.
	Keys uint64 `yaml:"keys"`
	// From names an earlier stream whose keys this one uses. If it is empty, the keys are new.
	From string `yaml:"from"`
	// Zipf is the exponent of the distribution from which keys are drawn. 0 takes them in order.
	Zipf float64 `yaml:"zipf"`
	// After names the milestone from which Start counts.
	After string        `yaml:"after,omitempty"`
	Start time.Duration `yaml:"start"`
	// Duration spreads the calls evenly, open-loop and without retries. 0 is a
	// bulk load, which is closed-loop and retries until every call is acknowledged.
	Duration   time.Duration `yaml:"duration"`
	BatchSizes []uint64      `yaml:"batch_sizes"`
	// Priority marks the keys of each provide as priority keys.
	Priority bool `yaml:"priority"`
	// Prefix is the leading bits of the Kademlia ID of every new key.
	Prefix string `yaml:"prefix"`
	// Hashes is the multihash function names that new keys alternate between.
	Hashes []string `yaml:"hashes"`
}

func (t *Traffic) applyDefaults() {
	if t.Operation == "" {
		t.Operation = OperationProvide
	}
	if len(t.BatchSizes) == 0 {
		t.BatchSizes = []uint64{1000}
	}
	if len(t.Hashes) == 0 && t.From == "" {
		t.Hashes = []string{"sha2-256"}
	}
}

func (s *Scenario) validateTraffic(v *validator, index int) {
	traffic, earlier := s.Traffic[index], s.Traffic[:index]
	v.path = fmt.Sprintf("traffic.%d.", index)
	isRepeated := slices.ContainsFunc(earlier, func(other Traffic) bool { return other.Name == traffic.Name })
	v.require(traffic.Name != "" && !isRepeated, "name", traffic.Name, "be set and unique")
	requireOneOf(v, "operation", traffic.Operation, OperationProvide, OperationRemove, OperationMixed, OperationDatasets)
	if traffic.Operation == OperationDatasets {
		v.require(traffic.From == "" && traffic.Zipf == 0 && traffic.Duration > 0, "operation", traffic.Operation, "have a duration, and neither from nor zipf")
		v.require(len(traffic.BatchSizes) == 1 && traffic.BatchSizes[0] <= min(maxDatasetPartKeys, traffic.Keys), "batch_sizes", traffic.BatchSizes,
			fmt.Sprintf("be one size of at most keys and %d", maxDatasetPartKeys))
	}
	v.requireMilestone("after", traffic.After, s.Milestones)
	v.requireIndexes("nodes", traffic.Nodes, s.Nodes.Count)
	v.require(traffic.Keys >= 1 && traffic.Keys <= maxStreamKeys, "keys", traffic.Keys, fmt.Sprintf("be from 1 to %d", maxStreamKeys))
	v.require(traffic.Zipf == 0 || traffic.Zipf > 1, "zipf", traffic.Zipf, "exceed 1")
	v.require(traffic.Start >= 0 && traffic.Start < s.Duration, "start", traffic.Start, "be within the scenario's duration")
	v.require(traffic.Duration >= 0 && traffic.Start+traffic.Duration <= s.Duration, "duration", traffic.Duration, "end within the scenario's duration")
	v.require(slices.Min(traffic.BatchSizes) >= 1 && slices.Max(traffic.BatchSizes) <= maxBatchSize, "batch_sizes", traffic.BatchSizes, fmt.Sprintf("be from 1 to %d", maxBatchSize))
	v.require(isBitString(traffic.Prefix) && len(traffic.Prefix) <= maxKeyPrefixBits, "prefix", traffic.Prefix, fmt.Sprintf("be at most %d binary digits", maxKeyPrefixBits))
	for _, name := range traffic.Hashes {
		_, known := multihash.Names[name]
		v.require(known, "hashes", name, "name a multihash function")
	}
	if traffic.From != "" {
		hasSource := slices.ContainsFunc(earlier, func(other Traffic) bool {
			return other.Name == traffic.From && other.From == "" && other.Operation != OperationDatasets
		})
		v.require(hasSource, "from", traffic.From, "name an earlier stream of new keys outside datasets")
		v.require(traffic.Prefix == "" && len(traffic.Hashes) == 0, "from", traffic.From, "not be combined with prefix or hashes")
	}
}

func isBitString(text string) bool { return strings.Trim(text, "01") == "" }
