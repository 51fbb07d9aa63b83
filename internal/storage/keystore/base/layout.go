package base

import (
	"math"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxDividedPrefixBits keeps the fixed ranges of the catalog rows within the first and the last partition.
const maxDividedPrefixBits = 7

// Layout divides the scope of a store into PartitionCount equal partitions. The first and the last one extend to
// the ends of the keyspace, so that a catalog row may have any position. The zero value divides the whole keyspace.
type Layout struct {
	divided keyspace.Prefix
}

// NewLayout returns the layout for scope. A scope of over maxDividedPrefixBits bits fills only some partitions.
func NewLayout(scope keyspace.Prefix) Layout {
	return Layout{keyspace.NewPrefix(scope.Start, min(scope.Length, maxDividedPrefixBits))}
}

// GetOffsetBits returns the number of low bits in which the positions of one partition's keys differ.
func (l Layout) GetOffsetBits() uint8 {
	return keyspace.PositionBits - partitionBits - l.divided.Length
}

// LocatePartition returns the partition of position.
func (l Layout) LocatePartition(position keyspace.Position) Partition {
	return Partition(min((max(position, l.divided.Start)-l.divided.Start)>>l.GetOffsetBits(), PartitionCount-1))
}

// GetPrefix returns the positions of a partition that can hold keys.
func (l Layout) GetPrefix(index Partition) keyspace.Prefix {
	return keyspace.Prefix{Start: l.divided.Start | keyspace.Position(index)<<l.GetOffsetBits(), Length: l.divided.Length + partitionBits}
}

// GetRange returns all positions of a partition.
func (l Layout) GetRange(index Partition) keyspace.Range {
	positions := l.GetPrefix(index).Range()
	switch index {
	case 0:
		positions.First = 0
	case PartitionCount - 1:
		positions.Last = math.MaxUint32
	}
	return positions
}

// MapIntoScope spreads uniformly distributed positions evenly over the partitions. It keeps their order.
func (l Layout) MapIntoScope(position keyspace.Position) keyspace.Position {
	return l.divided.Start | position>>l.divided.Length
}
