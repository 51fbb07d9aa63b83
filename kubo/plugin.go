// Package kubo is a Kubo plugin that replaces Kubo's provider with keysweep, on Kubo's own libp2p host.
package kubo

import (
	"fmt"
	"log/slog"

	logging "github.com/ipfs/go-log/v2"
	"github.com/ipfs/kubo/config"
	serialize "github.com/ipfs/kubo/config/serialize"
	"github.com/ipfs/kubo/core"
	"github.com/ipfs/kubo/plugin"
	"go.uber.org/fx"
	"go.uber.org/zap/exp/zapslog"
)

// pluginName names the plugin, its directory in the repository and its log subsystem.
const pluginName = "keysweep"

// Plugins is the list that Kubo's plugin loader expects of a plugin package.
var Plugins = []plugin.Plugin{&fxPlugin{}}

var logger = slog.New(zapslog.NewHandler(logging.Logger(pluginName).Desugar().Core(), zapslog.WithName(pluginName)))

type fxPlugin struct {
	repoPath string
}

var _ plugin.PluginFx = (*fxPlugin)(nil)

func (*fxPlugin) Name() string { return pluginName }

func (*fxPlugin) Version() string { return "0.1.0" }

// Init runs for every command. It does not validate the settings, so that `ipfs config` can correct them.
func (p *fxPlugin) Init(environment *plugin.Environment) error {
	p.repoPath = environment.Repo
	extendStatCommands()
	return nil
}

// Options adds keysweep to a node's dependency graph, unless the node has no DHT schedule to replace.
func (p *fxPlugin) Options(info core.FXNodeInfo) ([]fx.Option, error) {
	configPath, err := config.Filename(p.repoPath, "")
	if err != nil {
		return nil, err
	}
	kuboConfig, err := serialize.Load(configPath)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", configPath, err)
	}
	if !hasDHTSchedule(kuboConfig) {
		return info.FXOptions, nil
	}
	return append(info.FXOptions, replaceProvider()), nil
}
