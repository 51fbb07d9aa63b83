package node

import (
	"fmt"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// MaxKeyLength is the longest key, in bytes, that stock peers accept.
const MaxKeyLength = 80

// ValidateKey returns an error that wraps ErrInvalidKey if Provide would refuse key.
func ValidateKey(key multihash.Multihash) error {
	if len(key) > MaxKeyLength {
		return fmt.Errorf("%w: multihash has %d bytes, peers accept at most %d", ErrInvalidKey, len(key), MaxKeyLength)
	}
	if isShort := len(key) >= 2 && key[0] < 0x80 && int(key[1]) == len(key)-2; isShort {
		return nil // A one-byte code and the right length are all that multihash.Decode would check.
	} else if _, err := multihash.Decode(key); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidKey, err)
	}
	return nil
}

// validateOwnKey is ValidateKey that also refuses the key of another shard, about which the node knows nothing.
func (n *Node) validateOwnKey(key multihash.Multihash) error {
	if err := ValidateKey(key); err != nil || n.scope.Length == 0 || n.scope.Contains(keyspace.Locate(key)) {
		return err
	}
	return fmt.Errorf("%w: key %x lacks the prefix %s", ErrOutOfScope, []byte(key), n.scope)
}

// isIdentity reports whether the valid key is an identity multihash. It holds its content, which announcing would publish.
func isIdentity(key []byte) bool { return key[0] == multihash.IDENTITY }
