// Package kubo is a Kubo plugin that replaces Kubo's provider with keysweep, on Kubo's own libp2p host.
package kubo

import (
	"fmt"
	"log/slog"
	"os"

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

const pluginVersion = "0.2.0"

// buildVersion is the label of the keysweep_build_info metric.
const buildVersion = "kubo-plugin/" + pluginVersion

// Plugins is the list that Kubo's plugin loader expects of a plugin package.
var Plugins = []plugin.Plugin{&fxPlugin{}, &noticePlugin{}}

var logger = slog.New(zapslog.NewHandler(logging.Logger(pluginName).Desugar().Core(), zapslog.WithName(pluginName)))

// enableWarnings shows the plugin's warnings, which Kubo's default log level hides, unless the operator chose a level.
func enableWarnings() error {
	if os.Getenv("GOLOG_LOG_LEVEL") != "" {
		return nil
	}
	return logging.SetLogLevel(pluginName, "warn")
}

type fxPlugin struct {
	repoPath string
}

var _ plugin.PluginFx = (*fxPlugin)(nil)

func (*fxPlugin) Name() string { return pluginName }

func (*fxPlugin) Version() string { return pluginVersion }

// Init runs for every command. It does not validate the settings, so that `ipfs config` can correct them.
func (p *fxPlugin) Init(environment *plugin.Environment) error {
	p.repoPath = environment.Repo
	extendStatCommands()
	guardRoutingProvide()
	guardFastProvide()
	reportFailedClear()
	observeVerifyCommands()
	return nil
}

// Options adds keysweep to a node's dependency graph, unless the node has no DHT schedule to replace.
func (p *fxPlugin) Options(info core.FXNodeInfo) ([]fx.Option, error) {
	if isDisabled, err := isDisabledIn(p.repoPath); isDisabled || err != nil {
		return info.FXOptions, err
	}
	return append(info.FXOptions, replaceProvider()), nil
}

// isDisabledIn reports whether the configuration of the repository in repoPath has a disabling setting.
func isDisabledIn(repoPath string) (bool, error) {
	configPath, err := config.Filename(repoPath, "")
	if err != nil {
		return false, err
	}
	kuboConfig, err := serialize.Load(configPath)
	if err != nil {
		return false, fmt.Errorf("read %s: %w", configPath, err)
	}
	return findDisablingSetting(kuboConfig) != "", nil
}
