package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// layouts is the shards of the member's providers at one version of the registry. It is immutable.
type layouts struct {
	version   int
	providers map[string]registry.Provider
	// ids is sorted.
	ids []registry.ShardID
}

func (l *layouts) contains(id registry.ShardID) bool {
	_, isFound := slices.BinarySearch(l.ids, id)
	return isFound
}

// isReplaced reports whether id has been split. A shard of a later version is neither contained nor replaced.
func (l *layouts) isReplaced(id registry.ShardID) bool {
	prefix := id.GetPrefix()
	return l.providers[id.GetProvider()].Shards.ListCovering(prefix)[0].Length > prefix.Length
}

// countMissingBits returns by how many bits the shard id is still to be split.
func (l *layouts) countMissingBits(id registry.ShardID) uint8 {
	length := id.GetPrefix().Length
	return max(l.providers[id.GetProvider()].MinShardBits, length) - length
}

// layoutCache keeps the latest layouts that the member has read. It is safe for concurrent use.
type layoutCache struct {
	store    bucket.Bucket
	onChange func()
	current  atomic.Pointer[layouts]
	// mutex orders the writes of current.
	mutex sync.Mutex
}

func newLayoutCache(config Config, onChange func()) *layoutCache {
	c, providers := &layoutCache{store: config.Bucket, onChange: onChange}, map[string]registry.Provider{}
	for _, provider := range config.Providers {
		providers[provider.Name] = provider.Provider
	}
	c.current.Store(newLayouts(0, providers))
	return c
}

func newLayouts(version int, providers map[string]registry.Provider) *layouts {
	l := &layouts{version: version, providers: providers}
	for _, provider := range providers {
		l.ids = append(l.ids, provider.ListShardIDs()...)
	}
	slices.Sort(l.ids)
	return l
}

func (c *layoutCache) get() *layouts { return c.current.Load() }

// refresh reads the registry. It ignores the providers that the member lacks.
func (c *layoutCache) refresh(ctx context.Context) error {
	registered, version, err := registry.ReadLatest(ctx, c.store)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.get(); err == nil && version > previous.version {
		providers := maps.Clone(previous.providers)
		for _, provider := range registered {
			if _, isConfigured := providers[provider.Name]; isConfigured {
				providers[provider.Name] = provider
			}
		}
		c.current.Store(newLayouts(version, providers))
		c.onChange()
	}
	return err
}
