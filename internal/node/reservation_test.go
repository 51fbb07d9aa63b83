package node_test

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

	"github.com/keysweep/keysweep/internal/node"
)

// limitedNode is a node with a small capacity, whose commits can be delayed.
type limitedNode struct {
	*node.Node
	// commitGate blocks the writes to the log while it is locked.
	commitGate sync.RWMutex
	// keySets are distinct, and each takes 55% of the capacity.
	keySets [2][]multihash.Multihash
}

func startLimitedNode(t *testing.T) *limitedNode {
	instance, config := &limitedNode{}, node.DefaultConfig()
	config.DataDir, config.BootstrapFunc = t.TempDir(), func() []peer.AddrInfo { return nil }
	config.Interval, config.RecordTTL, config.MaxBandwidth = 10*time.Minute, time.Hour, 10_000
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, ".wal") {
			instance.commitGate.RLock()
			defer instance.commitGate.RUnlock()
		}
		return nil
	}))
	instance.Node = startAnnouncer(t, node.Options{Host: startHost(t), FS: fs}, config)
	keyCount := int(instance.Stats().CapacityKeys * 55 / 100)
	require.True(t, 100 < keyCount && keyCount <= 4096, "keyCount is %d, must be that of one large batch", keyCount)
	instance.keySets = [2][]multihash.Multihash{generateKeys(t, 0, keyCount), generateKeys(t, keyCount, keyCount)}
	return instance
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
		instance := startLimitedNode(t)
		require.ErrorIs(t, instance.runOverlapping(func(index int) (err error) {
			if keys := streamKeys(instance.keySets[index], nil); hasSync && index == 0 {
				_, err = instance.Sync(t.Context(), keys)
			} else {
				_, err = instance.PutDataset(t.Context(), fmt.Sprint(index), keys, node.DatasetOptions{})
			}
			return err
		}), node.ErrCapacity)
		require.EqualValues(t, len(instance.keySets[0]), instance.Stats().Keys)
	}
}

func TestConcurrentProvidesOfSameKeysCountOnce(t *testing.T) {
	instance := startLimitedNode(t)
	require.NoError(t, instance.runOverlapping(func(int) error { return instance.Provide(t.Context(), instance.keySets[0]...) }))
}

func TestAllowIsRefusedBeyondCapacity(t *testing.T) {
	instance := startLimitedNode(t)
	for index, keys := range instance.keySets {
		_, denyErr := instance.Deny(t.Context(), keys)
		_, putErr := instance.PutDataset(t.Context(), fmt.Sprint(index), streamKeys(keys, nil), node.DatasetOptions{})
		require.NoError(t, errors.Join(denyErr, putErr))
	}
	_, err := instance.Allow(t.Context(), instance.keySets[0])
	require.NoError(t, err)
	_, err = instance.Allow(t.Context(), instance.keySets[1])
	require.ErrorIs(t, err, node.ErrCapacity)
	require.EqualValues(t, len(instance.keySets[1]), instance.Stats().DeniedKeys)

	// Keys that no dataset holds are not saved, and so need no admission.
	_, removeErr := instance.RemoveDataset(t.Context(), "1")
	_, err = instance.Allow(t.Context(), instance.keySets[1])
	require.NoError(t, errors.Join(removeErr, err))
}
