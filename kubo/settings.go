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

// settings has the meaning of the keysweep.Config fields with the same names. MaxBandwidth
// is omitted: it caps the key count, and at that cap every write to the blockstore would block.
type settings struct {
	MaxConnections int
	MaxDialRate    float64
}

// The default cap fits between the watermarks of Kubo's connection manager, 32 and 96.
var defaultSettings = settings{MaxConnections: 48, MaxDialRate: 50}

// hasDHTSchedule reports whether stock Kubo would reprovide periodically through its built-in DHT.
func hasDHTSchedule(kuboConfig *config.Config) bool {
	return kuboConfig.Provide.Enabled.WithDefault(config.DefaultProvideEnabled) &&
		getInterval(kuboConfig) > 0 &&
		kuboConfig.Routing.Type.WithDefault(config.DefaultRoutingType) != "custom"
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
