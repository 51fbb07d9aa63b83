// Package denylist reads the denylists of IPFS gateways (IPIP-383), and keeps a node's denials equal to them.
package denylist

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"go.yaml.in/yaml/v3"

	"github.com/keysweep/keysweep/internal/node"
)

// maxHashFormats bounds the hashes of each key that a list can cause.
const maxHashFormats = 8

// rule is the number of a rule in its List, counted from 1, and negative for an allow rule. 0 is no rule.
type rule int32

// selectLater returns the rule that overrides the other.
func selectLater(a, b rule) rule {
	if max(a, -a) > max(b, -b) {
		return a
	}
	return b
}

// List is the rules of one denylist that name a whole block. It is immutable.
type List struct {
	// plain has the rules by the multihash that they name.
	plain map[string]rule
	// legacy has the rules that hash a CID, and hashed those that hash a multihash, by their hash function.
	legacy digestTable
	hashed []*digestTable
	// RuleCount counts these rules. PathRuleCount counts those for a path or an IPNS name, which match no key.
	RuleCount, PathRuleCount int
}

type hashFormat struct {
	code   uint64
	length int
}

// Parse returns the valid rules of content, and an error for the first line that is not one.
func Parse(content []byte) (*List, error) {
	list := &List{plain: map[string]rule{}}
	lines := strings.FieldsFuncSeq(string(bytes.TrimPrefix(content, []byte("\ufeff"))), func(character rune) bool { return character == '\n' || character == '\r' })
	headerLineCount, firstErr := parseHeader(lines)
	for line := range lines {
		text, _, _ := strings.Cut(strings.ReplaceAll(strings.TrimSpace(line), "\t", " "), " ") // Hints follow the rule.
		if headerLineCount--; headerLineCount >= 0 || text == "" || text[0] == '#' {
			continue
		}
		if err := list.addRule(text); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("invalid denylist rule %.120q: %w", line, err)
		}
	}
	return list, firstErr
}

// parseHeader returns how many of lines belong to the optional header, which ends with "---".
func parseHeader(lines iter.Seq[string]) (lineCount int, err error) {
	var text strings.Builder
	for line := range lines {
		if lineCount++; strings.TrimSpace(line) == "---" && text.Len() > 0 {
			var header struct{ Version int }
			if err := yaml.Unmarshal([]byte(text.String()), &header); err != nil {
				return lineCount, fmt.Errorf("invalid denylist header: %w", err)
			} else if header.Version > 1 {
				return lineCount, fmt.Errorf("the denylist has version %d, expected 1", header.Version)
			}
			return lineCount, nil
		} else if strings.HasPrefix(strings.TrimLeft(line, "!+-"), "/") {
			break
		}
		text.WriteString(line + "\n")
	}
	return 0, nil
}

func (l *List) addRule(text string) error {
	number := rule(l.RuleCount + 1)
	if text == "---" { // It ends an empty header.
		return nil
	} else if strings.ContainsAny(text[:1], "!+-") {
		text, number = text[1:], -number
	}
	if digest, isHashed := strings.CutPrefix(text, "//"); isHashed {
		return l.addHashedRule(digest, number)
	}
	namespace, rest, _ := strings.Cut(strings.TrimPrefix(text, "/"), "/")
	if !strings.HasPrefix(text, "/") {
		return errors.New(`expected /ipfs/, /ipns/ or //`)
	} else if namespace != "ipfs" && namespace != "ipld" {
		l.PathRuleCount++
		return nil
	}
	cidText, path, _ := strings.Cut(rest, "/")
	block, err := cid.Decode(cidText)
	if err != nil {
		return err
	} else if path != "" && path != "*" {
		l.PathRuleCount++
		return nil
	}
	l.plain[string(block.Hash())] = number
	l.RuleCount++
	return nil
}

func (l *List) addHashedRule(text string, number rule) error {
	if digest, err := hex.DecodeString(text); err == nil && len(digest) == legacyDigestSize {
		l.legacy.addRule(digest, number)
		l.RuleCount++
		return nil
	}
	encoded, err := multihash.FromB58String(text)
	if err != nil {
		return fmt.Errorf("expected a base58 multihash or a hexadecimal SHA-256: %w", err)
	}
	decoded, _ := multihash.Decode(encoded) // FromB58String has validated it.
	if _, err := multihash.Sum(nil, decoded.Code, decoded.Length); err != nil || decoded.Code == multihash.IDENTITY || decoded.Length < minDigestSize {
		return cmp.Or(err, fmt.Errorf("expected a digest of at least %d bytes", minDigestSize))
	}
	format := hashFormat{decoded.Code, decoded.Length}
	index := slices.IndexFunc(l.hashed, func(table *digestTable) bool { return table.format == format })
	if index < 0 && len(l.hashed) == maxHashFormats {
		return fmt.Errorf("the list has more than %d hash functions and lengths", maxHashFormats)
	} else if index < 0 {
		index, l.hashed = len(l.hashed), append(l.hashed, &digestTable{format: format})
	}
	l.hashed[index].addRule(decoded.Digest, number)
	l.RuleCount++
	return nil
}

// Lists is denylists in order. The last one with a rule for a key decides.
type Lists []*List

// IsDenied reports whether the last rule that matches key is no allow rule.
func (lists Lists) IsDenied(key multihash.Multihash) bool {
	for _, list := range slices.Backward(lists) {
		if match := selectLater(list.plain[string(key)], list.findHashedRule(key)); match != 0 {
			return match > 0
		}
	}
	return false
}

// HasHashedRules reports whether a key may be denied that ListNamedKeys does not yield.
func (lists Lists) HasHashedRules() bool {
	return slices.ContainsFunc(lists, func(list *List) bool { return len(list.legacy.rules) > 0 || len(list.hashed) > 0 })
}

// ListNamedKeys yields the denied keys that a rule names without hashing them, in no order. Its errors are nil.
func (lists Lists) ListNamedKeys(yield func(multihash.Multihash, error) bool) {
	for _, list := range lists {
		for text := range list.plain {
			key := multihash.Multihash(text)
			if node.ValidateKey(key) == nil && lists.IsDenied(key) && !yield(key, nil) {
				return
			}
		}
	}
}
