package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

const (
	// registrationTimeout bounds one attempt to register the providers, and registrationRetryDelay separates two.
	registrationTimeout    = 10 * time.Second
	registrationRetryDelay = time.Second
)

// ClusterConfig configures a member of a cluster.
type ClusterConfig struct {
	// Bucket is nil for a daemon that is not a member.
	Bucket    bucket.Bucket
	Providers []ProviderConfig
	// Listener accepts the other members, which reach it at Address.
	Listener      net.Listener
	Address, Zone string
	// Dial connects to the Address of another member.
	Dial rpc.DialFunc
	// Weight is positive, and the member's capacity relative to the others'.
	Weight float64
}

// ProviderConfig configures one provider of a cluster.
type ProviderConfig struct {
	Name, IdentityFile string
	// Shards applies only if the provider is new.
	Shards                     registry.Layout
	AnnounceAddrs, ListenAddrs []multiaddr.Multiaddr
	// AdoptedBucket, unless nil, is the bucket of a single node that becomes the provider's only shard.
	AdoptedBucket bucket.Bucket
}

// SetProviderAddrs stores the addresses of config.Cluster.Providers in the bucket, and returns the names of those that changed.
func SetProviderAddrs(ctx context.Context, config Config) ([]string, error) {
	configured, _, err := loadProviders(config, func(string) bool { return false })
	if err != nil {
		return nil, err
	}
	return registry.SetAddrs(ctx, config.Cluster.Bucket, configured)
}

// registerProviders returns the registered form and the identity of each provider. It waits while the bucket is unavailable.
func registerProviders(ctx context.Context, config Config) (providers []registry.Provider, identities []crypto.PrivKey, err error) {
	var fileErr error
	register := func() error {
		ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
		defer cancel()
		registered, err := registry.Read(ctx, config.Cluster.Bucket)
		if err != nil {
			return err
		}
		isNew := func(name string) bool {
			return !slices.ContainsFunc(registered, func(provider registry.Provider) bool { return provider.Name == name })
		}
		if providers, identities, fileErr = loadProviders(config, isNew); fileErr != nil {
			return fileErr
		}
		// Neither a registration nor an adoption can be undone, so each follows the checks of both.
		err = visitAdopted(config, providers, func(provider registry.Provider, objects bucket.Bucket) error {
			if !isNew(provider.Name) {
				return nil
			}
			return replica.CheckAdoption(ctx, objects, provider.PeerID, provider.ClusterID)
		})
		if err != nil {
			// Another member may have registered and adopted the provider since the read.
			if latest, readErr := registry.Read(ctx, config.Cluster.Bucket); readErr != nil || len(latest) > len(registered) {
				return cmp.Or(readErr, errors.New("another member has changed the providers"))
			}
			return err
		}
		if providers, err = registry.Register(ctx, config.Cluster.Bucket, providers); err != nil {
			return err
		}
		return visitAdopted(config, providers, func(provider registry.Provider, objects bucket.Bucket) error {
			return replica.Adopt(ctx, objects, provider.PeerID, provider.ClusterID)
		})
	}
	for {
		if err := register(); err == nil || fileErr != nil || errors.Is(err, registry.ErrMismatch) || errors.Is(err, bucket.ErrRejected) || errors.Is(err, replica.ErrRefused) {
			return providers, identities, err
		} else if ctx.Err() == nil {
			config.Announcer.Logger.Error("member waits for the bucket", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		case <-time.After(registrationRetryDelay):
		}
	}
}

// visitAdopted calls visit for each of providers, which are those of config, whose only shard is in an AdoptedBucket.
func visitAdopted(config Config, providers []registry.Provider, visit func(registry.Provider, bucket.Bucket) error) error {
	for index, provider := range providers {
		if objects := config.Cluster.Providers[index].AdoptedBucket; objects != nil && len(provider.Shards) == 1 {
			if err := visit(provider, objects); err != nil {
				return fmt.Errorf("provider %q: adopt: %w", provider.Name, err)
			}
		}
	}
	return nil
}

// loadProviders reads the identity files. It generates a missing one if isNew returns true for its provider.
func loadProviders(config Config, isNew func(name string) bool) (providers []registry.Provider, identities []crypto.PrivKey, err error) {
	for _, provider := range config.Cluster.Providers {
		identity, err := readIdentity(config.FS, provider.IdentityFile)
		if errors.Is(err, os.ErrNotExist) && isNew(provider.Name) && provider.AdoptedBucket == nil {
			config.Announcer.Logger.Warn("generating an identity; copy its file to the other members, and keep a copy", "provider", provider.Name, "file", provider.IdentityFile)
			identity, err = createSharedIdentity(config.FS, provider.IdentityFile)
		} else if errors.Is(err, os.ErrNotExist) {
			err = fmt.Errorf("%w; copy the file from another member, or from the node that the provider adopts", err)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("provider %q: %w", provider.Name, err)
		}
		id, _ := peer.IDFromPrivateKey(identity) // readIdentity has verified the key.
		addrs := []string{}
		for _, addr := range provider.AnnounceAddrs {
			addrs = append(addrs, addr.String())
		}
		slices.Sort(addrs)
		providers = append(providers, registry.Provider{
			Name: provider.Name, PeerID: id.String(), AnnounceAddrs: addrs, Shards: provider.Shards, ClusterID: rand.Text(), IsAdopted: provider.AdoptedBucket != nil,
		})
		identities = append(identities, identity)
	}
	return providers, identities, nil
}

// EnsureIdentity returns the peer ID of the identity file at path, which it generates if that does not exist.
func EnsureIdentity(fs vfs.FS, path string) (peer.ID, error) {
	identity, err := readIdentity(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		identity, err = createSharedIdentity(fs, path)
	}
	if err != nil {
		return "", err
	}
	return peer.IDFromPrivateKey(identity)
}

// createSharedIdentity generates the identity file at path, or reads it if another process has just done so.
func createSharedIdentity(fs vfs.FS, path string) (crypto.PrivKey, error) {
	identity, _, err := crypto.GenerateEd25519Key(rand.Reader)
	if err != nil {
		return nil, err
	}
	temporaryPath := path + "." + rand.Text()
	if err := writeIdentity(fs, temporaryPath, identity); err != nil {
		return nil, fmt.Errorf("write identity: %w", err)
	}
	if err = fs.Link(temporaryPath, path); errors.Is(err, os.ErrExist) {
		err = nil
	}
	if err := errors.Join(err, fs.Remove(temporaryPath), syncDirectory(fs, fs.PathDir(path))); err != nil {
		return nil, fmt.Errorf("write identity: %w", err)
	}
	return readIdentity(fs, path)
}

// lockMemberDirectory creates and locks the data directory of a member.
func lockMemberDirectory(fs vfs.FS, path string) (io.Closer, error) {
	if _, err := fs.Stat(fs.PathJoin(path, keystoreDirectoryName)); err == nil {
		return nil, fmt.Errorf("data directory %s has the keystore of a single node; a member needs its own directory", path)
	}
	return lockDirectory(fs, path)
}
