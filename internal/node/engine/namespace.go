package engine

import (
	"strings"
)

// namespaceSeparator ends the namespace in the name of a state entry.
const namespaceSeparator = "\x00"

// stateNamespace is the part of a store's state that holds the ledger of one network.
// Its name is empty or starts with "/". The names of its entries do not start with "/".
type stateNamespace struct {
	store CheckpointStore
	name  string
}

func (e *Engine) getLedgerState() stateNamespace {
	return stateNamespace{e.config.Checkpoints, e.config.LedgerNamespace}
}

// WriteState is CheckpointStore.WriteState within the namespace.
func (n stateNamespace) WriteState(entries map[string][]byte) error {
	if n.name == "" {
		return n.store.WriteState(entries)
	}
	qualified := make(map[string][]byte, len(entries))
	for name, value := range entries {
		qualified[n.name+namespaceSeparator+name] = value
	}
	return n.store.WriteState(qualified)
}

// ReadState is CheckpointStore.ReadState within the namespace.
func (n stateNamespace) ReadState(visit func(name string, value []byte) error) error {
	return n.store.ReadState(func(name string, value []byte) error {
		var namespace string
		if strings.HasPrefix(name, "/") {
			namespace, name, _ = strings.Cut(name, namespaceSeparator)
		}
		if namespace != n.name {
			return nil
		}
		return visit(name, value)
	})
}
