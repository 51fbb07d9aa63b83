//go:build !linux

package socketowner

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestUserOfAConnectionIsKnown(t *testing.T) {
	_, err := FindUser(netip.AddrPort{}, netip.AddrPort{})
	if !errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	expectfail.Check(t, "KB27", err)
}
