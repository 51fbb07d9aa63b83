// Package keyinput converts between keys and the forms in which users supply
// them: CIDs, base58 multihashes, text files and CAR files.
package keyinput

import (
	"encoding/binary"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

const base32Alphabet = "abcdefghijklmnopqrstuvwxyz234567"

// ParseKey returns the multihash of a CIDv0, of a CIDv1 in any multibase or of
// a bare base58 multihash. Its errors wrap node.ErrInvalidKey.
func ParseKey(text string) (multihash.Multihash, error) {
	key, err := decodeKey(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %.120q is not a CID or a base58 multihash (%w)", node.ErrInvalidKey, text, err)
	}
	return key, node.ValidateKey(key)
}

// checkKey validates a key of a file. An identity multihash that is too long to have
// been saved becomes the empty one, so that the node skips it like any other.
func checkKey(key multihash.Multihash) (multihash.Multihash, error) {
	if len(key) > node.MaxKeyLength && key[0] == multihash.IDENTITY {
		return multihash.Multihash{multihash.IDENTITY, 0}, nil
	}
	return key, node.ValidateKey(key)
}

func decodeKey(text string) (multihash.Multihash, error) {
	parsed, cidErr := cid.Decode(text)
	if cidErr == nil {
		return parsed.Hash(), nil
	}
	if key, err := multihash.FromB58String(text); err == nil && hasHashCode(key) {
		return key, nil
	}
	return nil, cidErr
}

// hasHashCode reports whether key names a registered or private-use hash
// function. Without this check, some words and truncated CIDs would be accepted
// as bare multihashes, because only their length byte has to match.
func hasHashCode(key multihash.Multihash) bool {
	decoded, err := multihash.Decode(key)
	if err != nil {
		return false
	}
	code := multicodec.Code(decoded.Code)
	isPrivate := multicodec.ReservedStart <= code && code <= multicodec.ReservedEnd
	return isPrivate || code.Tag() == "multihash" || code.Tag() == "hash"
}

// AppendKey appends key to text as a raw CIDv1 in lower-case base32.
func AppendKey(text []byte, key multihash.Multihash) []byte {
	content := append(append(make([]byte, 0, 2+node.MaxKeyLength+8), 1, cid.Raw), key...)
	return appendBase32(append(text, 'b'), binary.BigEndian.AppendUint64(content, 0), len(content))
}

// FormatKey returns key as a raw CIDv1 in lower-case base32.
func FormatKey(key multihash.Multihash) string { return string(AppendKey(nil, key)) }
