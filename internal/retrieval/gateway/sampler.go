package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
)

const (
	// keysPerRound is the blocks that a Sampler fetches from each gateway in one round.
	keysPerRound = 3
	// idleDelay precedes the first round, and follows one that found no key.
	idleDelay = 10 * time.Second
)

// SamplerConfig configures a Sampler.
type SamplerConfig struct {
	// Addrs are the gateways. The Sampler contacts no other host.
	Addrs []multiaddr.Multiaddr
	// SampleKeys returns up to count random saved keys.
	SampleKeys func(ctx context.Context, count int) ([]multihash.Multihash, error)
	// Period separates two rounds, and is positive.
	Period time.Duration
}

// SampleStats describes the sampled fetches from one gateway.
type SampleStats struct {
	Addr              multiaddr.Multiaddr
	Fetches, Failures uint64
	// CheckedAt is the end of the last round. It is zero before the first.
	CheckedAt time.Time
	// IsFailing is set if most fetches of the last round failed. LastError is that round's last failure, or nil.
	IsFailing bool
	LastError error
}

// Sampler periodically fetches a few saved blocks from each gateway, over one connection at a time. GetStats may be called during Run.
type Sampler struct {
	config SamplerConfig

	mutex sync.Mutex
	stats []SampleStats
}

// NewSampler returns a Sampler that has fetched nothing.
func NewSampler(config SamplerConfig) *Sampler {
	s := &Sampler{config: config}
	for _, addr := range config.Addrs {
		s.stats = append(s.stats, SampleStats{Addr: addr})
	}
	return s
}

// GetStats returns one entry for each of SamplerConfig.Addrs.
func (s *Sampler) GetStats() []SampleStats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.stats)
}

// Run samples until ctx ends, and calls onRound after each round.
func (s *Sampler) Run(ctx context.Context, onRound func()) {
	for delay := min(idleDelay, s.config.Period); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		keys, err := s.config.SampleKeys(ctx, keysPerRound)
		if delay = s.config.Period; err != nil {
			continue // The node's stats show disk errors.
		} else if len(keys) == 0 {
			delay = min(idleDelay, delay)
		}
		for index := range s.config.Addrs {
			s.checkGateway(ctx, index, keys)
		}
		onRound()
	}
}

func (s *Sampler) checkGateway(ctx context.Context, index int, keys []multihash.Multihash) {
	failureCount, lastError := 0, error(nil)
	for _, key := range keys {
		if err := fetchUnderCommonCodecs(ctx, s.config.Addrs[index], key); err != nil {
			failureCount, lastError = failureCount+1, err
		}
	}
	if ctx.Err() != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := &s.stats[index]
	stats.Fetches, stats.Failures = stats.Fetches+uint64(len(keys)), stats.Failures+uint64(failureCount)
	if stats.IsFailing, stats.LastError = 2*failureCount > len(keys), lastError; len(keys) > 0 {
		stats.CheckedAt = time.Now()
	}
}

// fetchUnderCommonCodecs allows for gateways that index blocks by CID, whose codec the node does not know. It returns the error for the raw CID.
func fetchUnderCommonCodecs(ctx context.Context, addr multiaddr.Multiaddr, key multihash.Multihash) error {
	client, err := New(addr, 1)
	if err != nil {
		return err
	}
	defer client.Close()
	_, _, rawErr := client.FetchBlock(ctx, cid.NewCidV1(cid.Raw, key))
	if !errors.Is(rawErr, statusError(http.StatusNotFound)) {
		return rawErr
	}
	candidates := []cid.Cid{cid.NewCidV1(cid.DagProtobuf, key), cid.NewCidV1(cid.DagCBOR, key)}
	if version0, err := cid.Cast(key); err == nil && version0.Version() == 0 {
		candidates = append(candidates, version0)
	}
	for _, candidate := range candidates {
		if _, _, err := client.FetchBlock(ctx, candidate); err == nil {
			return nil
		}
	}
	return rawErr
}

// statusError is the status code of a response without a block.
type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("status %d %s", int(e), http.StatusText(int(e)))
}
