package engine

import (
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/priority"
)

// SavedKeys presents a keystore to a sender, whose scans get the priority of a transfer.
type SavedKeys struct {
	Keys      KeyReader
	Scheduler *priority.Scheduler
}

// OpenSnapshot returns a fixed view of the saved keys, which the caller closes.
func (k SavedKeys) OpenSnapshot() (transport.Snapshot, error) {
	snapshot, err := k.Keys.Snapshot()
	if err != nil {
		return nil, wrapStoreError(err)
	}
	return yieldingSnapshot{snapshot, k.Scheduler}, nil
}

// CountRemovedKeys returns how many keys were removed since the keystore was opened.
func (k SavedKeys) CountRemovedKeys() uint64 { return k.Keys.CountRemovedKeys() }
