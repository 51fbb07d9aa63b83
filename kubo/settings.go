package kubo

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"github.com/ipfs/kubo/config"

	"github.com/keysweep/keysweep"
)

// settingsPath is the key of the plugin's settings in Kubo's configuration.
const settingsPath = "Plugins.Plugins." + pluginName + ".Config"

// settings is the content of settingsPath.
type settings struct {
	// These are the keysweep.Config fields with the same names.
	MaxConnections int
	MaxDialRate    float64
	MaxBandwidth   int64
}

// The default cap fits between the watermarks of Kubo's connection manager, 32 and 96.
// A first announcement dials each server about twice, so the dial rate decides its duration on a fast network.
var defaultSettings = settings{MaxConnections: 48, MaxDialRate: 200}

// findDisablingSetting describes the setting that leaves no periodic DHT announcement to the plugin, or returns "".
func findDisablingSetting(kuboConfig *config.Config) string {
	switch {
	case kuboConfig.Plugins.Plugins[pluginName].Disabled:
		return "Plugins.Plugins." + pluginName + ".Disabled is true"
	case !kuboConfig.Provide.Enabled.WithDefault(config.DefaultProvideEnabled):
		return "Provide.Enabled is false"
	case getInterval(kuboConfig) <= 0:
		return "Provide.DHT.Interval is 0"
	case kuboConfig.Routing.Type.WithDefault(config.DefaultRoutingType) == "custom":
		return "Routing.Type is custom"
	default:
		return ""
	}
}

func getStrategyName(kuboConfig *config.Config) string {
	return kuboConfig.Provide.Strategy.WithDefault(config.DefaultProvideStrategy)
}

// getStrategy returns Provide.Strategy, which Kubo has validated before it builds a node.
func getStrategy(kuboConfig *config.Config) config.ProvideStrategy {
	return config.MustParseProvideStrategy(getStrategyName(kuboConfig))
}

func getInterval(kuboConfig *config.Config) time.Duration {
	return kuboConfig.Provide.DHT.Interval.WithDefault(config.DefaultProvideDHTInterval)
}

// newAnnouncerConfig returns the interval and the limits that kuboConfig selects.
func newAnnouncerConfig(kuboConfig *config.Config) (keysweep.Config, error) {
	limits, err := parseSettings(kuboConfig.Plugins.Plugins[pluginName].Config)
	if err != nil {
		// Kubo prints only the innermost wrapped error, so err is not wrapped.
		return keysweep.Config{}, fmt.Errorf("invalid %s: %s", settingsPath, err.Error())
	}
	result := keysweep.DefaultConfig()
	// Kubo accepts an interval as long as the TTL, which would leave no time for the grace.
	result.Interval = min(getInterval(kuboConfig), result.RecordTTL*7/8)
	result.MaxConnections = limits.MaxConnections
	result.MaxDialRate = limits.MaxDialRate
	result.MaxBandwidth = limits.MaxBandwidth
	result.Logger = logger
	return result, nil
}

func parseSettings(value any) (settings, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return settings{}, err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	parsed := defaultSettings
	err = decoder.Decode(&parsed)
	return parsed, err
}
