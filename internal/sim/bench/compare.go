package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
)

// sampleSize is about how many of Options.Keys the oracle judges.
const sampleSize = 20_000

// Options configures Compare.
type Options struct {
	Announcers []string
	Population swarm.Population
	// Keys is how many keys each announcer provides. PerKey provides at most PerKeyLimit.
	Keys, PerKeyLimit int
	// Cores is how many cores each announcer is pinned to. The peers get the others. 0 pins nothing.
	Cores int
	// Preload saves Keysweep's keys before the measurement, which then covers only their delivery.
	Preload bool
	// Workers is the worker count of Sweeping.
	Workers int
	// QuietPeriod is how long the peers must receive no record before a delivery counts as finished.
	QuietPeriod time.Duration
}

func (o Options) validate() error {
	if min(o.Keys, o.PerKeyLimit, o.Workers) < 1 {
		return fmt.Errorf("keys (%d), the per-key limit (%d) and workers (%d) must be positive", o.Keys, o.PerKeyLimit, o.Workers)
	}
	for _, name := range o.Announcers {
		if known := []string{Keysweep, Sweeping, PerKey}; !slices.Contains(known, name) {
			return fmt.Errorf("announcer is %q, must be one of %q", name, known)
		}
	}
	return o.Population.Validate()
}

// comparison is one network on which the announcers run in turn.
type comparison struct {
	*workspace
	options Options
	config  swarm.Config
	swarm   *swarm.Swarm
}

// Compare runs the announcers one after the other on one network, each with new keys.
func Compare(ctx context.Context, options Options) (results []Result, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	c := &comparison{options: options, config: swarm.Config{
		Population: options.Population, Seed: rand.Uint64(), Compression: 1, RecordTTL: keysweep.DefaultConfig().RecordTTL,
		SampleRate: min(sampleSize/float64(options.Keys), 1), ExpectedKeys: int64(options.Keys * len(options.Announcers)),
	}}
	if c.workspace, err = newWorkspace(options.Cores); err != nil {
		return nil, err
	}
	defer c.Close()
	shard, err := sockets.NewShard(c.config, sockets.Options{})
	if err != nil {
		return nil, err
	}
	defer shard.Close()
	if c.swarm, err = swarm.New(ctx, c.config, shard); err != nil {
		return nil, err
	}
	var churn sync.WaitGroup
	defer churn.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	churn.Go(func() { cancel(c.swarm.RunChurn(ctx)) })
	for _, name := range options.Announcers {
		result, err := c.measureAnnouncer(ctx, name)
		if err != nil {
			return nil, fmt.Errorf("measure %s: %w", name, err)
		}
		results = append(results, result)
	}
	return results, nil
}

func (c *comparison) measureAnnouncer(ctx context.Context, name string) (result Result, err error) {
	defer os.RemoveAll(c.getDataDir(name))
	result = Result{Announcer: name, Keys: c.options.Keys}
	if name != Keysweep {
		result.Announcer += " " + describeUpstream()
	}
	if name == PerKey {
		result.Keys = min(result.Keys, c.options.PerKeyLimit)
	}
	sample, offeredCount := newKeySample(&c.config), result.Keys
	if name == Keysweep && c.options.Preload {
		if err := c.preloadKeys(ctx, result.Keys, sample.addKeys); err != nil {
			return result, err
		}
		offeredCount = 0
	}
	process, err := c.startAnnouncer(ctx, name)
	if err != nil {
		return result, err
	}
	defer process.Terminate(os.Kill)
	err = c.watchDelivery(ctx, process, &result, func(ctx context.Context) error {
		return process.provideNewKeys(ctx, offeredCount, sample.addKeys)
	})
	if err == nil {
		result.Verdict, err = sample.judgeKeys(ctx, c.swarm, process.id)
	}
	return result, err
}

func (c *comparison) startAnnouncer(ctx context.Context, name string) (*announcer, error) {
	bootstrap := c.swarm.Bootstrap()[0]
	bootstrapAddr := fmt.Sprintf("%s/p2p/%s", bootstrap.Addrs[0], bootstrap.ID)
	if name == Keysweep {
		return c.startDaemon(ctx, bootstrapAddr)
	}
	config := upstreamConfig{Announcer: name, DataDir: c.getDataDir(name), Bootstrap: bootstrapAddr, Workers: c.options.Workers}
	return newAnnouncer(c.startWorker(ctx, name, workerRequest{Upstream: &config}))
}
