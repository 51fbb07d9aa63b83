package node

import (
	"bytes"
	"errors"
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// ledgerEditor changes the checkpoint in the keystore of a node that is down, and leaves the keys alone.
type ledgerEditor struct{ saved map[string][]byte }

func (e *ledgerEditor) applyEdit(fs vfs.FS, dataDirectory string, edit scenario.LedgerEdit) (err error) {
	if edit == "" {
		return nil
	}
	store, err := keystore.Open(fs.PathJoin(dataDirectory, "keystore"), keystore.Options{FS: fs})
	if err != nil {
		return fmt.Errorf("%s ledger: %w", edit, err)
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	current, changes := make(map[string][]byte), make(map[string][]byte)
	err = store.ReadState(func(name string, value []byte) error {
		current[name], changes[name] = bytes.Clone(value), nil
		return nil
	})
	switch {
	case err != nil:
		return err
	case edit == scenario.LedgerSave:
		e.saved = current
		return nil
	case edit == scenario.LedgerRestore && e.saved == nil:
		return errors.New(`"ledger: restore" needs an earlier event with "ledger: save"`)
	case edit == scenario.LedgerRestore:
		maps.Copy(changes, e.saved)
	}
	return store.WriteState(changes)
}
