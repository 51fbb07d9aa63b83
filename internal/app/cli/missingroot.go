package cli

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// keyCounter counts the distinct keys of an input, without identity CIDs.
// To bound memory, only repeats of the first maxBufferedKeys distinct keys are left out.
type keyCounter struct {
	keyCount int64
	// hashes is a hash table with linear probing, in which 0 is a free slot. A map took a quarter of the CPU time of "dataset sync".
	hashes []uint64
}

var keyCounterSeed = maphash.MakeSeed()

func hashCountedKey(key multihash.Multihash) uint64 {
	return maphash.Bytes(keyCounterSeed, key) | 1<<63
}

// findSlot returns the element of hashes that has hash, or else the free one for it.
func findSlot(hashes []uint64, hash uint64) *uint64 {
	for index := hash; ; index++ {
		if slot := &hashes[index&uint64(len(hashes)-1)]; *slot == 0 || *slot == hash {
			return slot
		}
	}
}

// hasCounted reports whether key is among the first maxBufferedKeys counted ones.
func (c *keyCounter) hasCounted(key multihash.Multihash) bool {
	return c.hashes != nil && *findSlot(c.hashes, hashCountedKey(key)) != 0
}

func (c *keyCounter) addKey(key multihash.Multihash) {
	if key[0] == multihash.IDENTITY {
		return
	} else if 2*min(c.keyCount, maxBufferedKeys) >= int64(len(c.hashes)) {
		c.growTable()
	}
	hash := hashCountedKey(key)
	if slot := findSlot(c.hashes, hash); *slot == 0 {
		if c.keyCount++; c.keyCount <= maxBufferedKeys {
			*slot = hash
		}
	}
}

func (c *keyCounter) growTable() {
	grown := make([]uint64, max(8*len(c.hashes), 32))
	for _, hash := range c.hashes {
		if hash != 0 {
			*findSlot(grown, hash) = hash
		}
	}
	c.hashes = grown
}

// missingRoots maps the roots whose blocks an input lacks to the errors that describe them.
type missingRoots map[string]error

func (m missingRoots) getFirstError() error { return m[slices.Min(slices.Collect(maps.Keys(m)))] }

// readCheckedKeys is readKeys that ends with the error of check, if the input has keys and lacks the block of a CAR file's root.
// Such a file is truncated or one part of a DAG, and only the node's keys tell which.
func (in *input) readCheckedKeys(progress *progress, check func(keyCount int64, missing missingRoots) error) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		var counter keyCounter
		checked, missing := *in, missingRoots{}
		var presentRoots keyCounter
		checked.onRoot = func(root multihash.Multihash) {
			if presentRoots.addKey(root); in.onRoot != nil {
				in.onRoot(root)
			}
		}
		checked.onMissingRoot = func(root multihash.Multihash, err error) {
			if !counter.hasCounted(root) && !presentRoots.hasCounted(root) && len(missing) < maxBufferedKeys {
				missing[string(root)] = err
			}
		}
		mayLackRoot := true
		checked.onLastText = func() { mayLackRoot = len(missing) > 0 }
		for key, err := range checked.readKeys(progress) {
			if !yield(key, err) || err != nil {
				return
			} else if mayLackRoot {
				counter.addKey(key)
				delete(missing, string(key))
			}
		}
		if len(missing) > 0 && counter.keyCount > 0 {
			if err := check(counter.keyCount, missing); err != nil {
				yield(nil, err)
			}
		}
	}
}

// checkReplacedDataset fails if an input of keyCount keys with missing roots would shrink the dataset name.
func checkReplacedDataset(ctx context.Context, client *apiclient.Client, name string, keyCount int64, missing missingRoots) error {
	for dataset, err := range client.Datasets(ctx, name) {
		if err != nil {
			return err
		} else if dataset.Name == name && dataset.Keys > keyCount {
			return newExitError(exitUsage, "%w: %s", missing.getFirstError(), describeShrink(keyCount, dataset.Keys))
		}
	}
	return nil
}

func describeShrink(keyCount, datasetKeyCount int64) string {
	return fmt.Sprintf("it has %s and its dataset %s; if it is complete, use --allow-shrink", formatCount(keyCount, "key"), formatNumber(datasetKeyCount))
}

// checkSyncedKeys fails if an input of keyCount keys has fewer keys than it replaces, or one of its missing roots is saved.
func checkSyncedKeys(ctx context.Context, client *apiclient.Client, keyCount int64, missing missingRoots) error {
	stats, err := client.Stats(ctx)
	if err != nil {
		return err
	} else if stats.BindingLimit == node.LimitMissingShard {
		return newExitError(exitUnavailable, "%w, and the cluster cannot count its keys now", missing.getFirstError())
	}
	// Datasets may overlap, so this is a lower bound of the keys that no dataset holds.
	replacedCount := stats.Keys
	if stats.Datasets != 0 {
		for dataset, err := range client.Datasets(ctx, "") {
			if err != nil {
				return err
			}
			replacedCount -= dataset.Keys
		}
	}
	if replacedCount > keyCount {
		return newExitError(exitUsage, "%w: the input has %s and replaces %s", missing.getFirstError(), formatCount(keyCount, "key"), formatNumber(replacedCount))
	}
	root, err := findSavedRoot(ctx, client, stats, missing)
	if root != nil {
		return newExitError(exitUsage, "%w: the node has that root saved", missing[string(root)])
	}
	return err
}

// findSavedRoot returns one of missing that the node with stats has saved, or nil.
func findSavedRoot(ctx context.Context, client *apiclient.Client, stats node.Stats, missing missingRoots) (multihash.Multihash, error) {
	// A stale or unverified node tells no key's status, but lists its keys and takes a sync.
	if stats.Stale != nil || stats.BindingLimit == node.LimitUnverified {
		for key, err := range client.Keys(ctx) {
			// The listing of a damaged disk ends with an error, and that disk needs the sync.
			if err != nil && len(stats.Damage) == 0 {
				return nil, err
			} else if missing[string(key)] != nil {
				return key, nil
			}
		}
		return nil, nil
	}
	for _, root := range slices.Sorted(maps.Keys(missing)) {
		// An invalid root cannot be saved.
		if status, err := client.KeyStatus(ctx, multihash.Multihash(root)); err != nil && !errors.Is(err, node.ErrInvalidKey) {
			return nil, err
		} else if status.Saved {
			return multihash.Multihash(root), nil
		}
	}
	return nil, nil
}
