// Package noisedial owns the initiator's side of libp2p's Noise channel, for a host that dials far more than it accepts.
//
// go-libp2p's transport creates and signs a static key for every connection, and derives a public
// key again in every Diffie-Hellman operation: ten scalar multiplications and a signature. This one
// keeps its static key, as the specification allows, and needs four. Forward secrecy rests
// on the ephemeral keys, which are new for every connection. Inbound connections use go-libp2p's transport.
package noisedial

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/flynn/noise"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2pnoise "github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/libp2p/go-libp2p/p2p/security/noise/pb"
	"google.golang.org/protobuf/proto"
)

// signaturePrefix precedes a static key in the message that an identity signs.
const signaturePrefix = "noise-libp2p-static-key:"

// Transport is go-libp2p's Noise transport with another SecureOutbound.
type Transport struct {
	sec.SecureTransport
	localID   peer.ID
	muxers    []string
	staticKey noise.DHKey
	// payload binds staticKey to the identity, and lists muxers.
	payload []byte
}

// New is a constructor for libp2p.Security.
func New(id protocol.ID, identity crypto.PrivKey, muxers []upgrader.StreamMuxer) (_ *Transport, err error) {
	t := &Transport{}
	for _, muxer := range muxers {
		t.muxers = append(t.muxers, string(muxer.ID))
	}
	if t.SecureTransport, err = libp2pnoise.New(id, identity, muxers); err != nil {
		return nil, fmt.Errorf("create Noise transport: %w", err)
	}
	if t.staticKey, err = (keyExchange{}).GenerateKeypair(rand.Reader); err != nil {
		return nil, fmt.Errorf("generate static Noise key: %w", err)
	}
	var idErr error
	t.localID, idErr = peer.IDFromPrivateKey(identity)
	publicKey, keyErr := crypto.MarshalPublicKey(identity.GetPublic())
	signature, signErr := identity.Sign(append([]byte(signaturePrefix), t.staticKey.Public...))
	t.payload, err = proto.Marshal(&pb.NoiseHandshakePayload{IdentityKey: publicKey, IdentitySig: signature, Extensions: &pb.NoiseExtensions{StreamMuxers: t.muxers}})
	if err = errors.Join(idErr, keyErr, signErr, err); err != nil {
		return nil, fmt.Errorf("sign static Noise key: %w", err)
	}
	return t, nil
}

// SecureOutbound runs the XX handshake with the peer remoteID. It closes socket if it fails.
func (t *Transport) SecureOutbound(ctx context.Context, socket net.Conn, remoteID peer.ID) (sec.SecureConn, error) {
	c := newConn(socket, t.localID, remoteID)
	stopWatch := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err := t.runHandshake(c)
	if !stopWatch() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("run Noise handshake: %w", err)
	}
	return c, nil
}

func (t *Transport) runHandshake(c *conn) (err error) {
	defer func() {
		// As in go-libp2p, a defect in the decoding of an unauthenticated message must not end the process.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(keyExchange{}, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:       noise.HandshakeXX,
		Initiator:     true,
		StaticKeypair: t.staticKey,
	})
	if err != nil {
		return err
	}
	sendMessage := func(payload []byte) (err error) {
		var frame []byte
		if frame, c.sendCipher, c.receiveCipher, err = state.WriteMessage(make([]byte, lengthSize), payload); err != nil {
			return err
		}
		return c.writeFrame(frame)
	}
	if err := sendMessage(nil); err != nil {
		return err
	}
	message, err := c.readFrame()
	if err != nil {
		return err
	}
	payload, _, _, err := state.ReadMessage(nil, message)
	if err != nil {
		return err
	}
	if err := t.verifyPayload(c, payload, state.PeerStatic()); err != nil {
		return err
	}
	return sendMessage(t.payload)
}

// verifyPayload checks that c.remoteID has signed remoteStaticKey, and selects the muxer.
func (t *Transport) verifyPayload(c *conn, encoded, remoteStaticKey []byte) (err error) {
	var payload pb.NoiseHandshakePayload
	if err := proto.Unmarshal(encoded, &payload); err != nil {
		return fmt.Errorf("decode payload: %w", err)
	}
	if c.remoteKey, err = crypto.UnmarshalPublicKey(payload.GetIdentityKey()); err != nil {
		return fmt.Errorf("decode identity key: %w", err)
	}
	actualID, err := peer.IDFromPublicKey(c.remoteKey)
	if err != nil {
		return fmt.Errorf("derive peer ID: %w", err)
	}
	if actualID != c.remoteID {
		return sec.ErrPeerIDMismatch{Expected: c.remoteID, Actual: actualID}
	}
	if isValid, err := c.remoteKey.Verify(append([]byte(signaturePrefix), remoteStaticKey...), payload.GetIdentitySig()); err != nil || !isValid {
		return errors.Join(errInvalidSignature, err)
	}
	remoteMuxers := payload.GetExtensions().GetStreamMuxers()
	for _, muxer := range t.muxers {
		if slices.Contains(remoteMuxers, muxer) {
			c.state = network.ConnectionState{StreamMultiplexer: protocol.ID(muxer), UsedEarlyMuxerNegotiation: true}
			return nil
		}
	}
	// A side that lists no muxer negotiates one after the handshake.
	if len(t.muxers) > 0 && len(remoteMuxers) > 0 {
		return fmt.Errorf("no common stream muxer: the peer lists none of %q", t.muxers)
	}
	return nil
}

var errInvalidSignature = errors.New("the peer's identity has not signed its static key")
