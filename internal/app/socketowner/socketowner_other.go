//go:build !linux

package socketowner

import (
	"errors"
	"net/netip"
)

// IsSupported reports whether FindUser works on this operating system.
const IsSupported = false

// FindUser returns errors.ErrUnsupported.
func FindUser(_, _ netip.AddrPort) (int, error) { return 0, errors.ErrUnsupported }
