package noisedial

import (
	"math/rand/v2"
	"testing"

	"github.com/flynn/noise"
	"github.com/stretchr/testify/require"
)

func TestKeyExchangeAgreesWithTheLibraryAndRefusesWeakKeys(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	local, err := keyExchange{}.GenerateKeypair(random)
	require.NoError(t, err)
	remote, err := noise.DH25519.GenerateKeypair(random)
	require.NoError(t, err)
	expected, err := noise.DH25519.DH(remote.Private, local.Public)
	require.NoError(t, err)
	shared, err := keyExchange{}.DH(local.Private, remote.Public)
	require.NoError(t, err)
	require.Equal(t, expected, shared)

	for _, weak := range [][]byte{make([]byte, 32), append([]byte{1}, make([]byte, 31)...), remote.Public[1:]} {
		_, err = keyExchange{}.DH(local.Private, weak)
		require.Error(t, err)
	}
}

// BenchmarkKeyExchange is the initiator's share of one XX handshake.
func BenchmarkKeyExchange(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for b.Loop() {
		key, _ := keyExchange{}.GenerateKeypair(random)
		for range 3 {
			_, _ = keyExchange{}.DH(key.Private, key.Public)
		}
	}
}
