package cli

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/app/units"
	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/retrieval/gateway"
)

const (
	bitswapBandwidthFlag = "bitswap-max-bandwidth"
	gatewayCheckFlag     = "gateway-check-period"
)

func addRetrievalFlags(flags *pflag.FlagSet, config *daemon.Config) {
	flags.DurationVar(&config.GatewayCheckPeriod, gatewayCheckFlag, daemon.DefaultGatewayCheckPeriod, "how often to fetch a few sampled blocks from each announced gateway; 0 turns it off")
	flags.BoolVar(&config.Bitswap.Enabled, "bitswap", true, "answer Bitswap with blocks from the gateway, if an HTTP address is announced")
	config.Bitswap.MaxBandwidth = daemon.DefaultBitswapBandwidth
	flags.Var((*units.ByteRate)(&config.Bitswap.MaxBandwidth), bitswapBandwidthFlag, "cap on bytes per second that Bitswap reads from the gateway, such as 5MB or 40Mbit")
}

func validateRetrievalSettings(flags *pflag.FlagSet, config daemon.Config) error {
	if config.GatewayCheckPeriod < 0 {
		return newSettingError(flags, gatewayCheckFlag, fmt.Errorf("is %v, must not be negative", config.GatewayCheckPeriod))
	}
	if !config.Bitswap.Enabled {
		return nil
	}
	if config.Bitswap.MaxBandwidth <= 0 {
		return newSettingError(flags, bitswapBandwidthFlag, fmt.Errorf("is %d, must be positive; --bitswap=false turns Bitswap off", config.Bitswap.MaxBandwidth))
	}
	for _, addr := range httpaddr.Select(config.Announcer.AnnounceAddrs) {
		if _, err := gateway.New(addr, 1); err != nil {
			return newSettingError(flags, "announce-addr", err)
		}
	}
	return nil
}

// formatRetrievalRows returns the rows of "keysweep stats" for stats, which may be nil.
func formatRetrievalRows(stats *node.RetrievalStats) (rows []string) {
	if stats == nil {
		return nil
	}
	if bitswap := stats.Bitswap; bitswap != nil {
		rows = append(rows, fmt.Sprintf("bitswap\t%s and %s sent, limit %s/s, %s; dialable: %s",
			formatCount(bitswap.SentBlocks, "block"), humanize.IBytes(bitswap.SentBytes), humanize.Bytes(uint64(bitswap.MaxBandwidth)),
			formatCount(bitswap.FailedFetches, "failed gateway request"), stats.Dialable))
	}
	for _, checked := range stats.Gateways {
		row := fmt.Sprintf("gateway\t%s: %s of %s fetched", checked.Addr, formatNumber(checked.SampledBlocks-checked.FailedBlocks), formatCount(checked.SampledBlocks, "sampled block"))
		if checked.LastError != "" {
			row += "; " + formatRemoteError(errors.New(checked.LastError))
		}
		rows = append(rows, row)
	}
	for _, warning := range stats.Warnings {
		rows = append(rows, "warning\t"+warning.Message)
	}
	return rows
}
