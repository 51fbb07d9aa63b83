package kubo

import (
	"context"
	"hash/maphash"
	"iter"

	"github.com/multiformats/go-multihash"
)

// keyDifferenceBuckets takes 32 MiB, of which a small repository touches little.
const keyDifferenceBuckets = 1 << 22

// keyDifference finds, in bounded memory, the saved keys that a listing has omitted.
// Each bucket sums the hashes of its listed keys less those of its saved keys, which gives 0 if they are the same.
type keyDifference struct {
	seed maphash.Seed
	sums []uint64
}

func newKeyDifference() keyDifference {
	return keyDifference{maphash.MakeSeed(), make([]uint64, keyDifferenceBuckets)}
}

func (d keyDifference) locateKey(key multihash.Multihash) (sum *uint64, hash uint64) {
	hash = maphash.Bytes(d.seed, key)
	return &d.sums[hash%keyDifferenceBuckets], hash
}

func (d keyDifference) addListedKey(key multihash.Multihash) {
	sum, hash := d.locateKey(key)
	*sum += hash
}

// visitUnlistedKeys visits every key that is saved throughout the call and was not listed, and the other keys of its bucket.
func (d keyDifference) visitUnlistedKeys(ctx context.Context, listSaved func(context.Context) iter.Seq2[multihash.Multihash, error], visit func(multihash.Multihash) error) error {
	for key, err := range listSaved(ctx) {
		if err != nil {
			return err
		}
		sum, hash := d.locateKey(key)
		*sum -= hash
	}
	for key, err := range listSaved(ctx) {
		if sum, _ := d.locateKey(key); err == nil && *sum != 0 {
			err = visit(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
