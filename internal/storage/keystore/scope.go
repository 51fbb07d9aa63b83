package keystore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

var (
	// ErrOutOfScope is wrapped by the error of a call with a key whose position is outside Options.Scope. The call changed nothing.
	ErrOutOfScope = errors.New("key is outside the keystore's scope")
	// ErrScopeMismatch is wrapped by the error of Open if the store was created with another Options.Scope.
	ErrScopeMismatch = base.ErrScopeMismatch
)

// GetScope returns Options.Scope.
func (s *Store) GetScope() keyspace.Prefix { return s.scope }

// ReadScope returns the scope of the closed store in path. It reads only the checkpoint.
func ReadScope(fs vfs.FS, path string) (keyspace.Prefix, error) {
	saved, err := readCheckpoint(durable.Directory{FS: fs, Path: path})
	return saved.Scope, err
}

func validateScope(scope keyspace.Prefix) error {
	if scope.Length > keyspace.PositionBits || scope != keyspace.NewPrefix(scope.Start, scope.Length) {
		return fmt.Errorf("scope with start %08x and length %d is not a prefix", scope.Start, scope.Length)
	}
	return nil
}

// locateKey returns the position of key, or an error if key is invalid or outside scope.
func locateKey(scope keyspace.Prefix, key []byte) (keyspace.Position, error) {
	if err := checkKey(key); err != nil {
		return 0, err
	}
	position := keyspace.Locate(key)
	if !scope.Contains(position) {
		return 0, fmt.Errorf("%w: key %x has the position %08x, which lacks the prefix %s", ErrOutOfScope, key, position, scope)
	}
	return position, nil
}
