package cli

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// reloader rereads the settings of a long-running command at each SIGHUP.
type reloader struct {
	// flags holds the settings with which the command started.
	flags   *pflag.FlagSet
	signals chan os.Signal
}

// newReloader starts to catch SIGHUP, which would otherwise terminate the process. The caller calls stopSignals.
func newReloader(flags *pflag.FlagSet) *reloader {
	r := &reloader{flags: flags, signals: make(chan os.Signal, 1)}
	signal.Notify(r.signals, syscall.SIGHUP)
	return r
}

func (r *reloader) stopSignals() { signal.Stop(r.signals) }

// reloadTarget is a new instance of the running command.
type reloadTarget struct {
	command *cobra.Command
	// apply validates the settings of command, and then puts those named in reloadable into effect. After an error nothing has changed.
	apply      func() error
	reloadable []string
}

// handleSignals reloads at each signal until ctx ends.
func (r *reloader) handleSignals(ctx context.Context, logger *slog.Logger, newTarget func() reloadTarget) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.signals:
		}
		if err := r.reloadSettings(logger, newTarget()); err != nil {
			logger.Error("reload failed; the settings are unchanged", "error", err)
		}
	}
}

func (r *reloader) reloadSettings(logger *slog.Logger, target reloadTarget) error {
	flags := target.command.Flags()
	if err := r.copyCommandLine(flags); err != nil {
		return err
	}
	if err := applySettings(target.command); err != nil {
		return err
	}
	// apply may normalize the values, as the start did.
	if err := target.apply(); err != nil {
		return err
	}
	var values []any
	flags.VisitAll(func(flag *pflag.Flag) {
		if slices.Contains(target.reloadable, flag.Name) {
			values = append(values, flag.Name, flag.Value.String())
		} else if flag.Value.String() != r.flags.Lookup(flag.Name).Value.String() {
			logger.Warn("changed setting takes effect only after a restart", "setting", getSettingName(flags, flag.Name))
		}
		logOverriddenSources(logger, flags, flag)
	})
	logger.Info("settings reloaded", values...)
	return nil
}

// copyCommandLine sets in flags what the command line set at the start.
func (r *reloader) copyCommandLine(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		original := r.flags.Lookup(flag.Name)
		if err != nil || !original.Changed || original.Annotations[sourceAnnotation] != nil {
			return
		}
		flag.Changed = true
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			err = list.Replace(original.Value.(pflag.SliceValue).GetSlice())
		} else {
			err = flag.Value.Set(original.Value.String())
		}
	})
	return err
}
