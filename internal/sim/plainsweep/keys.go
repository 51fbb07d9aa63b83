package plainsweep

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strconv"
	"sync"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const (
	bucketBits = 12
	targetBits = 16
)

type locatedKey struct {
	position uint64
	key      []byte
}

// compareKeys is the order of a transport.KeySource.
func compareKeys(a, b locatedKey) int {
	return cmp.Or(cmp.Compare(a.position>>32, b.position>>32), bytes.Compare(a.key, b.key))
}

// keySet maps each saved key to its position, in buckets by the position's leading bits.
type keySet [1 << bucketBits]map[string]uint64

func (s *keySet) setSaved(key []byte, isSaved bool) {
	position := swarm.Locate(key)
	switch bucket := &s[position>>(64-bucketBits)]; {
	case !isSaved:
		delete(*bucket, string(key))
	case *bucket == nil:
		*bucket = map[string]uint64{string(key): position}
	default:
		(*bucket)[string(key)] = position
	}
}

func (s *keySet) listKeys(tree subtree) (keys []locatedKey) {
	for _, bucket := range s[tree.first>>(64-bucketBits) : tree.last>>(64-bucketBits)+1] {
		for key, position := range bucket {
			if position >= tree.first && position <= tree.last {
				keys = append(keys, locatedKey{position, []byte(key)})
			}
		}
	}
	slices.SortFunc(keys, compareKeys)
	return keys
}

// keySource implements transport.KeySource.
type keySource []locatedKey

func (s keySource) ReadKeys(after []byte, limit int) (keys [][]byte, _ error) {
	if after != nil {
		last := locatedKey{swarm.Locate(after), after}
		s = s[sort.Search(len(s), func(index int) bool { return compareKeys(s[index], last) > 0 }):]
	}
	for _, entry := range s[:min(len(s), limit)] {
		keys = append(keys, entry.key)
	}
	return keys, nil
}

func (keySource) Acknowledge([]byte, int) {}

// getQueryKeys returns a key for each value of a position's leading targetBits.
var getQueryKeys = sync.OnceValue(func() map[uint64][]byte {
	keys := make(map[uint64][]byte, 1<<targetBits)
	for counter := 0; len(keys) < 1<<targetBits; counter++ {
		key, _ := multihash.Encode([]byte(strconv.Itoa(counter)), multihash.IDENTITY) // never fails
		keys[swarm.Locate(key)>>(64-targetBits)] = key
	}
	return keys
})
