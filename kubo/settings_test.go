package kubo

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/ipfs/kubo/config"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func parseSettingsJSON(t *testing.T, text string) (settings, error) {
	var value any
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return parseSettings(value)
}

func TestSettingsAcceptNumbersAndUnits(t *testing.T) {
	for text, expected := range map[string]settings{
		`null`:                          defaultSettings,
		`{"API": "", "APIToken": null}`: defaultSettings,
		`{"Holders": 19}`:               {Holders: 19, MaxConnections: 48, MaxDialRate: 400},
		`{"MaxBandwidth": 60000000}`:    {MaxConnections: 48, MaxDialRate: 400, MaxBandwidth: 60e6},
		`{"MaxBandwidth": "500Mbit"}`:   {MaxConnections: 48, MaxDialRate: 400, MaxBandwidth: 62.5e6},
		`{"maxconnections": "8"}`:       {MaxConnections: 8, MaxDialRate: 400},
		`{"MaxDialRate": "30/min"}`:     {MaxConnections: 48, MaxDialRate: 0.5},
	} {
		parsed, err := parseSettingsJSON(t, text)
		require.NoError(t, err, text)
		require.Equal(t, expected, parsed, text)
	}
}

func TestBandwidthScheduleReachesTheAnnouncer(t *testing.T) {
	parsed, err := parseSettingsJSON(t, `{"BandwidthSchedule": "08:00-20:00=8Mbit"}`)
	require.NoError(t, err)
	expected := node.BandwidthSchedule{{Start: 8 * time.Hour, End: 20 * time.Hour, MaxBandwidth: 1e6}}
	require.Equal(t, expected, newAnnouncerConfig(&config.Config{}, parsed).BandwidthSchedule)
}

// The addresses are only parsed.
func TestSettingsErrorsNameKeyAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		`"MaxConnections=8"`:                     "expected a JSON object",
		`{"MaxConnections": 1.5}`:                "MaxConnections: expected an integer",
		`{"MaxBandwidth": "60M"}`:                "MaxBandwidth: expected bytes per second",
		`{"APIToken": true}`:                     "APIToken: expected a number or a string",
		`{"APIToken": " "}`:                      "APIToken: a token cannot",
		`{"API": 5301}`:                          "expected HOST:PORT",
		`{"API": ":5301"}`:                       "so APIToken is required",
		`{"APIReadToken": "a"}`:                  "requires a different APIToken",
		`{"APIReadToken": "a", "APIToken": "a"}`: "requires a different APIToken",
	} {
		_, err := parseSettingsJSON(t, text)
		require.ErrorContains(t, err, expected, text)
	}
}
