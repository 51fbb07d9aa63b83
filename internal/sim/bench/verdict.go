package bench

import (
	"context"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/runner"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// Verdict is the oracle's judgement of the sampled keys after a delivery.
type Verdict struct {
	SampledKeys int `json:"sampled_keys"`
	// NotFindable counts the keys on fewer than 15 of their 20 closest peers, and Incomplete those on fewer than 20.
	NotFindable int `json:"not_findable"`
	Incomplete  int `json:"incomplete"`
}

// keySample collects the keys of which the peers keep exact records.
type keySample struct {
	config *swarm.Config
	keys   []multihash.Multihash
}

func newKeySample(config *swarm.Config) *keySample { return &keySample{config: config} }

func (s *keySample) addKeys(keys []multihash.Multihash) {
	for _, key := range keys {
		if s.config.IsSampled(key) {
			s.keys = append(s.keys, slices.Clone(key))
		}
	}
}

// judgeKeys treats every key as due.
func (s *keySample) judgeKeys(ctx context.Context, peers *swarm.Swarm, provider peer.ID) (Verdict, error) {
	judge := oracle.New(0, 0, func(id history.KeyID) multihash.Multihash { return s.keys[id] })
	now := time.Now()
	call := history.Call{Operation: history.Provide, Outcome: history.Acknowledged, InvokedAt: now, ReturnedAt: now}
	for index := range s.keys {
		call.SampledKeys = append(call.SampledKeys, history.KeyID(index))
	}
	judge.AddCall(&call)
	defer peers.FreezeMembership()()
	network := oracle.NewNetwork(runner.ListLivePeers(peers.ListMembers(), nil))
	coverage, err := judge.Judge(now, network, func(queries []oracle.Query) ([]bool, error) {
		return runner.ReadRecords(ctx, peers, provider, queries)
	})
	return Verdict{SampledKeys: coverage.DueHolders.CountKeys(), NotFindable: coverage.NotFindable, Incomplete: coverage.Incomplete}, err
}
