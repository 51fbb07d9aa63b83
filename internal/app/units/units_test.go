package units

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestByteRateAcceptsOnlyUnambiguousUnits(t *testing.T) {
	var rate ByteRate
	for text, expected := range map[string]ByteRate{
		"0": 0, "75000": 75000, "1_000": 1000, "60MB": 60e6, "60 MB/s": 60e6, "1.5GB": 1.5e9, "75kB": 75e3, "75KB": 75e3, "2MiB": 2 << 20,
		"500Mbit": 62.5e6, "500mbit": 62.5e6, "1Gbit/s": 125e6, "500Mbps": 62.5e6, "60MBps": 60e6, "8Kibit": 1024, "100B": 100,
	} {
		require.NoError(t, rate.Set(text), text)
		require.Equal(t, expected, rate, text)
	}
	for _, text := range []string{"", "60M", "60Mb", "60mb", "1,5MB", "-1MB", "0.5", "1bit", "60MB/h", "99999999999TB", "NaN"} {
		require.ErrorContains(t, rate.Set(text), "expected", text)
	}
}

func TestEventRateAcceptsPeriod(t *testing.T) {
	var rate EventRate
	for text, expected := range map[string]EventRate{"200": 200, "0.5": 0.5, "200/s": 200, "600/min": 10, "1800/h": 0.5} {
		require.NoError(t, rate.Set(text), text)
		require.Equal(t, expected, rate, text)
	}
	for _, text := range []string{"", "fast", "5/", "5/day", "NaN", "Inf"} {
		require.ErrorContains(t, rate.Set(text), "expected", text)
	}
}
