package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	environmentPrefix = "KEYSWEEP_"
	configFlag        = "config"
	// sourceAnnotation holds the name under which a flag's value was given, if that was not the flag itself.
	sourceAnnotation = "source"
	// overriddenAnnotation holds the sources whose value for a flag was not used.
	overriddenAnnotation = "overridden"
)

// addConfigFlag makes every flag of a command settable by environment variable and by file.
func addConfigFlag(flags *pflag.FlagSet) {
	flags.String(configFlag, "", "YAML `file` whose keys are flag names")
}

// applySettings fills the flags that the command line left unset, first from
// the environment and then from the config file. A command without --config
// takes only the node's address, token and authorities from the environment.
func applySettings(command *cobra.Command) error {
	flags := command.Flags()
	config := flags.Lookup(configFlag)
	emptyVariables := map[string]string{}
	for _, entry := range os.Environ() {
		variable, value, _ := strings.Cut(entry, "=")
		name, hasPrefix := strings.CutPrefix(variable, environmentPrefix)
		name = strings.ToLower(strings.ReplaceAll(name, "_", "-"))
		switch {
		case !hasPrefix:
		case value == "":
			emptyVariables[name] = variable
		case flags.Lookup(name) == nil:
			// Not an error: Kubernetes defines KEYSWEEP_PORT and others for a service named keysweep.
			if config != nil && name != authorityFlag {
				command.PrintErrf("warning: environment variable %s is not a setting of %s\n", variable, command.CommandPath())
			}
		case config != nil || name == apiFlag || name == providerFlag || name == tokenFlag || name == authorityFlag:
			if err := applySetting(flags, name, variable, value); err != nil {
				return err
			}
		}
	}
	if config == nil || config.Value.String() == "" {
		return nil
	}
	if err := applyConfigFile(flags, config.Value.String()); err != nil {
		return err
	}
	// An empty variable counts as unset, although its author may have meant it to clear the file's value.
	for name, variable := range emptyVariables {
		if flag := flags.Lookup(name); flag != nil && flag.Annotations[sourceAnnotation] != nil {
			flag.Annotations[overriddenAnnotation] = append(flag.Annotations[overriddenAnnotation], "empty "+variable)
		}
	}
	return nil
}

// applySetting sets the named flag to values unless it is already set.
func applySetting(flags *pflag.FlagSet, name, source string, values ...string) error {
	flag := flags.Lookup(name)
	if flag.Changed {
		return flags.SetAnnotation(name, overriddenAnnotation, append(flag.Annotations[overriddenAnnotation], source))
	}
	if len(values) == 0 {
		values = []string{""} // An empty list replaces the default.
	}
	for _, value := range values {
		if err := flag.Value.Set(value); err != nil {
			return newValueError(flag, source, value, err)
		}
	}
	flag.Changed = true
	return flags.SetAnnotation(name, sourceAnnotation, []string{source})
}

// getSettingName returns the named setting as the user gave it: as a flag, an environment variable or a line of the config file.
func getSettingName(flags *pflag.FlagSet, name string) string {
	if source := flags.Lookup(name).Annotations[sourceAnnotation]; source != nil {
		return source[0]
	}
	return "--" + name
}

// newSettingError returns the usage error for an invalid value of the named setting.
func newSettingError(flags *pflag.FlagSet, name string, cause error) error {
	return newExitError(exitUsage, "%s: %w", getSettingName(flags, name), cause)
}

// typeExpectations describes the values of pflag's own types, whose errors are those of strconv.
var typeExpectations = map[string]string{
	"bool":     "true or false",
	"int":      "an integer",
	"int64":    "an integer",
	"uint":     "a non-negative integer",
	"uint64":   "a non-negative integer",
	"float64":  "a number",
	"duration": "a duration such as 90s, 30m or 22h",
}

// newValueError returns the error for a value that flag could not parse.
func newValueError(flag *pflag.Flag, source, value string, cause error) error {
	if errors.Is(cause, strconv.ErrRange) {
		cause = errors.New("out of range")
	} else if expectation, ok := typeExpectations[flag.Value.Type()]; ok {
		cause = errors.New("expected " + expectation)
	}
	return fmt.Errorf("invalid value %q for %s: %w", value, source, cause)
}

// explainFlagError is the command line's counterpart of newValueError.
func explainFlagError(_ *cobra.Command, err error) error {
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok {
		return newValueError(invalid.GetFlag(), "--"+invalid.GetFlag().Name, invalid.GetValue(), invalid.Unwrap())
	}
	// pflag's messages for these repeat the whole argument, whose value may be a token.
	if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && strings.Contains(unknown.GetSpecifiedShortnames(), "=") {
		name, _, _ := strings.Cut(unknown.GetSpecifiedShortnames(), "=")
		return fmt.Errorf("unknown flag: -%s; a long flag starts with two dashes", name)
	}
	if malformed, ok := errors.AsType[*pflag.InvalidSyntaxError](err); ok {
		name, _, _ := strings.Cut(malformed.GetSpecifiedFlag(), "=")
		return fmt.Errorf("bad flag syntax: %s", name)
	}
	return err
}

// logSettings logs each setting that does not have its default, and where it came from.
func logSettings(logger *slog.Logger, flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Changed {
			return
		}
		value := flag.Value.String()
		if flag.Name == denylistFlag && strings.ContainsAny(value, "@?") { // A URL may have credentials.
			value = "(hidden)"
		} else if isSecret(flag.Name) && value != "" {
			value = "(hidden)"
			if flag.Annotations[sourceAnnotation] == nil {
				logger.Warn("other users of this machine can read a command line; use the environment or the config file", "setting", "--"+flag.Name)
			}
		}
		logger.Info("setting", "name", flag.Name, "value", value, "source", getSettingName(flags, flag.Name))
		logOverriddenSources(logger, flags, flag)
	})
}

func logOverriddenSources(logger *slog.Logger, flags *pflag.FlagSet, flag *pflag.Flag) {
	for _, source := range flag.Annotations[overriddenAnnotation] {
		logger.Warn("setting is overridden", "ignored", source, "by", getSettingName(flags, flag.Name))
	}
}
