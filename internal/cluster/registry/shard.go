package registry

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// MaxShards bounds the shards of one provider.
const MaxShards = 1024

// wholeKeyspace names the prefix without bits.
const wholeKeyspace = "all"

// ShardID names a shard as PROVIDER/BITS, such as "main/0110". It is also a relative path.
type ShardID string

// NewShardID returns the ID of the shard of provider that has prefix.
func NewShardID(provider string, prefix keyspace.Prefix) ShardID {
	return ShardID(provider + "/" + formatPrefix(prefix))
}

// GetProvider returns the name of the shard's provider.
func (id ShardID) GetProvider() string {
	provider, _, _ := strings.Cut(string(id), "/")
	return provider
}

// GetPrefix returns the prefix of the shard's keys. It is the whole keyspace for an ID that NewShardID has not made.
func (id ShardID) GetPrefix() keyspace.Prefix {
	_, text, _ := strings.Cut(string(id), "/")
	prefix, _ := parsePrefix(text)
	return prefix
}

// Contains reports whether other is id, or results from splits of it.
func (id ShardID) Contains(other ShardID) bool {
	prefix, otherPrefix := id.GetPrefix(), other.GetPrefix()
	return id.GetProvider() == other.GetProvider() && prefix.Length <= otherPrefix.Length && prefix.Contains(otherPrefix.Start)
}

// Layout is a provider's shards: prefixes of any lengths that cover the keyspace once, in keyspace order.
type Layout []keyspace.Prefix

// NewLayout returns shardCount prefixes of equal length.
func NewLayout(shardCount int) (Layout, error) {
	if shardCount < 1 || shardCount > MaxShards || bits.OnesCount(uint(shardCount)) != 1 {
		return nil, fmt.Errorf("shards is %d, must be a power of two from 1 to %d", shardCount, MaxShards)
	}
	layout, length := make(Layout, shardCount), bits.TrailingZeros(uint(shardCount))
	for index := range layout {
		layout[index] = newPrefix(uint64(index), length)
	}
	return layout, nil
}

// FindIndex returns the index of the prefix that contains position.
func (l Layout) FindIndex(position keyspace.Position) int {
	index, _ := slices.BinarySearchFunc(l, position, func(prefix keyspace.Prefix, position keyspace.Position) int {
		return cmp.Compare(prefix.Range().Last, position)
	})
	return index
}

// ListCovering returns the prefixes of l that overlap prefix: its descendants after a split, and otherwise itself or its ancestor.
func (l Layout) ListCovering(prefix keyspace.Prefix) Layout {
	return slices.Clip(l[l.FindIndex(prefix.Start) : l.FindIndex(prefix.Range().Last)+1])
}

// ListShardIDs returns the IDs of the shards of provider, whose layout is l.
func (l Layout) ListShardIDs(provider string) []ShardID {
	ids := make([]ShardID, len(l))
	for index, prefix := range l {
		ids[index] = NewShardID(provider, prefix)
	}
	return ids
}

// MarshalText writes the bits of each prefix, separated by spaces.
func (l Layout) MarshalText() ([]byte, error) {
	texts := make([]string, len(l))
	for index, prefix := range l {
		texts[index] = formatPrefix(prefix)
	}
	return []byte(strings.Join(texts, " ")), nil
}

// UnmarshalText fails unless the prefixes cover the keyspace once.
func (l *Layout) UnmarshalText(text []byte) error {
	var layout Layout
	var nextStart uint64
	for field := range strings.FieldsSeq(string(text)) {
		prefix, err := parsePrefix(field)
		if err != nil {
			return err
		} else if uint64(prefix.Start) != nextStart {
			return fmt.Errorf("shard %q does not start at the end of the previous one", field)
		}
		layout, nextStart = append(layout, prefix), uint64(prefix.Range().Last)+1
	}
	if nextStart != 1<<keyspace.PositionBits {
		return fmt.Errorf("%d shards do not cover the keyspace", len(layout))
	}
	*l = layout
	return nil
}

func newPrefix(value uint64, length int) keyspace.Prefix {
	return keyspace.NewPrefix(keyspace.Position(value<<(keyspace.PositionBits-length)), uint8(length))
}

func formatPrefix(prefix keyspace.Prefix) string { return cmp.Or(prefix.String(), wholeKeyspace) }

func parsePrefix(text string) (keyspace.Prefix, error) {
	if text == wholeKeyspace {
		return keyspace.Prefix{}, nil
	}
	value, err := strconv.ParseUint(text, 2, keyspace.PositionBits)
	if err != nil || len(text) > keyspace.PositionBits {
		return keyspace.Prefix{}, fmt.Errorf("shard %q is not a prefix", text)
	}
	return newPrefix(value, len(text)), nil
}
