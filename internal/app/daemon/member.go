package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/denylist"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
)

const memberDialTimeout = 2 * time.Second

// DialMember is the ClusterConfig.Dial of the keysweep program.
func DialMember(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: memberDialTimeout}).DialContext(ctx, network, address)
}

// runMember is Run for a member of a cluster. It has a host and a Bitswap server for each provider.
func runMember(ctx context.Context, config Config, listener net.Listener, output io.Writer) (err error) {
	closeOnReturn := func(closer io.Closer) { err = errors.Join(err, closer.Close()) }
	cluster, logger := config.Cluster, config.Announcer.Logger
	lock, err := lockMemberDirectory(config.FS, config.Announcer.DataDir)
	if err != nil {
		return err
	}
	defer closeOnReturn(lock)
	enforcer, err := config.newEnforcer(ctx)
	if err != nil {
		return err
	}
	registered, identities, err := registerProviders(ctx, config)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}

	processes := make([]*process, len(registered))
	for index, provider := range cluster.Providers {
		p := &process{config: config, listener: listener, output: output}
		p.config.Announcer.AnnounceAddrs, p.config.ListenAddrs = provider.AnnounceAddrs, provider.ListenAddrs
		if processes[index], err = p, p.startHost(identities[index]); err != nil {
			return fmt.Errorf("provider %q: %w", provider.Name, err)
		}
		defer closeOnReturn(p.host)
	}
	resources, err := config.startResources()
	if err != nil {
		return err
	}
	defer closeOnReturn(resources)

	memberConfig := member.Config{
		Bucket: cluster.Bucket, Lease: config.Replication.Lease, Address: cluster.Address, Zone: cluster.Zone, Weight: cluster.Weight,
		Version: config.Version, Dial: cluster.Dial, Logger: logger,
	}
	if enforcer != nil {
		memberConfig.WrapShard = func(owned node.ClusterNode, scope keyspace.Prefix) member.ShardWriter {
			return shardWithDenylists{owned, nodeWithDenylists{owned.Node, enforcer}, scope}
		}
	}
	for index, p := range processes {
		memberConfig.Providers = append(memberConfig.Providers, member.Provider{
			Provider: registered[index], AdoptedBucket: cluster.Providers[index].AdoptedBucket,
			Config: p.config.Announcer, Options: node.Options{Host: p.host, Resources: resources, FS: config.FS},
		})
	}
	self, err := member.New(memberConfig)
	if err != nil {
		return err
	}
	providers := map[string]httpapi.Node{}
	for index, p := range processes {
		gateway := self.NewGateway(index)
		retrieval, err := startRetrieval(p.config, p.host, gateway)
		if err != nil {
			return err
		}
		defer closeOnReturn(retrieval)
		p.bitswap.Store(retrieval.bitswap)
		p.savedKeys.Store(new(savedKeys(gateway)))
		providers[registered[index].Name] = clusterProvider{gateway, retrieval, enforcer}
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	watcher.Go(func() { pushAddrsAfterDepartures(watchCtx, self.GetView, processes) })
	defer processes[0].startRouting(ctx)()
	return processes[0].serveMember(ctx, self, providers)
}

// serveMember runs self and its API. The API stops last, so that calls in progress reach the next owners of the member's shards.
func (p *process) serveMember(ctx context.Context, self *member.Member, providers map[string]httpapi.Node) error {
	apiCtx, stopAPI := context.WithCancel(context.WithoutCancel(ctx))
	defer stopAPI()
	ctx, stopMember := context.WithCancel(ctx)
	defer stopMember()
	var apiErr error
	var api sync.WaitGroup
	api.Go(func() {
		defer stopMember()
		apiErr = p.serveAPI(apiCtx, httpapi.NewClusterHandler(self, providers, p.getAPIConfig()))
	})
	for name, provider := range providers {
		api.Go(func() { logLimitChanges(apiCtx, provider.Stats, p.config.Announcer.Logger.With("provider", name)) })
	}
	api.Go(func() {
		select {
		case <-self.Joined():
			p.printReadyLine()
		case <-apiCtx.Done():
		}
	})
	err := self.Run(ctx, p.config.Cluster.Listener, func() {
		stopAPI()
		api.Wait()
	})
	return errors.Join(err, apiErr)
}

// clusterProvider is a provider of a cluster as the API serves it.
type clusterProvider struct {
	*member.Gateway
	retrieval *retrievalService
	// enforcer is nil without denylists.
	enforcer *denylist.Enforcer
}

var _ httpapi.CatalogNode = clusterProvider{}

// Stats has the retrieval of this member only.
func (c clusterProvider) Stats() node.Stats {
	stats := c.Gateway.Stats()
	stats.Retrieval = c.retrieval.getStats()
	return stats
}

func (c clusterProvider) Allow(ctx context.Context, keys []multihash.Multihash) (node.AllowResult, error) {
	return allowUnlisted(ctx, c.enforcer, keys, c.Gateway.Allow)
}

// Resume has nothing to do, because the bucket keeps every shard current.
func (clusterProvider) Resume(context.Context, node.ResumeOptions) (node.ResumeResult, error) {
	return node.ResumeResult{}, nil
}

func (clusterProvider) Backup(context.Context, string) error {
	return fmt.Errorf("backups are %w; its bucket holds all keys, so keep the versions of that", router.ErrUnsupported)
}
