package kubo

import (
	"context"
	"fmt"
	"iter"
	"net"

	"github.com/multiformats/go-multihash"
	"go.uber.org/fx"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/node"
)

// errKeysFollowStrategy refuses the writes that the next sync with Provide.Strategy would undo.
var errKeysFollowStrategy = fmt.Errorf("%w: they follow Kubo's Provide.Strategy, so add and remove content with ipfs", httpapi.ErrKeysReadOnly)

// apiNode is the node that the API serves.
type apiNode struct {
	*node.Node
	provider *dhtProvider
}

func (n apiNode) Stats() node.Stats { return n.provider.getStats().Stats }

func (n apiNode) Deny(ctx context.Context, keys []multihash.Multihash) (node.DenyResult, error) {
	return n.provider.announcer.Deny(ctx, keys)
}

func (n apiNode) Allow(ctx context.Context, keys []multihash.Multihash) (node.AllowResult, error) {
	return n.provider.announcer.Allow(ctx, keys)
}

func (n apiNode) Resume(ctx context.Context, options node.ResumeOptions) (node.ResumeResult, error) {
	return n.provider.announcer.Resume(ctx, options)
}

func (apiNode) ProvideKeys(context.Context, []multihash.Multihash, node.ProvideOptions) (node.ProvideResult, error) {
	return node.ProvideResult{}, errKeysFollowStrategy
}

func (apiNode) RemoveKeys(context.Context, []multihash.Multihash) (node.RemoveResult, error) {
	return node.RemoveResult{}, errKeysFollowStrategy
}

func (apiNode) SyncKeys(context.Context, iter.Seq2[multihash.Multihash, error], node.SyncOptions) (node.SyncResult, error) {
	return node.SyncResult{}, errKeysFollowStrategy
}

func (apiNode) PutDataset(context.Context, string, iter.Seq2[multihash.Multihash, error], node.DatasetOptions) (node.DatasetResult, error) {
	return node.DatasetResult{}, errKeysFollowStrategy
}

func openListener(config settings) (_ net.Listener, err error) {
	var certificate *httpapi.Certificate
	if config.APITLSCert != "" {
		if certificate, err = httpapi.LoadCertificate(config.APITLSCert, config.APITLSKey, logger); err != nil {
			return nil, fmt.Errorf("APITLSCert: %w", err)
		}
	}
	listener, err := net.ListenTCP("tcp", config.API)
	if err != nil {
		return nil, fmt.Errorf("API: %w", err)
	}
	return certificate.WrapListener(listener), nil
}

// serveAPI serves the daemon's API and status page while the node runs, if the settings have an address.
func serveAPI(lifecycle fx.Lifecycle, active *dhtProvider) {
	if active.settings.API == nil {
		return
	}
	handler := httpapi.NewHandler(apiNode{active.announcer.Node, active}, httpapi.Config{
		Token: active.settings.APIToken, ReadToken: active.settings.APIReadToken, Version: buildVersion, Logger: logger,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var server errgroup.Group
	lifecycle.Append(fx.StartStopHook(func() error {
		listener, err := openListener(active.settings)
		if err != nil {
			return newSettingsError(err)
		}
		fmt.Printf("keysweep API server listening on %s\n", httpapi.FormatURL(listener))
		server.Go(func() error {
			err := httpapi.Serve(ctx, listener, handler, logger)
			if err != nil {
				logger.Error("the keysweep API has stopped", "error", err)
			}
			return err
		})
		return nil
	}, func() error {
		cancel()
		return server.Wait()
	}))
}
