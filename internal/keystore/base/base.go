// Package base holds the types and the record framing that the keystore's packages share.
package base

import "github.com/keysweep/keysweep/internal/keyspace"

// Sequence numbers a commit. It starts at 1, and a value that a caller has seen is never reused.
type Sequence uint64

const (
	shardBits = 7
	// ShardCount is the number of shards.
	ShardCount = 1 << shardBits
	// BucketsPerShard is the number of keyspace buckets in a shard.
	BucketsPerShard = keyspace.BucketCount / ShardCount
	// YieldRows is how many rows background work handles between two yields.
	YieldRows = 2048
)

// Shard is the first 7 bits of a position.
type Shard uint8

// LocateShard returns the shard of position.
func LocateShard(position keyspace.Position) Shard {
	return Shard(position >> (keyspace.PositionBits - shardBits))
}

// Range returns the positions of the shard.
func (s Shard) Range() keyspace.Range {
	return keyspace.NewPrefix(keyspace.Position(s)<<(keyspace.PositionBits-shardBits), shardBits).Range()
}

// Row is a key with the commit that saved it.
type Row struct {
	Position keyspace.Position
	Sequence Sequence
	Key      []byte
}
