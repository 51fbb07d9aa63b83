package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ReadFileFunc reads a scenario file, like os.ReadFile.
type ReadFileFunc func(path string) ([]byte, error)

// Load reads the scenario at path with the files that it extends, applies
// overrides of the form "network.peers=100", and validates the result.
func Load(readFile ReadFileFunc, path string, overrides ...string) (*Scenario, error) {
	scenario := newDefaultScenario()
	if err := scenario.decodeFile(readFile, path, nil); err != nil {
		return nil, err
	}
	scenario.Name = strings.TrimSuffix(filepath.ToSlash(path), filepath.Ext(path))
	overridden, err := scenario.Override(overrides...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return overridden, nil
}

// decodeFile decodes the file's bases and then the file into s, so that mappings merge and lists are replaced.
func (s *Scenario) decodeFile(readFile ReadFileFunc, path string, descendants []string) error {
	if slices.Contains(descendants, path) {
		return fmt.Errorf("%s extends itself", path)
	}
	content, err := readFile(path)
	if err != nil {
		return fmt.Errorf("read scenario: %w", err)
	}
	var header Scenario
	if err := decodeStrictly(content, &header); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, base := range header.Extends {
		basePath := filepath.ToSlash(filepath.Join(filepath.Dir(path), base))
		if filepath.IsAbs(base) {
			basePath = base
		}
		if err := s.decodeFile(readFile, basePath, append(descendants, path)); err != nil {
			return err
		}
	}
	return decodeStrictly(content, s)
}

var (
	unknownFieldPattern = regexp.MustCompile(`field (\S+) not found in type \S+`)
	lineNumberPattern   = regexp.MustCompile(`line \d+: `)
)

func decodeStrictly(content []byte, scenario *Scenario) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	err := decoder.Decode(scenario)
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		message := unknownFieldPattern.ReplaceAllString(strings.Join(typeError.Errors, "; "), `unknown field "$1"`)
		return errors.New(strings.ReplaceAll(message, "time.Duration", "a duration such as 90s or 1h30m"))
	}
	switch {
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty")
	case err == nil && !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF):
		return errors.New("the file has more than one YAML document")
	}
	return err
}

// Override returns a validated copy of s with overrides applied.
func (s *Scenario) Override(overrides ...string) (*Scenario, error) {
	var root yaml.Node
	if err := root.Encode(s); err != nil {
		return nil, err
	}
	for _, override := range overrides {
		if err := applyOverride(&root, override); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	content, err := yaml.Marshal(&root)
	if err != nil {
		return nil, err
	}
	result := &Scenario{Name: s.Name, Overrides: slices.Concat(s.Overrides, overrides)}
	if err := decodeStrictly(content, result); err != nil {
		return nil, fmt.Errorf("overrides %q: %s", overrides, lineNumberPattern.ReplaceAllString(err.Error(), ""))
	}
	if result.Extends = nil; result.Mode == ModeVirtual {
		result.Compression = 1
	}
	for index := range result.Traffic {
		result.Traffic[index].applyDefaults()
	}
	result.Cluster.applyDefaults()
	return result, result.validate()
}

func applyOverride(node *yaml.Node, override string) error {
	path, text, _ := strings.Cut(override, "=")
	var value yaml.Node
	if err := yaml.Unmarshal([]byte(text), &value); err != nil {
		return err
	}
	if len(value.Content) == 0 {
		return errors.New("must have the form PATH=VALUE")
	}
	for name := range strings.SplitSeq(path, ".") {
		if node = findChild(node, name); node == nil {
			return fmt.Errorf("%q is neither a field nor the index of a list element", name)
		}
	}
	*node = *value.Content[0]
	return nil
}

// findChild returns a list's element or a mapping's value, which it adds if it is missing.
func findChild(node *yaml.Node, name string) *yaml.Node {
	switch node.Kind {
	case yaml.SequenceNode:
		if index, err := strconv.Atoi(name); err == nil && index >= 0 && index < len(node.Content) {
			return node.Content[index]
		}
	case yaml.MappingNode:
		for pair := range slices.Chunk(node.Content, 2) {
			if pair[0].Value == name {
				return pair[1]
			}
		}
		child := &yaml.Node{Kind: yaml.MappingNode}
		node.Content = append(node.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: name}, child)
		return child
	}
	return nil
}
