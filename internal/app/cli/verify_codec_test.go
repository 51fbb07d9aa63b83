package cli

import (
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"
)

func TestSingleKeyKeepsItsCodecInEveryForm(t *testing.T) {
	key := cid.MustParse("bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi")
	for _, expected := range []cid.Cid{key, cid.NewCidV0(key.Hash()), cid.NewCidV1(cid.DagCBOR, key.Hash())} {
		for _, format := range []string{"%s", " /ipfs/%s/", "ipfs://%s", "https://example.org/ipfs/%s?format=raw", "https://%s.ipfs.example.org/"} {
			actual, isSingleKey := parseSingleKey([]string{fmt.Sprintf(format, expected)})
			require.True(t, isSingleKey, format)
			require.Equal(t, expected.String(), actual.String(), format)
		}
	}
}
