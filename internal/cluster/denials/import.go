package denials

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// importedKeysPerEntry bounds the size of the entries of Import.
const importedKeysPerEntry = 50_000

// Import appends the denials of shard to the log, unless shard has applied an entry. It precedes StartApplier in each term.
// It then applies the earlier entries as one deny, because the replay of a denial that has ended would remove the node's key.
// A repetition undoes no allow: none of these keys can be confirmed as allowed before shard has applied an entry.
func Import(ctx context.Context, log *Log, shard Shard) error {
	if index, err := shard.GetDenialLogIndex(ctx); err != nil || index > 0 {
		return err
	}
	head, _, _, err := log.readIndices(ctx, 0)
	if err != nil {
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
		if _, err := log.Append(ctx, catalog.Call{ID: rand.Uint64()}, false, part); err != nil {
			return fmt.Errorf("import the denials of the adopted node: %w", err)
		}
	}
	state, index, err := log.readState(ctx, head)
	if err == nil && index > 0 {
		_, err = shard.DenyLogged(ctx, state.Keys, index, time.Now())
	}
	return err
}
