package keyinput

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"github.com/mr-tron/base58"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

const cidV0Length = 46

// base32Digits maps a character to its value, or to -1.
var base32Digits = func() (digits [256]int8) {
	for character := range digits {
		digits[character] = int8(strings.IndexByte(base32Alphabet, byte(character)))
	}
	return digits
}()

// parseCommonKey is the fast path of ParseKey for a CIDv0 and a base32 CIDv1. It
// returns nil for any other text. See journal/design/input-parsing.md.
func parseCommonKey(text []byte) multihash.Multihash {
	var key []byte
	switch {
	case bytes.HasPrefix(text, []byte("Qm")) && len(text) == cidV0Length:
		if binary, err := base58.Decode(string(text)); err == nil && bytes.HasPrefix(binary, []byte{multihash.SHA2_256, sha256.Size}) {
			key = binary
		}
	case bytes.HasPrefix(text, []byte("baf")): // Version 1, then a one-byte codec.
		if binary := decodeBase32(text[1:]); len(binary) > 2 {
			key = binary[2:]
		}
	}
	if key == nil || node.ValidateKey(key) != nil {
		return nil
	}
	return key
}

// decodeBase32 decodes unpadded lower-case base32, and returns nil if text is invalid.
func decodeBase32(text []byte) []byte {
	binary := make([]byte, 0, len(text)*5/8)
	for ; len(text) >= 8; text = text[8:] {
		// An invalid character makes group negative.
		digit := func(index int) int64 { return int64(base32Digits[text[index]]) << (35 - 5*index) }
		group := digit(0) | digit(1) | digit(2) | digit(3) | digit(4) | digit(5) | digit(6) | digit(7)
		if group < 0 {
			return nil
		}
		binary = append(binary, byte(group>>32), byte(group>>24), byte(group>>16), byte(group>>8), byte(group))
	}
	var bits, bitCount uint
	for _, character := range text {
		digit := base32Digits[character]
		if digit < 0 {
			return nil
		}
		bits = bits<<5 | uint(digit)
		if bitCount += 5; bitCount >= 8 {
			bitCount -= 8
			binary = append(binary, byte(bits>>bitCount))
		}
	}
	if bitCount >= 5 { // The last character encodes no byte.
		return nil
	}
	return binary
}
