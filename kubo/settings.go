package kubo

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/ipfs/kubo/config"

	"github.com/keysweep/keysweep/internal/app/units"
	"github.com/keysweep/keysweep/internal/node"
)

// settingsPath is the key of the plugin's settings in Kubo's configuration.
const settingsPath = "Plugins.Plugins." + pluginName + ".Config"

// settings is the content of settingsPath.
type settings struct {
	// These are the node.Config fields with the same names.
	Holders           int
	MaxConnections    int
	MaxDialRate       units.EventRate
	MaxBandwidth      units.ByteRate
	BandwidthSchedule units.Schedule
	MaxRecordsPerPeer units.Count
	// API is where the daemon's API and status page are served, or nil. The tokens are those of httpapi.Config.
	API                    *net.TCPAddr
	APIToken, APIReadToken string
	// APITLSCert and APITLSKey are the PEM files with which the API serves HTTPS, or both empty.
	APITLSCert, APITLSKey string
}

// The default cap fits between the watermarks of Kubo's connection manager, 32 and 96.
// A first announcement dials each server about twice, so the dial rate decides its duration on a fast network.
var defaultSettings = settings{MaxConnections: 48, MaxDialRate: 400}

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

// newAnnouncerConfig returns the interval of kuboConfig with limits.
func newAnnouncerConfig(kuboConfig *config.Config, limits settings) node.Config {
	result := node.DefaultConfig()
	// Kubo accepts an interval as long as the TTL, which would leave no time for the grace.
	result.Interval = min(getInterval(kuboConfig), result.RecordTTL*7/8)
	result.Holders = limits.Holders
	result.MaxConnections = limits.MaxConnections
	result.MaxDialRate = float64(limits.MaxDialRate)
	result.MaxBandwidth = int64(limits.MaxBandwidth)
	result.BandwidthSchedule = node.BandwidthSchedule(limits.BandwidthSchedule)
	result.MaxRecordsPerPeer = int64(limits.MaxRecordsPerPeer)
	result.Logger = logger
	return result
}

// newSettingsError does not wrap err, because Kubo prints only the innermost wrapped error.
func newSettingsError(err error) error {
	return fmt.Errorf("invalid %s: %s", settingsPath, err.Error())
}

func setInteger(target *int, text string) (err error) {
	if *target, err = strconv.Atoi(text); err != nil {
		return errors.New("expected an integer")
	}
	return nil
}

// parseSettings parses the decoded JSON at settingsPath. Each value is parsed as text, so it may be a number or a string.
func parseSettings(value any) (settings, error) {
	parsed := defaultSettings
	setters := map[string]func(text string) error{
		"Holders":           func(text string) error { return setInteger(&parsed.Holders, text) },
		"MaxConnections":    func(text string) error { return setInteger(&parsed.MaxConnections, text) },
		"MaxDialRate":       parsed.MaxDialRate.Set,
		"MaxBandwidth":      parsed.MaxBandwidth.Set,
		"BandwidthSchedule": parsed.BandwidthSchedule.Set,
		"MaxRecordsPerPeer": parsed.MaxRecordsPerPeer.Set,
		"API":               parsed.setAPI,
		"APIToken":          func(text string) error { return setToken(&parsed.APIToken, text) },
		"APIReadToken":      func(text string) error { return setToken(&parsed.APIReadToken, text) },
		"APITLSCert":        func(text string) error { parsed.APITLSCert = text; return nil },
		"APITLSKey":         func(text string) error { parsed.APITLSKey = text; return nil },
	}
	entries, isObject := value.(map[string]any)
	if !isObject && value != nil {
		return settings{}, errors.New("expected a JSON object")
	}
	names := slices.Sorted(maps.Keys(setters))
	for name, entry := range entries {
		index := slices.IndexFunc(names, func(known string) bool { return strings.EqualFold(known, name) })
		if index < 0 {
			return settings{}, fmt.Errorf("unknown key %q, expected one of %s", name, strings.Join(names, ", "))
		}
		set := setters[names[index]]
		var err error
		switch entry := entry.(type) {
		case nil:
		case string:
			err = set(entry)
		case float64:
			err = set(strconv.FormatFloat(entry, 'f', -1, 64))
		default:
			err = errors.New("expected a number or a string")
		}
		if err != nil {
			return settings{}, fmt.Errorf("%s: %w", name, err)
		}
	}
	return parsed, parsed.validateAccess()
}

func (s *settings) setAPI(text string) (err error) {
	if text == "" {
		return nil
	}
	if s.API, err = net.ResolveTCPAddr("tcp", text); err != nil {
		return fmt.Errorf("%w; expected HOST:PORT", err)
	}
	return nil
}

func setToken(token *string, text string) error {
	if text != strings.TrimSpace(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return errors.New("a token cannot contain a control character, or begin or end with a space")
	}
	*token = text
	return nil
}

// validateAccess refuses the settings that would not protect the API as they appear to.
func (s *settings) validateAccess() error {
	if s.API != nil && !s.API.IP.IsLoopback() && s.APIToken == "" {
		return fmt.Errorf("API %s is not a loopback address, so APIToken is required", s.API)
	}
	if (s.APITLSCert == "") != (s.APITLSKey == "") {
		return errors.New("APITLSCert and APITLSKey must be set together")
	}
	if s.APIReadToken != "" && (s.APIToken == "" || s.APIToken == s.APIReadToken) {
		return errors.New("APIReadToken requires a different APIToken, or it would not be read-only")
	}
	return nil
}
