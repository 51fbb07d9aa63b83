package keysweep

import "github.com/keysweep/keysweep/internal/node"

// The errors that callers can match with errors.Is. ErrBacklog, ErrCapacity, ErrDiskFull and ErrSyncInProgress also match ErrOverloaded.
var (
	// ErrInvalidName is returned for an empty name, and for a name or version that is too long or is not printable UTF-8.
	ErrInvalidName = node.ErrInvalidName
	// ErrNoDataset is returned by RemoveDataset for a name that no dataset has.
	ErrNoDataset = node.ErrNoDataset
	// ErrInvalidKey is returned for a key that is not a multihash or is longer than MaxKeyLength.
	ErrInvalidKey = node.ErrInvalidKey
	// ErrClosed is returned after Close.
	ErrClosed = node.ErrClosed
	// ErrOverloaded is returned when the node cannot take more keys now. A refused Provide saved no key.
	ErrOverloaded = node.ErrOverloaded
	// ErrDatasetChanged ends DatasetKeys if a replacement or a removal has made its list incomplete.
	ErrDatasetChanged = node.ErrDatasetChanged
	// ErrDatasetRemoved is returned by a PutDataset that a later RemoveDataset of its name has cancelled.
	ErrDatasetRemoved = node.ErrDatasetRemoved
	// ErrSyncStartLost is returned for SyncOptions.Restart if the sync could undo a call. That attempt changed nothing.
	ErrSyncStartLost = node.ErrSyncStartLost
	// ErrBacklog means that announcing is behind. It passes without an operator's action, so retry later.
	ErrBacklog = node.ErrBacklog
	// ErrCapacity means that the node cannot keep more keys findable. Remove keys or raise its limits.
	ErrCapacity = node.ErrCapacity
	// ErrDiskFull means that the disk is below its reserve of free space, or refuses writes.
	ErrDiskFull = node.ErrDiskFull
	// ErrSyncInProgress is returned by a sync while another one runs. The HTTP API answers it with 409, and the others with 429.
	ErrSyncInProgress = node.ErrSyncInProgress
	// ErrSyncEmpty means that the input has no keys, and SyncOptions.AllowEmpty is false.
	ErrSyncEmpty = node.ErrSyncEmpty
	// ErrSyncShrink means that the sync would remove most saved keys, and SyncOptions.AllowShrink is false.
	ErrSyncShrink = node.ErrSyncShrink
	// ErrNotOwner is the error of a daemon with a bucket that does not hold its lease. The library never returns it.
	ErrNotOwner = node.ErrNotOwner
	// ErrStale is returned by the calls that save or confirm keys while Stats.Stale is set.
	ErrStale = node.ErrStale
	// ErrUnverified is returned by the same calls of a daemon that has waited in vain to learn from the network whether it is stale.
	ErrUnverified = node.ErrUnverified
	// ErrOwnerActive is returned by Resume if another machine runs under the node's identity, or may do so.
	ErrOwnerActive = node.ErrOwnerActive
	// ErrCorrupt is returned by New if a file of the keystore is missing or damaged. New has changed no file. Call Repair, or restore a backup.
	ErrCorrupt = node.ErrCorrupt
)
