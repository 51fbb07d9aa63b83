package node

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// DiskFault is the state of a node's disk. The zero value is a healthy disk.
type DiskFault struct {
	// FailsWrites makes every create, write and sync return EIO.
	FailsWrites bool
	SyncLatency time.Duration
}

// faultInjector applies the current DiskFault to a file system.
type faultInjector struct{ fault atomic.Pointer[DiskFault] }

func (i *faultInjector) wrapFS(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(i.injectFault))
}

func (i *faultInjector) injectFault(operation errorfs.Op) error {
	fault := i.fault.Load()
	if fault == nil {
		return nil
	}
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
		time.Sleep(fault.SyncLatency)
	case errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
	default:
		return nil
	}
	if fault.FailsWrites {
		return syscall.EIO
	}
	return nil
}
