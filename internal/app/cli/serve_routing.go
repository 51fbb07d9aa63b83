package cli

import (
	"fmt"
	"net"

	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/app/units"
)

const (
	routingListenFlag = "routing-listen"
	routingRateFlag   = "routing-max-rate"
)

func addRoutingFlags(flags *pflag.FlagSet, config *daemon.RoutingConfig) {
	flags.String(routingListenFlag, "", "`address` on which anyone may ask /routing/v1/providers for the saved keys")
	config.MaxRequestRate = 1000
	flags.Var((*units.EventRate)(&config.MaxRequestRate), routingRateFlag, "cap on the requests per second of --routing-listen")
}

// listenRouting sets config.Listener if the flags ask for it. daemon.Run closes that.
func listenRouting(flags *pflag.FlagSet, config *daemon.RoutingConfig) error {
	address, err := flags.GetString(routingListenFlag)
	if err != nil || address == "" {
		return err
	} else if !(config.MaxRequestRate > 0) {
		return newSettingError(flags, routingRateFlag, fmt.Errorf("is %v, must be positive", config.MaxRequestRate))
	}
	if config.Listener, err = net.Listen("tcp", address); err != nil {
		return fmt.Errorf("%s: %w", getSettingName(flags, routingListenFlag), err)
	}
	return nil
}
