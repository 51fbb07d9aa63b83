package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/crypto"

	"github.com/keysweep/keysweep/internal/app/httpapi"
)

// nodeWithIdentity is a node whose backups include its identity.
type nodeWithIdentity struct {
	nodeWithDenylists
	fs vfs.FS
	// identity is nil if it is kept outside the data directory.
	identity crypto.PrivKey
}

// Backup creates directory as a complete data directory. It writes under a
// temporary name, so that directory exists only if the backup is complete.
func (n nodeWithIdentity) Backup(ctx context.Context, directory string) (err error) {
	if _, err := n.fs.Stat(directory); err == nil {
		return fmt.Errorf("%w: %s already exists", httpapi.ErrInvalidDirectory, directory)
	} else if !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", httpapi.ErrInvalidDirectory, err)
	}
	temporaryDirectory := directory + ".incomplete-" + rand.Text()
	if err := createDirectory(n.fs, temporaryDirectory); err != nil {
		return fmt.Errorf("%w: %w", httpapi.ErrInvalidDirectory, err)
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("back up to %s: %w", directory, errors.Join(err, n.fs.RemoveAll(temporaryDirectory)))
		}
	}()
	if err := n.Node.Backup(ctx, temporaryDirectory); err != nil {
		return err
	}
	if n.identity != nil {
		if err := writeIdentity(n.fs, n.fs.PathJoin(temporaryDirectory, identityFileName), n.identity); err != nil {
			return err
		}
	}
	return renameDurably(n.fs, temporaryDirectory, directory)
}
