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
		var prefix keyspace.Prefix
		if field != wholeKeyspace {
			value, err := strconv.ParseUint(field, 2, keyspace.PositionBits)
			if err != nil || len(field) > keyspace.PositionBits {
				return fmt.Errorf("shard %q is not a prefix", field)
			}
			prefix = newPrefix(value, len(field))
		}
		if uint64(prefix.Start) != nextStart {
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
