package keysweep_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/node/engine"
)

// limitedNode is a node with a small capacity, whose commits can be delayed.
type limitedNode struct {
	*keysweep.Announcer
	// commitGate blocks the writes to the log while it is locked.
	commitGate sync.RWMutex
	// keySets are distinct, and each takes 55% of the capacity.
	keySets [2][]multihash.Multihash
}

func startLimitedNode(t *testing.T) *limitedNode {
	node, config := &limitedNode{}, keysweep.DefaultConfig()
	config.DataDir, config.BootstrapFunc = t.TempDir(), func() []peer.AddrInfo { return nil }
	config.Interval, config.RecordTTL, config.MaxBandwidth = 10*time.Minute, time.Hour, 10_000
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".wal") {
			node.commitGate.RLock()
			defer node.commitGate.RUnlock()
		}
		return nil
	}))
	node.Announcer = startAnnouncer(t, engine.Parts{Host: startHost(t), FS: fs}, config)
	keyCount := int(node.Stats().CapacityKeys * 55 / 100)
	require.True(t, 100 < keyCount && keyCount <= 4096, "keyCount is %d, must be that of one large batch", keyCount)
	node.keySets = [2][]multihash.Multihash{generateKeys(t, 0, keyCount), generateKeys(t, keyCount, keyCount)}
	return node
}

// runOverlapping calls write with 0 and 1 at once, and gives both the time to ask for admission before either commits.
func (n *limitedNode) runOverlapping(write func(index int) error) error {
	var errs [2]error
	var writers sync.WaitGroup
	n.commitGate.Lock()
	for index := range errs {
		writers.Go(func() { errs[index] = write(index) })
	}
	time.Sleep(200 * time.Millisecond)
	n.commitGate.Unlock()
	writers.Wait()
	return errors.Join(errs[:]...)
}

func TestConcurrentBulkWritesStayWithinCapacity(t *testing.T) {
	for _, hasSync := range []bool{false, true} {
		node := startLimitedNode(t)
		require.ErrorIs(t, node.runOverlapping(func(index int) (err error) {
			if keys := streamKeys(node.keySets[index], nil); hasSync && index == 0 {
				_, err = node.Sync(t.Context(), keys)
			} else {
				_, err = node.PutDataset(t.Context(), fmt.Sprint(index), keys, keysweep.DatasetOptions{})
			}
			return err
		}), keysweep.ErrCapacity)
		require.EqualValues(t, len(node.keySets[0]), node.Stats().Keys)
	}
}

func TestConcurrentProvidesOfSameKeysCountOnce(t *testing.T) {
	node := startLimitedNode(t)
	require.NoError(t, node.runOverlapping(func(int) error { return node.Provide(t.Context(), node.keySets[0]...) }))
}

func TestAllowIsRefusedBeyondCapacity(t *testing.T) {
	node := startLimitedNode(t)
	for index, keys := range node.keySets {
		_, denyErr := node.Deny(t.Context(), keys)
		_, putErr := node.PutDataset(t.Context(), fmt.Sprint(index), streamKeys(keys, nil), keysweep.DatasetOptions{})
		require.NoError(t, errors.Join(denyErr, putErr))
	}
	_, err := node.Allow(t.Context(), node.keySets[0])
	require.NoError(t, err)
	_, err = node.Allow(t.Context(), node.keySets[1])
	require.ErrorIs(t, err, keysweep.ErrCapacity)
	require.EqualValues(t, len(node.keySets[1]), node.Stats().DeniedKeys)

	// Keys that no dataset holds are not saved, and so need no admission.
	_, removeErr := node.RemoveDataset(t.Context(), "1")
	_, err = node.Allow(t.Context(), node.keySets[1])
	require.NoError(t, errors.Join(removeErr, err))
}
