package daemon

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
)

const (
	lockFileName          = "LOCK"
	identityFileName      = "identity"
	keystoreDirectoryName = "keystore"
)

// ErrIdentityMissing is returned for a data directory that has a keystore but no identity.
var ErrIdentityMissing = errors.New("the data directory has a keystore but no identity file")

// DataDir is a locked data directory.
type DataDir struct {
	// Identity is the private key of the node's peer ID.
	Identity       crypto.PrivKey
	path           string
	hasNewIdentity bool
	lock           io.Closer
}

// OpenDataDir creates and locks the directory at path, and loads its identity.
// It generates an identity only if the file is absent, and then only in a
// directory without a keystore unless options.AllowNew is true.
func OpenDataDir(fs vfs.FS, path string, options IdentityOptions) (*DataDir, error) {
	lock, err := lockDirectory(fs, path)
	if err != nil {
		return nil, err
	}
	identity, isNew, err := loadOrCreateIdentity(fs, path, options)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &DataDir{Identity: identity, path: path, hasNewIdentity: isNew, lock: lock}, nil
}

// lockDirectory creates and locks a data directory.
func lockDirectory(fs vfs.FS, path string) (io.Closer, error) {
	if err := createDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockFileName))
	if _, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return nil, fmt.Errorf("lock data directory: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("data directory %s is locked: it is in use by another keysweep process (%w)", path, err)
	}
	return lock, nil
}

// logNewIdentity warns if OpenDataDir generated the identity, because a lost or unmounted disk looks like a first start.
func (d *DataDir) logNewIdentity(logger *slog.Logger) {
	if d.hasNewIdentity {
		logger.Warn("generated a new identity; if this is not the first start, the data directory was lost or is not mounted", "peer", d.getPeerID(), "data_dir", d.path)
	}
}

func (d *DataDir) getPeerID() peer.ID {
	id, _ := peer.IDFromPrivateKey(d.Identity) // OpenDataDir has verified the key.
	return id
}

// Close unlocks the directory.
func (d *DataDir) Close() error { return d.lock.Close() }

// createDirectory creates path and its missing parents so that they survive a power loss.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return err
	}
	if err := createDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// renameDurably renames a file or a directory within its parent directory, and syncs the parent.
func renameDurably(fs vfs.FS, oldPath, newPath string) error {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncDirectory(fs, fs.PathDir(newPath))
}
