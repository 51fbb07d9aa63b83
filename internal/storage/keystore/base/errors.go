package base

import (
	"errors"
	"fmt"
)

// The errors that the keystore's packages share. Package keystore documents those that it exports.
var (
	ErrOverloaded    = errors.New("overloaded")
	ErrDiskFull      = fmt.Errorf("%w: disk is full or refuses writes", ErrOverloaded)
	ErrCorrupt       = errors.New(`keystore is corrupt (run "keysweep repair" or restore a backup)`)
	ErrNotOwner      = errors.New("the node does not hold the bucket's lease")
	ErrScopeMismatch = errors.New("the keystore has another scope")
	// ErrSalvaged means that a partition was salvaged after the comparison that was to heal it.
	ErrSalvaged = errors.New("a partition was salvaged after its comparison")
)
