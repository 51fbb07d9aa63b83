//go:build promisecheck

package promisecheck

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

// blocks maps each generated key to its content.
var blocks sync.Map

func generateKeys(random *rand.Rand, count int) (keys []cid.Cid) {
	for range count {
		content := fmt.Append(nil, random.Uint64())
		hash, _ := multihash.Sum(content, multihash.SHA2_256, -1) // Fails only for an unknown function.
		keys = append(keys, cid.NewCidV1(cid.Raw, hash))
		blocks.Store(keys[len(keys)-1], content)
	}
	return keys
}

// batch is keys that one call provided, and that one later call may have removed. A status of 0 is a lost response.
type batch struct {
	keys                        []cid.Cid
	provideStatus, removeStatus int
	response                    []byte
	// removedAt is when the remove returned, or zero without one.
	removedAt time.Time
}

// load describes the calls of one client.
type load struct {
	path        string
	maxKeyCount int
	delay       time.Duration
}

// startClients returns a function that stops the clients and returns their history. A fifth of the calls are removes.
func startClients(d *daemon, loads ...load) func() []*batch {
	ctx, cancel := context.WithCancel(d.t.Context())
	var clients sync.WaitGroup
	histories := make([][]*batch, len(loads))
	for index, load := range loads {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 1))
			for history := &histories[index]; ctx.Err() == nil; time.Sleep(load.delay) {
				if len(*history) == 0 || random.IntN(5) > 0 {
					b := &batch{keys: generateKeys(random, 1+random.IntN(load.maxKeyCount))}
					b.provideStatus, b.response = d.sendRequest(http.MethodPost, load.path, b.keys...)
					*history = append(*history, b)
				} else if b := (*history)[len(*history)-1-random.IntN(min(len(*history), 10))]; b.removedAt.IsZero() {
					b.removeStatus, _ = d.sendRequest(http.MethodPost, "/v1/remove", b.keys...)
					b.removedAt = time.Now()
				}
			}
		})
	}
	return func() (batches []*batch) {
		cancel()
		clients.Wait()
		for _, history := range histories {
			batches = append(batches, history...)
		}
		return batches
	}
}

// checkHistory checks P1, P3 and P5, and returns the saved keys and the number of refused ones.
func checkHistory(t *testing.T, d *daemon, n *dhtNetwork, batches []*batch) (saved []cid.Cid, refusedCount int) {
	listed, statusCounts, announcedRemoveCount := d.listKeys(), map[int]int{}, 0
	for _, b := range batches {
		if statusCounts[b.provideStatus]++; b.provideStatus == http.StatusTooManyRequests && refusedCount == 0 {
			t.Logf("the first refusal: %s", b.response)
		}
		require.Contains(t, []int{0, http.StatusOK, http.StatusTooManyRequests, http.StatusServiceUnavailable}, b.provideStatus)
		require.NotEqual(t, http.StatusTooManyRequests, b.removeStatus, "P5: a remove was refused")
		for _, key := range b.keys {
			require.Equal(t, listed[b.keys[0]], listed[key], "P1: a call was applied in part")
			switch {
			case b.provideStatus == http.StatusTooManyRequests:
				refusedCount++
				require.True(t, !listed[key] && n.getLastOpened(key).IsZero(), "P5: the refused key %s was saved or announced", key)
			case b.removeStatus == http.StatusOK:
				require.False(t, listed[key], "P1: the removed key %s is saved", key)
				require.False(t, n.getLastOpened(key).After(b.removedAt), "P3: a stream that opened after the remove announced %s", key)
				if !n.getLastOpened(key).IsZero() {
					announcedRemoveCount++
				}
			case b.provideStatus == http.StatusOK && b.removedAt.IsZero():
				require.True(t, listed[key], "P1: the acknowledged key %s is lost", key)
			}
			if listed[key] {
				saved = append(saved, key)
			}
		}
	}
	require.Len(t, listed, len(saved), "a key that no client provided is saved")
	require.Equal(t, len(saved), d.getStats().Keys)
	t.Logf("provides by status %v; %d saved keys; %d removed keys had been announced; %d records", statusCounts, len(saved), announcedRemoveCount, n.getRecordCount())
	return saved, refusedCount
}

func sampleKeys(keys []cid.Cid) (sample []cid.Cid) {
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(keys))[:min(len(keys), 300)] {
		sample = append(sample, keys[index])
	}
	return sample
}
