// Package base holds the types and the record framing that the keystore's packages share.
package base

import "github.com/keysweep/keysweep/internal/keyspace"

// Sequence numbers a commit. It starts at 1, and a value that a caller has seen is never reused.
type Sequence uint64

const (
	partitionBits = 7
	// PartitionCount is the number of partitions.
	PartitionCount = 1 << partitionBits
	// PrefixesPerPartition is the most 16-bit prefixes in which a partition has keys.
	PrefixesPerPartition = keyspace.Prefix16Count / PartitionCount
	// YieldRows is how many rows background work handles between two yields.
	YieldRows = 2048
	// MaxPooledBytes is the size of the largest buffer that is kept for reuse.
	MaxPooledBytes = 8 << 20
)

// Partition is the index of one of the ranges into which a Layout divides the keyspace.
type Partition uint8

// Row is a key with the commit that saved it.
type Row struct {
	Position keyspace.Position
	Sequence Sequence
	Key      []byte
}
