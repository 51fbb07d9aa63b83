package kubo

import (
	"github.com/ipfs/kubo/config"
	"github.com/ipfs/kubo/core"
	"github.com/ipfs/kubo/core/node"
	"github.com/ipfs/kubo/plugin"
	"github.com/libp2p/go-libp2p/core/host"
	"go.uber.org/fx"
)

// noticePlugin logs why an online node runs without keysweep. It is a plugin of
// its own because Kubo calls no method of a disabled one.
type noticePlugin struct{}

var _ plugin.PluginFx = noticePlugin{}

func (noticePlugin) Name() string { return pluginName + "-notice" }

func (noticePlugin) Version() string { return pluginVersion }

func (noticePlugin) Init(*plugin.Environment) error { return enableWarnings() }

func (noticePlugin) Options(info core.FXNodeInfo) ([]fx.Option, error) {
	return append(info.FXOptions, fx.Invoke(logInactivity)), nil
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
