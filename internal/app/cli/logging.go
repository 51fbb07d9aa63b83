package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// logOptions is the logging flags of a long-running command.
type logOptions struct {
	level  string
	format string
	// activeLevel is the level of the logger that newLogger returned.
	activeLevel slog.LevelVar
}

func (o *logOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.level, "log-level", "info", "lowest `level` logged: debug, info, warn or error")
	flags.StringVar(&o.format, "log-format", "text", "log `format`: text or json")
}

// newLogger returns a logger that writes to the command's standard error.
func (o *logOptions) newLogger(command *cobra.Command) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(o.level)) != nil {
		return nil, newSettingError(command.Flags(), "log-level", fmt.Errorf("%q must be debug, info, warn or error", o.level))
	}
	o.activeLevel.Set(level)
	options := &slog.HandlerOptions{Level: &o.activeLevel}
	switch o.format {
	case "text":
		return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)), nil
	}
	return nil, newSettingError(command.Flags(), "log-format", fmt.Errorf("%q must be text or json", o.format))
}
