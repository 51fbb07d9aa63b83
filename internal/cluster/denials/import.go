package denials

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// importedKeysPerEntry bounds the size of the entries of Import.
const importedKeysPerEntry = 50_000

// AdoptedShard is a shard that may have denials from its time as a single node.
type AdoptedShard interface {
	Shard
	Denials(ctx context.Context) iter.Seq2[node.DeniedKey, error]
}

// Import appends the denials of shard to the log, unless shard has applied an entry. It precedes StartApplier in each term.
// It then applies the earlier entries as one deny, because the replay of a denial that has ended would remove the node's key.
// A repetition undoes no allow: none of these keys can be confirmed as allowed before shard has applied an entry.
func Import(ctx context.Context, log *Log, shard AdoptedShard) error {
	if index, err := shard.GetDenialLogIndex(ctx); err != nil || index > 0 {
		return err
	}
	head, err := log.ReadHead(ctx)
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
		if _, err := log.Append(ctx, false, part); err != nil {
			return fmt.Errorf("import the denials of the adopted node: %w", err)
		}
	}
	if keys, err = log.listDeniedKeys(ctx, head); err == nil && head > 0 {
		_, err = shard.DenyLogged(ctx, keys, head, time.Now())
	}
	return err
}

// listDeniedKeys returns the keys that are denied after the entry at lastIndex, in no order.
func (l *Log) listDeniedKeys(ctx context.Context, lastIndex uint64) (keys []multihash.Multihash, _ error) {
	isDenied := map[string]bool{}
	for index := uint64(1); index <= lastIndex; index++ {
		next, err := l.read(ctx, index)
		if err != nil {
			return nil, err
		}
		for _, key := range next.Keys {
			isDenied[string(key)] = !next.IsAllow
		}
	}
	for key := range isDenied {
		if isDenied[key] {
			keys = append(keys, []byte(key))
		}
	}
	return keys, nil
}
