package cli

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	environmentPrefix = "KEYSWEEP_"
	configFlag        = "config"
	// sourceAnnotation holds the name under which a flag's value was given, if that was not the flag itself.
	sourceAnnotation = "source"
)

// addConfigFlag makes every flag of a command settable by environment variable and by file.
func addConfigFlag(flags *pflag.FlagSet) {
	flags.String(configFlag, "", "YAML `file` whose keys are flag names")
}

// applySettings fills the flags that the command line left unset, first from
// the environment and then from the config file. A command without --config
// takes only the node's address and token from the environment.
func applySettings(command *cobra.Command) error {
	flags := command.Flags()
	config := flags.Lookup(configFlag)
	for _, entry := range os.Environ() {
		variable, value, _ := strings.Cut(entry, "=")
		name, hasPrefix := strings.CutPrefix(variable, environmentPrefix)
		name = strings.ToLower(strings.ReplaceAll(name, "_", "-"))
		switch {
		case !hasPrefix || value == "":
		case flags.Lookup(name) == nil:
			// Not an error: Kubernetes defines KEYSWEEP_PORT and others for a service named keysweep.
			if config != nil {
				command.PrintErrf("warning: environment variable %s is not a setting of %s\n", variable, command.CommandPath())
			}
		case config != nil || name == apiFlag || name == tokenFlag:
			if err := applySetting(flags, name, variable, value); err != nil {
				return err
			}
		}
	}
	if config == nil || config.Value.String() == "" {
		return nil
	}
	return applyConfigFile(flags, config.Value.String())
}

func applyConfigFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%s: %w", getSettingName(flags, configFlag), err)
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(content, &settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		node, flag := settings[name], flags.Lookup(name)
		source := fmt.Sprintf("%s (%s:%d)", name, path, node.Line)
		if flag == nil || name == configFlag || name == "help" {
			return fmt.Errorf("unknown setting %s", source)
		}
		values := make([]string, 1)
		if _, isList := flag.Value.(pflag.SliceValue); isList && node.Kind == yaml.SequenceNode {
			err = node.Decode(&values)
		} else {
			err = node.Decode(&values[0])
		}
		if err != nil {
			return fmt.Errorf("%s: %w", source, err)
		}
		isExplicitlyEmpty := node.Value == "" && node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0
		if name == tokenFlag && !isExplicitlyEmpty && strings.TrimSpace(values[0]) == "" {
			return fmt.Errorf(`%s is blank; quote a token that starts with "!", "&" or "#", or write "" for no token`, source)
		}
		if err := applySetting(flags, name, source, values...); err != nil {
			return err
		}
	}
	return nil
}

// applySetting sets the named flag to values unless it is already set.
func applySetting(flags *pflag.FlagSet, name, source string, values ...string) error {
	flag := flags.Lookup(name)
	if flag.Changed {
		return nil
	}
	if len(values) == 0 {
		values = []string{""} // An empty list replaces the default.
	}
	for _, value := range values {
		if err := flag.Value.Set(value); err != nil {
			return fmt.Errorf("invalid value %q for %s: %w", value, source, err)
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
