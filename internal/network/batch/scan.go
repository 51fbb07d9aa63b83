package batch

import (
	"context"
	"fmt"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// groupVisitor divides ranges into groups: consecutive subranges that cover
// them without gaps. Keys that share a position are always in one group.
type groupVisitor struct {
	// addKey adds key to the current group and reports whether the group is full.
	addKey func(key []byte) (full bool)
	// endGroup receives the current group's range and reports whether the scan stops.
	endGroup func(group keyspace.Range) (stop bool)
}

// scanGroups passes the snapshot's keys inside ranges to visitor while it keeps
// the stream alive. It returns the ranges that remain, and may modify ranges.
func (r *renewer) scanGroups(ctx context.Context, ranges []keyspace.Range, visitor groupVisitor) ([]keyspace.Range, error) {
	err := r.client.conn.RunWithKeepAlive(r.client.begin.KeepAlive, func() error {
		for stop := false; !stop && len(ranges) > 0; {
			var full bool
			var previous keyspace.Position
			err := r.snapshot.ScanKeys(ranges[0], func(position keyspace.Position, key []byte) bool {
				if full && position != previous {
					stop = visitor.endGroup(keyspace.Range{First: ranges[0].First, Last: previous})
					ranges[0].First = previous + 1
				}
				if stop || ctx.Err() != nil {
					return false
				}
				full, previous = visitor.addKey(key), position
				return true
			})
			if err != nil {
				return fmt.Errorf("%w: scan snapshot: %w", transport.ErrLocal, err)
			}
			if stop || ctx.Err() != nil {
				break
			}
			stop, ranges = visitor.endGroup(ranges[0]), ranges[1:]
		}
		return ctx.Err()
	})
	return ranges, err
}
