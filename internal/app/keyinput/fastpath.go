package keyinput

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/mr-tron/base58"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

const (
	cidV0Length = 46
	// maxCommonLength exceeds the length of the base32 CID of every valid key.
	maxCommonLength = 144
	// maxArenaBytes is the most memory that one retained key keeps alive.
	maxArenaBytes = 2048
)

// base32Digits maps a character to its value, or to -1.
var base32Digits = func() (digits [256]int8) {
	for character := range digits {
		digits[character] = int8(strings.IndexByte(base32Alphabet, byte(character)))
	}
	return digits
}()

// base32PairValues maps two characters, as a little-endian integer, to one more than their 10 bits, or to 0.
var base32PairValues [1 << 16]uint16

func init() {
	for value, pair := range base32Pairs {
		base32PairValues[bits.ReverseBytes16(pair)] = uint16(value) + 1
	}
}

// parseCommonKey is the fast path of ParseKey for a CIDv0 and a base32 CIDv1. It
// returns nil for any other text. See journal/design/input-parsing.md.
func parseCommonKey(text []byte) multihash.Multihash { return new(keyArena).parseCommonKey(text) }

// keyArena allocates the memory of consecutive keys together. Its blocks grow up to maxArenaBytes.
type keyArena struct {
	unused    []byte
	blockSize int
}

// reserveBytes makes unused at least size bytes long.
func (a *keyArena) reserveBytes(size int) {
	if len(a.unused) < size {
		a.blockSize = min(max(2*a.blockSize, size), maxArenaBytes)
		a.unused = make([]byte, a.blockSize)
	}
}

func (a *keyArena) parseCommonKey(text []byte) multihash.Multihash {
	var key []byte
	switch {
	case bytes.HasPrefix(text, []byte("Qm")) && len(text) == cidV0Length:
		if decoded, err := base58.Decode(string(text)); err == nil && bytes.HasPrefix(decoded, []byte{multihash.SHA2_256, sha256.Size}) {
			key = decoded
		}
	case bytes.HasPrefix(text, []byte("baf")) && len(text) <= maxCommonLength: // Version 1, then a one-byte codec.
		a.reserveBytes(len(text))
		if decoded := decodeBase32(a.unused, text[1:]); len(decoded) > 2 {
			key, a.unused = decoded[2:], a.unused[len(decoded):]
		}
	}
	if key == nil || node.ValidateKey(key) != nil {
		return nil
	}
	return key
}

// decodeBase32 decodes unpadded lower-case base32 into the start of buffer, which is longer than text. It returns nil if text is invalid.
func decodeBase32(buffer, text []byte) []byte {
	size := 0
	for ; len(text) >= 8; text, size = text[8:], size+5 {
		// An invalid character makes group negative.
		pair := func(offset int) int64 { return int64(base32PairValues[binary.LittleEndian.Uint16(text[offset:])]) - 1 }
		group := pair(0)<<30 | pair(2)<<20 | pair(4)<<10 | pair(6)
		if group < 0 {
			return nil
		}
		binary.BigEndian.PutUint64(buffer[size:], uint64(group)<<24)
	}
	decoded := buffer[:size]
	var bits, bitCount uint
	for _, character := range text {
		digit := base32Digits[character]
		if digit < 0 {
			return nil
		}
		bits = bits<<5 | uint(digit)
		if bitCount += 5; bitCount >= 8 {
			bitCount -= 8
			decoded = append(decoded, byte(bits>>bitCount))
		}
	}
	if bitCount >= 5 { // The last character encodes no byte.
		return nil
	}
	return slices.Clip(decoded)
}

// base32Pairs maps 10 bits to their two characters.
var base32Pairs = func() (pairs [1 << 10]uint16) {
	for bits := range pairs {
		pairs[bits] = uint16(base32Alphabet[bits>>5])<<8 | uint16(base32Alphabet[bits&31])
	}
	return pairs
}()

// appendBase32 appends the unpadded lower-case base32 of the first size bytes of content, which 7 zeros follow.
func appendBase32(text, content []byte, size int) []byte {
	end := len(text) + (size*8+4)/5
	for offset := 0; offset < size; offset += 5 {
		group := binary.BigEndian.Uint64(content[offset:])
		pair := func(index int) uint64 { return uint64(base32Pairs[group>>(54-10*index)&1023]) << (48 - 16*index) }
		text = binary.BigEndian.AppendUint64(text, pair(0)|pair(1)|pair(2)|pair(3))
	}
	return text[:end]
}
