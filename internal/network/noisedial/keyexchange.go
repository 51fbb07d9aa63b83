package noisedial

import (
	"errors"
	"fmt"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
)

var errLowOrderKey = errors.New("the X25519 public key is a low order point")

// keyExchange is noise.DH25519 on CIRCL, which needs half of the standard library's time for a handshake.
type keyExchange struct{}

func (keyExchange) DHLen() int     { return x25519.Size }
func (keyExchange) DHName() string { return noise.DH25519.DHName() }

// GenerateKeypair returns a new key pair.
func (keyExchange) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private, public x25519.Key
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	x25519.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

// DH returns the shared secret.
func (keyExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	if len(publicKey) != x25519.Size {
		return nil, fmt.Errorf("the X25519 public key has %d bytes, must have %d", len(publicKey), x25519.Size)
	}
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(privateKey), (*x25519.Key)(publicKey)) {
		return nil, errLowOrderKey
	}
	return shared[:], nil
}
