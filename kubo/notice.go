package kubo

import (
	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/kubo/config"
	"github.com/ipfs/kubo/core"
	"github.com/ipfs/kubo/core/node"
	"github.com/ipfs/kubo/plugin"
	"github.com/ipfs/kubo/repo"
	"github.com/libp2p/go-libp2p/core/host"
	"go.uber.org/fx"
)

// noticePlugin logs why an online node runs without keysweep, and marks the deletions of such a node. It is
// a plugin of its own because Kubo calls no method of a disabled one.
type noticePlugin struct {
	repoPath string
}

var _ plugin.PluginFx = (*noticePlugin)(nil)

func (*noticePlugin) Name() string { return pluginName + "-notice" }

func (*noticePlugin) Version() string { return pluginVersion }

func (p *noticePlugin) Init(environment *plugin.Environment) error {
	p.repoPath = environment.Repo
	observeVerifyCommands()
	return enableWarnings()
}

func (p *noticePlugin) Options(info core.FXNodeInfo) ([]fx.Option, error) {
	options := append(info.FXOptions, fx.Invoke(logInactivity))
	isDisabled, err := isDisabledIn(p.repoPath)
	if isDisabled {
		options = append(options, fx.Decorate(func(blocks blockstore.GCBlockstore, repository repo.Repo) blockstore.GCBlockstore {
			return markingBlockstore{blocks, newSyncMarker(repository)}
		}))
	}
	return options, err
}

type noticeInput struct {
	fx.In
	Config   *config.Config
	Provider node.DHTProvider
	// Host is nil for an offline node.
	Host host.Host `optional:"true"`
}

func logInactivity(input noticeInput) {
	if _, active := input.Provider.(*dhtProvider); active || input.Host == nil {
		return
	}
	setting := findDisablingSetting(input.Config)
	if setting == "" {
		setting = "Routing.Type or --routing is none"
	}
	logger.Warn("the keysweep plugin is inactive because " + setting)
}
