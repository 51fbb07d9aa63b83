package kubo

import (
	"context"

	pin "github.com/ipfs/boxo/pinning/pinner"
	"github.com/ipfs/go-cid"
	format "github.com/ipfs/go-ipld-format"
	"github.com/ipfs/kubo/config"
	"github.com/ipfs/kubo/core/node"
)

// wrapPinner tracks repins and unpins, and saves new roots if the strategy covers them.
func wrapPinner(pinner pin.Pinner, tracker *repinTracker, unpinned *formerRoots, nodeProvider node.DHTProvider, kuboConfig *config.Config) pin.Pinner {
	pinner = unpinRecorder{trackRepins(pinner, tracker), unpinned}
	active, ok := nodeProvider.(*dhtProvider)
	if !ok || getStrategy(kuboConfig)&(config.ProvideStrategyPinned|config.ProvideStrategyRoots) == 0 {
		return pinner
	}
	return providingPinner{pinner, active, getStrategy(kuboConfig)&config.ProvideStrategyPinned == 0}
}

// providingPinner saves the key of each new root. Kubo's pinner does that only under the strategy roots, and not for an update.
type providingPinner struct {
	pin.Pinner
	provider *dhtProvider
	// onlyUpdates avoids a second write under roots, which would count a refused key twice.
	onlyUpdates bool
}

func (p providingPinner) Pin(ctx context.Context, root format.Node, isRecursive bool, name string) error {
	return p.providePin(root.Cid(), p.Pinner.Pin(ctx, root, isRecursive, name))
}

func (p providingPinner) PinWithMode(ctx context.Context, root cid.Cid, mode pin.Mode, name string) error {
	return p.providePin(root, p.Pinner.PinWithMode(ctx, root, mode, name))
}

func (p providingPinner) Update(ctx context.Context, from, to cid.Cid, unpins bool) error {
	return p.provideRoot(to, p.Pinner.Update(ctx, from, to, unpins))
}

func (p providingPinner) providePin(root cid.Cid, pinErr error) error {
	if p.onlyUpdates {
		return pinErr
	}
	return p.provideRoot(root, pinErr)
}

// provideRoot saves the key of root unless pinErr is set, and returns pinErr.
func (p providingPinner) provideRoot(root cid.Cid, pinErr error) error {
	if pinErr == nil && !p.provider.announcer.denylists.isWithheld(root) {
		_ = p.provider.StartProviding(false, root.Hash()) // The provider logs and counts a refused key, and a sync saves it.
	}
	return pinErr
}
