package keysweep

import (
	"errors"
	"fmt"

	"github.com/multiformats/go-multihash"
)

// MaxKeyLength is the longest key, in bytes, that stock peers accept.
const MaxKeyLength = 80

var (
	// ErrInvalidKey is returned for a key that is not a multihash or is longer than MaxKeyLength.
	ErrInvalidKey = errors.New("invalid key")
	// ErrOverloaded is returned when the node cannot take more keys now. No key of the call was saved.
	ErrOverloaded = errors.New("overloaded")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("announcer is closed")
)

// ValidateKey returns an error that wraps ErrInvalidKey if Provide would refuse key.
func ValidateKey(key multihash.Multihash) error {
	if len(key) > MaxKeyLength {
		return fmt.Errorf("%w: multihash has %d bytes, peers accept at most %d", ErrInvalidKey, len(key), MaxKeyLength)
	}
	if _, err := multihash.Decode(key); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidKey, err)
	}
	return nil
}
