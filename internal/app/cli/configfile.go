package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

var (
	// settingNamePattern matches the part of a key that is safe to print. The rest may be a token, as in "api-token:abc".
	settingNamePattern = regexp.MustCompile(`^[\w-]*`)
	// syntaxErrorPattern matches the parser's errors that quote nothing from the file.
	syntaxErrorPattern = regexp.MustCompile(`^yaml: line \d+: `)
)

// yamlFlagType is the type of a flag that parses its value as YAML.
const yamlFlagType = "yaml"

const quotingAdvice = `quote a value that starts with "!", "&", "*", "#" or another YAML indicator`

// applyConfigFile applies every entry of the YAML file at path, or fails. No error contains the value of a secret.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%s: %w", getSettingName(flags, configFlag), err)
	}
	entries, err := parseConfigEntries(content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	lineOf := map[string]int{}
	for index := 0; index < len(entries); index += 2 {
		key, name := entries[index], entries[index].Value
		source := fmt.Sprintf("%s (%s:%d)", settingNamePattern.FindString(name), path, key.Line)
		flag := flags.Lookup(name)
		switch {
		case name != settingNamePattern.FindString(name):
			return fmt.Errorf(`%s must be followed by ": " and its value`, source)
		case flag == nil || name == configFlag || name == "help":
			return fmt.Errorf("unknown setting %s", source)
		case lineOf[name] != 0:
			return fmt.Errorf("%s is already set on line %d", source, lineOf[name])
		}
		lineOf[name] = key.Line
		values, err := decodeSetting(flag, entries[index+1])
		if err != nil {
			return fmt.Errorf("%s %w", source, err)
		}
		if err := applySetting(flags, name, source, values...); err != nil {
			return err
		}
	}
	return nil
}

// parseConfigEntries returns the keys and values of all documents of content, alternating.
func parseConfigEntries(content []byte) (entries []*yaml.Node, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return entries, nil
		case err != nil && syntaxErrorPattern.MatchString(err.Error()):
			return nil, err
		case err != nil:
			return nil, errors.New("invalid YAML; " + quotingAdvice)
		}
		switch root := document.Content[0]; {
		case root.Kind == yaml.MappingNode:
			entries = append(entries, root.Content...)
		case !isAbsent(root):
			return nil, fmt.Errorf(`line %d: expected "name: value"`, root.Line)
		}
	}
}

func isAbsent(node *yaml.Node) bool { return node.ShortTag() == "!!null" && node.Anchor == "" }

// decodeSetting returns the value or the list of values of flag. Its error continues a sentence that names the setting.
func decodeSetting(flag *pflag.Flag, node *yaml.Node) (values []string, err error) {
	if flag.Value.Type() == yamlFlagType {
		text, err := yaml.Marshal(node)
		return []string{string(text)}, err
	}
	_, isList := flag.Value.(pflag.SliceValue)
	if node.Kind == yaml.AliasNode && !isSecret(flag.Name) {
		node = node.Alias
	}
	items := []*yaml.Node{node}
	if isList && (node.Kind == yaml.SequenceNode || isAbsent(node)) {
		items = node.Content
	}
	for _, item := range items {
		if item.Kind == yaml.AliasNode && !isSecret(flag.Name) {
			item = item.Alias
		}
		// YAML takes the start of such a value for a tag or an anchor, and would pass on only the rest.
		hasTag := item.Style&yaml.TaggedStyle != 0 && item.Tag != "!!str"
		switch {
		case item.ShortTag() == "!!null" || item.Value == "" && hasTag:
			return nil, errors.New("is blank; " + quotingAdvice + `, or write "" for none`)
		case item.Kind != yaml.ScalarNode || hasTag || item.Anchor != "" && isSecret(flag.Name):
			return nil, errors.New("is not a plain value; " + quotingAdvice)
		}
		values = append(values, item.Value)
	}
	return values, nil
}

// isSecret reports whether the value of the named setting must not be printed.
func isSecret(name string) bool {
	return strings.HasSuffix(name, "token") || strings.Contains(name, "secret") || strings.Contains(name, "password")
}
