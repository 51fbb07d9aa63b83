package apitest

import (
	"crypto/sha256"
	"strconv"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// NewKeys returns the first count keys of a fixed sequence.
func NewKeys(count int) []multihash.Multihash {
	keys := make([]multihash.Multihash, count)
	for i := range keys {
		digest := sha256.Sum256([]byte(strconv.Itoa(i)))
		keys[i] = append([]byte{multihash.SHA2_256, sha256.Size}, digest[:]...)
	}
	return keys
}

// FormatLines returns keys as raw CIDv1s, one per line.
func FormatLines(keys []multihash.Multihash) string {
	var text strings.Builder
	for _, key := range keys {
		text.WriteString(cid.NewCidV1(cid.Raw, key).String() + "\n")
	}
	return text.String()
}
