package node

import (
	"errors"
	"fmt"

	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

var (
	// ErrInvalidKey is returned for a key that is not a multihash or is longer than MaxKeyLength.
	ErrInvalidKey = errors.New("invalid key")
	// ErrOutOfScope is returned for a key that is outside Options.Scope. The call changed nothing.
	ErrOutOfScope = keystore.ErrOutOfScope
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("announcer is closed")
	// ErrOverloaded is returned when the node cannot take more keys now. A refused Provide saved no key.
	ErrOverloaded = keystore.ErrOverloaded
	// ErrDatasetRemoved is returned by a PutDataset that a later RemoveDataset of its name has cancelled.
	ErrDatasetRemoved = catalog.ErrDatasetRemoved
	// ErrSyncStartLost is returned for SyncOptions.Restart if the sync could undo a call. That attempt changed nothing.
	ErrSyncStartLost = reconcile.ErrStartLost
)

// The kinds of ErrOverloaded. Each of them also matches ErrOverloaded.
var (
	// ErrBacklog means that announcing is behind. It passes without an operator's action, so retry later.
	ErrBacklog = fmt.Errorf("%w: announce backlog", ErrOverloaded)
	// ErrCapacity means that the node cannot keep more keys findable. Remove keys or raise its limits.
	ErrCapacity = fmt.Errorf("%w: capacity exceeded", ErrOverloaded)
	// ErrDiskFull means that the disk is below its reserve of free space, or refuses writes.
	ErrDiskFull = keystore.ErrDiskFull
	// ErrSyncInProgress is returned by a sync while another one runs. The HTTP API answers it with 409, and the others with 429.
	ErrSyncInProgress = reconcile.ErrInProgress
)

// The errors of the guards of SyncKeys. The sync removed nothing.
var (
	// ErrSyncEmpty means that the input has no keys, and SyncOptions.AllowEmpty is false.
	ErrSyncEmpty = catalog.ErrEmptyInput
	// ErrSyncShrink means that the sync would remove most saved keys, and SyncOptions.AllowShrink is false.
	ErrSyncShrink = catalog.ErrShortInput
)
