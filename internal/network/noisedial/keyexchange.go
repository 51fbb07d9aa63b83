package noisedial

import (
	"crypto/ecdh"
	"crypto/subtle"
	"io"

	"github.com/flynn/noise"
)

// keyExchange is X25519 for one handshake. It keeps the parsed private keys, because parsing one costs a scalar multiplication.
type keyExchange struct {
	noise.DHFunc
	staticKey, ephemeralKey *ecdh.PrivateKey
}

// GenerateKeypair creates the ephemeral key.
func (e *keyExchange) GenerateKeypair(random io.Reader) (_ noise.DHKey, err error) {
	if e.ephemeralKey, err = ecdh.X25519().GenerateKey(random); err != nil {
		return noise.DHKey{}, err
	}
	return exportKey(e.ephemeralKey), nil
}

// DH returns the shared secret. privateKey is the static or the ephemeral key.
func (e *keyExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	remoteKey, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	if subtle.ConstantTimeCompare(privateKey, e.staticKey.Bytes()) == 1 {
		return e.staticKey.ECDH(remoteKey)
	}
	return e.ephemeralKey.ECDH(remoteKey)
}

func exportKey(key *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: key.Bytes(), Public: key.PublicKey().Bytes()}
}
