// Package registry keeps a cluster's providers in its bucket: the peer ID, the announced addresses and the shards of each.
package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	format = 1
	// directory holds numbered versions of the whole registry, so that one conditional write checks all providers against each other.
	directory = "providers/"
	// singleNodeDirectory exists in the prefix of a node that is not part of a cluster.
	singleNodeDirectory = "histories/"
)

// ErrMismatch is wrapped by the errors for a configuration that the bucket contradicts.
var ErrMismatch = errors.New("the configuration disagrees with the cluster")

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)

// Provider is a peer ID with its addresses and its shards.
type Provider struct {
	Name          string   `json:"name"`
	PeerID        string   `json:"peer_id"`
	AnnounceAddrs []string `json:"announce_addrs"`
	Shards        Layout   `json:"shards"`
	// MinShardBits is the length to which the members split each shorter prefix of Shards.
	MinShardBits uint8 `json:"min_shard_bits,omitempty"`
	// ClusterID is random, and stored with each shard's log, so that no other cluster and no single daemon uses that.
	ClusterID string `json:"cluster_id,omitempty"`
	// IsAdopted tells that the shard of the whole keyspace is in the bucket of a former single node.
	IsAdopted bool `json:"adopted,omitempty"`
}

// ListShardIDs returns the IDs of p.Shards.
func (p Provider) ListShardIDs() []ShardID { return p.Shards.ListShardIDs(p.Name) }

// ValidateName returns an error unless name can be that of a provider. It becomes part of paths.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf(`name is %q, must be 1 to 63 lower-case letters, digits, "-" and "_", and start with a letter or digit`, name)
	}
	return nil
}

// OpenShard returns the part of the cluster's bucket that holds the log of a shard.
func OpenShard(store bucket.Bucket, id ShardID) bucket.Bucket {
	return bucket.WithPrefix(store, "shards/"+string(id)+"/")
}

type document struct {
	Format    int        `json:"format"`
	Providers []Provider `json:"providers"`
}

// Read returns the registered providers.
func Read(ctx context.Context, store bucket.Bucket) ([]Provider, error) {
	providers, _, err := ReadLatest(ctx, store)
	return providers, err
}

// Register adds those of configured that are new, and returns the registered form of each, in the same order.
// It changes nothing and fails with ErrMismatch if a registered provider is absent, or has another peer ID or other addresses.
func Register(ctx context.Context, store bucket.Bucket, configured []Provider) (result []Provider, err error) {
	if names, err := store.List(ctx, singleNodeDirectory, "", 1); err != nil {
		return nil, err
	} else if len(names) > 0 {
		return nil, fmt.Errorf("%w: the prefix belongs to a single node; give the cluster an empty one", ErrMismatch)
	}
	err = update(ctx, store, func(registered []Provider) (_ []Provider, isChanged bool, err error) {
		if result, err = merge(registered, configured); err != nil {
			return nil, false, err
		}
		for index, provider := range result {
			if !slices.Equal(provider.AnnounceAddrs, configured[index].AnnounceAddrs) {
				return nil, false, fmt.Errorf(`%w: provider %q announces %q, not %q; "keysweep cluster set-addrs" changes that`,
					ErrMismatch, provider.Name, provider.AnnounceAddrs, configured[index].AnnounceAddrs)
			}
		}
		return result, len(result) > len(registered), nil
	})
	return result, err
}

// SetAddrs gives each registered provider the addresses that it has in configured, and returns the names of those that changed.
func SetAddrs(ctx context.Context, store bucket.Bucket, configured []Provider) (changedNames []string, err error) {
	err = update(ctx, store, func(registered []Provider) ([]Provider, bool, error) {
		changedNames = nil
		if _, err := merge(registered, configured); err != nil {
			return nil, false, err
		}
		for index, provider := range registered {
			if addrs := configured[findName(configured, provider.Name)].AnnounceAddrs; !slices.Equal(addrs, provider.AnnounceAddrs) {
				registered[index].AnnounceAddrs, changedNames = addrs, append(changedNames, provider.Name)
			}
		}
		return registered, len(changedNames) > 0, nil
	})
	return changedNames, err
}

// merge returns configured, with each provider that is registered in its registered form.
func merge(registered, configured []Provider) ([]Provider, error) {
	merged := slices.Clone(configured)
	for _, provider := range registered {
		index := findName(configured, provider.Name)
		if index < 0 {
			return nil, fmt.Errorf("%w: provider %q is missing", ErrMismatch, provider.Name)
		} else if peerID := configured[index].PeerID; peerID != provider.PeerID {
			return nil, fmt.Errorf("%w: provider %q has the peer ID %s, but its identity file has %s", ErrMismatch, provider.Name, provider.PeerID, peerID)
		} else if configured[index].IsAdopted != provider.IsAdopted {
			return nil, fmt.Errorf(`%w: "adopt" of provider %q must stay as it was when the provider was created`, ErrMismatch, provider.Name)
		}
		merged[index] = provider
	}
	for index, provider := range merged {
		for _, other := range merged[:index] {
			if other.PeerID == provider.PeerID {
				return nil, fmt.Errorf("%w: providers %q and %q have the same peer ID", ErrMismatch, other.Name, provider.Name)
			}
		}
	}
	return merged, nil
}

func findName(providers []Provider, name string) int {
	return slices.IndexFunc(providers, func(provider Provider) bool { return provider.Name == name })
}

// update writes the result of change as the next version, and repeats if another process has written that first.
func update(ctx context.Context, store bucket.Bucket, change func([]Provider) (_ []Provider, isChanged bool, _ error)) error {
	for {
		registered, version, err := ReadLatest(ctx, store)
		if err != nil {
			return err
		}
		providers, isChanged, err := change(registered)
		if err != nil || !isChanged {
			return err
		}
		content, err := json.Marshal(document{format, providers})
		if err != nil {
			return err
		}
		if err := store.Create(ctx, formatName(version+1), content); !errors.Is(err, bucket.ErrExists) {
			return err
		}
	}
}

// ReadLatest is Read that also returns a version that grows with each change. It is 0 for an empty registry.
func ReadLatest(ctx context.Context, store bucket.Bucket) (providers []Provider, version int, err error) {
	names, err := bucket.ListAll(ctx, store, directory)
	if err != nil || len(names) == 0 {
		return nil, 0, err
	}
	name := names[len(names)-1]
	content, err := store.Get(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	var latest document
	_, nameErr := fmt.Sscanf(name, directory+"%d", &version)
	if err := errors.Join(nameErr, json.Unmarshal(content, &latest)); err != nil {
		return nil, 0, fmt.Errorf("%w: %s is damaged: %w", ErrMismatch, name, err)
	} else if latest.Format != format {
		return nil, 0, fmt.Errorf("%w: %s has format %d, expected %d; upgrade keysweep", ErrMismatch, name, latest.Format, format)
	}
	return latest.Providers, version, nil
}

func formatName(version int) string { return fmt.Sprintf("%s%010d", directory, version) }
