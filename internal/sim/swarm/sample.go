package swarm

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Locate returns the first 64 bits of the Kademlia ID of a key or a peer ID.
func Locate(key []byte) uint64 {
	digest := sha256.Sum256(key)
	return binary.BigEndian.Uint64(digest[:])
}

// MixBits is the SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// HashKey returns the secret hash of key, and whether it puts key in the sample.
func (c *Config) HashKey(key []byte) (hash uint64, sampled bool) {
	hash = MixBits(xxhash.Sum64(key) ^ c.Seed)
	return hash, float64(hash>>11) < c.SampleRate*(1<<53)
}

// IsSampled reports whether peers keep exact records of key. It depends only on Seed and SampleRate.
func (c *Config) IsSampled(key []byte) bool {
	_, sampled := c.HashKey(key)
	return sampled
}

// hasPrefix reports whether position starts with the binary digits of prefix.
func hasPrefix(position uint64, prefix string) bool {
	for index := range len(prefix) {
		if byte(position<<index>>63) != prefix[index]-'0' {
			return false
		}
	}
	return true
}
