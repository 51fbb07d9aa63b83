package keyinput

import (
	"bytes"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// RestoreCID returns key, the result of ParseReference, as the CID that reference names. A bare multihash becomes a raw CID.
func RestoreCID(reference string, key multihash.Multihash) cid.Cid {
	embedded, _ := splitReference(reference)
	for _, text := range []string{reference, embedded} {
		if parsed, err := cid.Decode(text); err == nil && bytes.Equal(parsed.Hash(), key) {
			return parsed
		}
	}
	return cid.NewCidV1(cid.Raw, key)
}
