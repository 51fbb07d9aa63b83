// Package base holds the types and the record framing that the keystore's packages share.
package base

import "github.com/keysweep/keysweep/internal/keyspace"

// Sequence numbers a commit. It starts at 1, and a value that a caller has seen is never reused.
type Sequence uint64

const (
	partitionBits = 7
	// PartitionCount is the number of partitions.
	PartitionCount = 1 << partitionBits
	// PrefixesPerPartition is the number of keyspace 16-bit prefixes in a partition.
	PrefixesPerPartition = keyspace.Prefix16Count / PartitionCount
	// YieldRows is how many rows background work handles between two yields.
	YieldRows = 2048
)

// Partition is the first 7 bits of a position.
type Partition uint8

// LocatePartition returns the partition of position.
func LocatePartition(position keyspace.Position) Partition {
	return Partition(position >> (keyspace.PositionBits - partitionBits))
}

// Range returns the positions of the partition.
func (s Partition) Range() keyspace.Range {
	return keyspace.NewPrefix(keyspace.Position(s)<<(keyspace.PositionBits-partitionBits), partitionBits).Range()
}

// Row is a key with the commit that saved it.
type Row struct {
	Position keyspace.Position
	Sequence Sequence
	Key      []byte
}
