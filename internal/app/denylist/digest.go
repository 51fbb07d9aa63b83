package denylist

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"math/bits"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	legacyDigestSize = sha256.Size
	minDigestSize    = 16
	// prefixBits gives a table of 500,000 rules a bitmap of 1 MiB, which excludes 94% of the digests.
	prefixBits = 23

	base58Alphabet = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
	// maxBase58Length covers the longest key in whole words.
	maxBase58Length     = 120
	maxLegacyTextLength = 160
)

// legacyCodecs are tried for a legacy rule, which covers the codec that a key lacks. Each costs one SHA-256 a key.
var legacyCodecs = [...]byte{cid.DagProtobuf, cid.Raw, cid.DagCBOR}

var lowerBase32 = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// digestTable maps digests to rules. Its bitmap fits a CPU cache, where its map does not.
type digestTable struct {
	format    hashFormat
	hasPrefix []uint64
	rules     map[[minDigestSize]byte]rule
}

func getPrefix(digest []byte) uint32 { return binary.BigEndian.Uint32(digest) >> (32 - prefixBits) }

func (t *digestTable) addRule(digest []byte, number rule) {
	if t.rules == nil {
		t.hasPrefix, t.rules = make([]uint64, 1<<prefixBits/64), map[[minDigestSize]byte]rule{}
	}
	prefix := getPrefix(digest)
	t.hasPrefix[prefix/64] |= 1 << (prefix % 64)
	t.rules[[minDigestSize]byte(digest)] = number
}

func (t *digestTable) findRule(digest []byte) rule {
	if prefix := getPrefix(digest); t.hasPrefix[prefix/64]&(1<<(prefix%64)) == 0 {
		return 0
	}
	return t.rules[[minDigestSize]byte(digest)]
}

// HashLegacyRule returns the digest of the legacy rule for the block of key with codec.
func HashLegacyRule(codec uint64, key multihash.Multihash) [legacyDigestSize]byte {
	binaryCID := append(binary.AppendUvarint(append(make([]byte, 0, 96), 1), codec), key...)
	return sha256.Sum256(append(lowerBase32.AppendEncode(append(make([]byte, 0, maxLegacyTextLength), 'b'), binaryCID), '/'))
}

// findHashedRule returns the last hashed rule that matches key.
func (l *List) findHashedRule(key multihash.Multihash) (match rule) {
	if len(l.legacy.rules) > 0 && len(key) >= 3 {
		text := append(keyinput.AppendKey(make([]byte, 0, maxLegacyTextLength), key), '/')
		var digests [len(legacyCodecs)][legacyDigestSize]byte
		for index, codec := range legacyCodecs {
			lowerBase32.Encode(text[1:], []byte{1, codec, key[0], key[1], key[2]}) // Only the first group of 5 bytes differs.
			digests[index] = sha256.Sum256(text)
		}
		// The cache misses of consecutive lookups overlap.
		for index := range digests {
			match = selectLater(match, l.legacy.findRule(digests[index][:]))
		}
	}
	// An identity multihash is never announced, and a longer key is never saved.
	if len(l.hashed) == 0 || len(key) == 0 || key[0] == multihash.IDENTITY || len(key) > node.MaxKeyLength {
		return match
	}
	text := encodeBase58(key, new([maxBase58Length]byte))
	for _, table := range l.hashed {
		if table.format == (hashFormat{multihash.SHA2_256, sha256.Size}) { // multihash.Sum takes twice as long.
			digest := sha256.Sum256(text)
			match = selectLater(match, table.findRule(digest[:]))
		} else {
			encoded, _ := multihash.Sum(bytes.Clone(text), table.format.code, table.format.length) // addHashedRule has tried the format.
			match = selectLater(match, table.findRule(encoded[len(encoded)-table.format.length:]))
		}
	}
	return match
}

// encodeBase58 is key.B58String in buffer, for a key that starts with no zero. It divides words, and so takes a tenth of the time.
func encodeBase58(key multihash.Multihash, buffer *[maxBase58Length]byte) []byte {
	const digitsPerWord, wordBase = 10, 58 * 58 * 58 * 58 * 58 * 58 * 58 * 58 * 58 * 58
	var padded [node.MaxKeyLength]byte
	copy(padded[len(padded)-len(key):], key)
	words := make([]uint64, 0, len(padded)/8)
	for offset := (len(padded) - len(key)) &^ 7; offset < len(padded); offset += 8 {
		words = append(words, binary.BigEndian.Uint64(padded[offset:]))
	}
	start := len(buffer)
	for len(words) > 0 {
		var remainder uint64
		for index := range words {
			words[index], remainder = bits.Div64(remainder, words[index], wordBase)
		}
		if words[0] == 0 {
			words = words[1:]
		}
		for range digitsPerWord {
			start--
			buffer[start], remainder = base58Alphabet[remainder%58], remainder/58
		}
	}
	return bytes.TrimLeft(buffer[start:], base58Alphabet[:1])
}
