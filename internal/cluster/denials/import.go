package denials

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// importedKeysPerEntry bounds the size of the entries of Import.
const importedKeysPerEntry = 50_000

// AdoptedShard is a shard that may have denials from its time as a single node.
type AdoptedShard interface {
	GetDenialLogIndex(ctx context.Context) (uint64, error)
	Denials(ctx context.Context) iter.Seq2[node.DeniedKey, error]
}

// Import appends the denials of shard to the log, unless shard has applied an entry. It precedes StartApplier in each term.
// A repetition undoes no allow: none of these keys can be confirmed as allowed before shard has applied an entry.
func Import(ctx context.Context, log *Log, shard AdoptedShard) error {
	if index, err := shard.GetDenialLogIndex(ctx); err != nil || index > 0 {
		return err
	}
	var keys []multihash.Multihash
	for denied, err := range shard.Denials(ctx) {
		if err != nil {
			return fmt.Errorf("list the denials of the adopted node: %w", err)
		}
		keys = append(keys, denied.Key)
	}
	for part := range slices.Chunk(keys, importedKeysPerEntry) {
		if _, err := log.Append(ctx, false, part); err != nil {
			return fmt.Errorf("import the denials of the adopted node: %w", err)
		}
	}
	return nil
}
