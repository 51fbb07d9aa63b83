package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/node"
)

type peerOptions struct {
	config                                daemon.PeerConfig
	logging                               logOptions
	bootstrap, listenAddrs, announceAddrs []string
}

func newPeerCommand(fs vfs.FS) *cobra.Command {
	command, _ := buildPeerCommand(fs)
	return command
}

func buildPeerCommand(fs vfs.FS) (*cobra.Command, *peerOptions) {
	options := &peerOptions{config: daemon.PeerConfig{Store: batchserver.DefaultConfig()}}
	options.config.Store.FS = fs
	command := &cobra.Command{
		Use:   "peer --data-dir DIRECTORY",
		Short: "Run a lookup peer that also speaks the batch protocol",
		Long: `Run a Kademlia server that stores provider records, until SIGINT or SIGTERM. It accepts
stock ADD_PROVIDER frames and the batch protocol. When it is listening, it prints a
line that starts with "keysweep ready".

Flags can also be environment variables or keys of the --config file, as for serve.
SIGHUP rereads the file, and applies its log level.`,
		Example: `  # The first peer of a network, then another.
  keysweep peer --data-dir peer1 --listen /ip4/127.0.0.1/tcp/4401
  keysweep peer --data-dir peer2 --listen /ip4/127.0.0.1/tcp/4402 --bootstrap /ip4/127.0.0.1/tcp/4401/p2p/PEER_ID`,
		Args: cobra.NoArgs,
		RunE: options.runCommand,
	}
	options.addFlags(command.Flags())
	return command, options
}

func (o *peerOptions) addFlags(flags *pflag.FlagSet) {
	store := &o.config.Store
	flags.SortFlags = false
	flags.StringVar(&o.config.DataDir, "data-dir", "", "`directory` of the records and the identity (required)")
	flags.StringSliceVar(&o.bootstrap, "bootstrap", nil, "`multiaddr` of another peer, or \"amino\" for the public IPFS network (repeatable)")
	flags.StringSliceVar(&o.listenAddrs, "listen", []string{"/ip4/0.0.0.0/tcp/4401", "/ip4/0.0.0.0/udp/4401/quic-v1"},
		"libp2p `multiaddr` to listen on (repeatable)")
	addSwarmKeyFlag(flags)
	flags.StringSliceVar(&o.announceAddrs, "announce-addr", nil, "`multiaddr` to advertise instead of the listen addresses (repeatable)")
	flags.StringVar((*string)(&o.config.Protocol), "protocol", string(node.DefaultConfig().Protocol), "Kademlia protocol `ID`")
	flags.DurationVar(&store.RecordTTL, "record-ttl", store.RecordTTL, "how long a record is served after it was stored or renewed")
	flags.Int64Var(&store.MaxRecords, "max-records", store.MaxRecords, "quota of all providers' records")
	flags.Int64Var(&store.MaxRecordsPerProvider, "max-records-per-provider", store.MaxRecordsPerProvider, "quota of one provider's records")
	flags.Int64Var(&store.MaxProviders, "max-providers", store.MaxProviders, "quota of providers")
	o.logging.addFlags(flags)
	addConfigFlag(flags)
}

func (o *peerOptions) runCommand(command *cobra.Command, _ []string) (err error) {
	reloader := newReloader(command.Flags())
	defer reloader.stopSignals()
	if err := o.completeConfig(command.Flags()); err != nil {
		return err
	}
	if o.config.Store.Logger, err = o.logging.newLogger(command); err != nil {
		return err
	}
	logSettings(o.config.Store.Logger, command.Flags())
	ctx, cancel := context.WithCancel(command.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { reloader.handleSignals(ctx, o.config.Store.Logger, o.newReloadTarget) })
	err = daemon.RunPeer(ctx, o.config, command.OutOrStdout())
	if errors.Is(err, daemon.ErrHost) {
		return fmt.Errorf("%s: %w", getSettingName(command.Flags(), "listen"), err)
	}
	return err
}

func (o *peerOptions) newReloadTarget() reloadTarget {
	command, reloaded := buildPeerCommand(o.config.Store.FS)
	return reloadTarget{command: command, reloadable: []string{"log-level"}, apply: func() error {
		_, loggerErr := reloaded.logging.newLogger(command)
		if err := errors.Join(reloaded.completeConfig(command.Flags()), loggerErr); err != nil {
			return err
		}
		o.logging.activeLevel.Set(reloaded.logging.activeLevel.Level())
		return nil
	}}
}

// completeConfig parses the settings that are still text, and validates the result.
func (o *peerOptions) completeConfig(flags *pflag.FlagSet) (err error) {
	switch {
	case o.config.DataDir == "":
		return newExitError(exitUsage, "--data-dir is required")
	case len(o.listenAddrs) == 0:
		return newSettingError(flags, "listen", errors.New("a lookup peer needs at least one address"))
	case !strings.HasPrefix(string(o.config.Protocol), "/"):
		return newSettingError(flags, "protocol", fmt.Errorf(`%q must start with "/"`, o.config.Protocol))
	}
	if o.config.Bootstrap, err = parseBootstrap(o.bootstrap); err != nil {
		return newSettingError(flags, "bootstrap", err)
	}
	if o.config.ListenAddrs, err = parseMultiaddrs(o.listenAddrs); err != nil {
		return newSettingError(flags, "listen", err)
	}
	if o.config.SwarmKey, o.config.ListenAddrs, err = configurePrivateNetwork(flags, o.bootstrap, o.config.ListenAddrs); err != nil {
		return err
	}
	if o.config.AnnounceAddrs, err = parseMultiaddrs(o.announceAddrs); err != nil {
		return newSettingError(flags, "announce-addr", err)
	}
	if err := o.config.Store.Validate(); err != nil {
		return newExitError(exitUsage, "%s", strings.NewReplacer(
			"invalid config: ", "",
			"RecordTTL", getSettingName(flags, "record-ttl"),
			"MaxRecordsPerProvider", getSettingName(flags, "max-records-per-provider"),
			"MaxRecords", getSettingName(flags, "max-records"),
			"MaxProviders", getSettingName(flags, "max-providers"),
		).Replace(err.Error()))
	}
	return nil
}
