package batch

import (
	"crypto/sha256"
	"hash"
)

type (
	// Digest is the SHA-256 of a set's length-prefixed keys in keyspace order.
	// Only a matching Digest extends records.
	Digest [sha256.Size]byte
	// Fingerprint is a salted and truncated Digest that locates differences. A
	// collision costs another attempt with a new salt, never a wrong renewal.
	Fingerprint [4]byte
	// Salt is the random input of the fingerprints of one attempt.
	Salt [8]byte
)

// hasherBufferSize is how many bytes a Hasher passes to SHA-256 at once.
const hasherBufferSize = 4096

// Hasher computes the digests or the fingerprints of consecutive sets of keys.
type Hasher struct {
	salt   []byte
	state  hash.Hash
	buffer []byte
}

// NewHasher returns a Hasher of the empty set. salt is nil for digests.
func NewHasher(salt []byte) *Hasher {
	return &Hasher{salt: salt, state: sha256.New(), buffer: append([]byte(nil), salt...)}
}

// AddKey adds the next key in keyspace order.
func (h *Hasher) AddKey(key []byte) {
	h.buffer = append(append(h.buffer, byte(len(key))), key...)
	if len(h.buffer) >= hasherBufferSize {
		h.state.Write(h.buffer)
		h.buffer = h.buffer[:0]
	}
}

// TakeDigest returns the digest of the current set and starts an empty one.
func (h *Hasher) TakeDigest() Digest {
	h.state.Write(h.buffer)
	h.buffer = h.state.Sum(h.buffer[:0])
	digest := Digest(h.buffer)
	h.state.Reset()
	h.buffer = append(h.buffer[:0], h.salt...)
	return digest
}

// TakeFingerprint returns the fingerprint of the current set and starts an empty one.
func (h *Hasher) TakeFingerprint() Fingerprint {
	digest := h.TakeDigest()
	return Fingerprint(digest[:])
}
