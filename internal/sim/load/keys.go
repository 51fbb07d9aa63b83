// Package load generates a scenario's traffic for one node and records every call.
package load

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// KeySet maps between the keys of one node and their IDs without storing them:
// a digest starts with the encryption of its ID.
type KeySet struct {
	cipher cipher.Block
	groups []keyGroup
	count  uint64
}

// keyGroup is the new keys of one traffic stream.
type keyGroup struct {
	name         string
	span         history.Span
	prefix       uint64
	prefixLength int
	formats      []keyFormat
}

type keyFormat struct {
	header       []byte
	digestLength int
}

// NewKeySet returns the keys that the scenario's traffic offers to one node.
func NewKeySet(s *scenario.Scenario, nodeIndex int) *KeySet {
	secret := sha256.Sum256(fmt.Appendf(nil, "keys %d %d", s.Seed, nodeIndex))
	block, _ := aes.NewCipher(secret[:aes.BlockSize]) // fails only for an invalid key length
	set := &KeySet{cipher: block}
	for _, traffic := range s.Traffic {
		if traffic.From != "" {
			continue
		}
		group := keyGroup{name: traffic.Name, span: history.Span{First: history.KeyID(set.count), Count: traffic.Keys}, prefixLength: len(traffic.Prefix)}
		group.prefix, _ = strconv.ParseUint("0"+traffic.Prefix, 2, 64) // validated by the scenario
		for _, name := range traffic.Hashes {
			group.formats = append(group.formats, newKeyFormat(multihash.Names[name]))
		}
		set.groups = append(set.groups, group)
		set.count += traffic.Keys
	}
	return set
}

func newKeyFormat(code uint64) keyFormat {
	digestLength := sha256.Size
	if hasher, err := multihash.GetHasher(code); err == nil && hasher.Size() >= aes.BlockSize {
		digestLength = hasher.Size()
	}
	return keyFormat{binary.AppendUvarint(binary.AppendUvarint(nil, code), uint64(digestLength)), digestLength}
}

func (s *KeySet) findSpan(name string) history.Span {
	return s.groups[slices.IndexFunc(s.groups, func(group keyGroup) bool { return group.name == name })].span
}

// MakeKey returns the key with the given ID.
func (s *KeySet) MakeKey(id history.KeyID) multihash.Multihash {
	groupIndex := 0
	for id >= s.groups[groupIndex].span.End() {
		groupIndex++
	}
	group := &s.groups[groupIndex]
	format := group.formats[uint64(id)%uint64(len(group.formats))]
	keyLength := len(format.header) + format.digestLength
	key := make([]byte, keyLength+aes.BlockSize-1)
	digest := key[copy(key, format.header):]
	for nonce := uint64(0); ; nonce++ {
		binary.BigEndian.PutUint64(digest, uint64(id))
		binary.BigEndian.PutUint64(digest[8:], nonce)
		for offset := 0; offset < format.digestLength; offset += aes.BlockSize {
			s.cipher.Encrypt(digest[offset:], digest[max(0, offset-aes.BlockSize):])
		}
		if group.prefixLength == 0 || group.matchesPrefix(key[:keyLength]) {
			return key[:keyLength]
		}
	}
}

func (g *keyGroup) matchesPrefix(key []byte) bool {
	kademliaID := sha256.Sum256(key)
	return binary.BigEndian.Uint64(kademliaID[:])>>(64-g.prefixLength) == g.prefix
}

// FindID returns the ID of key, or false if key is not in the set.
func (s *KeySet) FindID(key []byte) (history.KeyID, bool) {
	decoded, err := multihash.Decode(key)
	if err != nil || len(decoded.Digest) < aes.BlockSize {
		return 0, false
	}
	var block [aes.BlockSize]byte
	s.cipher.Decrypt(block[:], decoded.Digest)
	id := history.KeyID(binary.BigEndian.Uint64(block[:]))
	return id, uint64(id) < s.count && bytes.Equal(key, s.MakeKey(id))
}
