package rpc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// Identity is the key pair of one process.
type Identity struct {
	// PublicKey is what the other members must know.
	PublicKey   []byte
	certificate tls.Certificate
}

// NewIdentity generates a key pair.
func NewIdentity() (*Identity, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate the member's key: %w", err)
	}
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create the member's certificate: %w", err)
	}
	return &Identity{publicKey, tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}, nil
}

// newTLSConfig returns the configuration of either side, which accepts the other only if isTrusted returns true for its key.
func (i *Identity) newTLSConfig(isTrusted func(publicKey []byte) bool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{i.certificate}, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		// The handshake proves possession of the key, and VerifyConnection replaces the check of a chain.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); !isEd25519 || !isTrusted(key) {
				return errors.New("the key of the other side is not the one in its heartbeat")
			}
			return nil
		},
	}
}
