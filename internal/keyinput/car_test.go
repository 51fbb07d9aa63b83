package keyinput

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/apitest"
)

// buildCAR returns a CAR file with an identity block and the keys of
// apitest.NewKeys(3), and the offsets at which its header and its blocks end.
func buildCAR(t testing.TB, isV1 bool) (content []byte, sectionEnds []int) {
	inlineKey, err := multihash.Encode(make([]byte, 100), multihash.IDENTITY)
	require.NoError(t, err)
	keys := apitest.NewKeys(3)
	cids := []cid.Cid{cid.NewCidV0(keys[0]), cid.NewCidV1(cid.Raw, inlineKey), cid.NewCidV1(cid.Raw, keys[1]), cid.NewCidV0(keys[2])}
	file, err := os.Create(filepath.Join(t.TempDir(), "test.car"))
	require.NoError(t, err)
	defer file.Close()
	readFile := func() []byte {
		content, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		return content
	}
	writer, err := storage.NewWritable(file, cids[:1], car.WriteAsCarV1(isV1), car.StoreIdentityCIDs(true))
	require.NoError(t, err)
	sectionEnds = append(sectionEnds, len(readFile()))
	for i, blockCID := range cids {
		require.NoError(t, writer.Put(t.Context(), blockCID.KeyString(), fmt.Appendf(nil, "%0*d", 50*i, i)))
		sectionEnds = append(sectionEnds, len(readFile()))
	}
	require.NoError(t, writer.Finalize())
	return readFile(), sectionEnds
}

func TestReadReturnsCARBlocksExceptIdentityCIDs(t *testing.T) {
	for _, isV1 := range []bool{true, false} {
		file, _ := buildCAR(t, isV1)
		keys, err := CollectKeys(Read(bytes.NewReader(file)))
		require.NoError(t, err)
		require.Equal(t, apitest.NewKeys(3), keys)
	}
}

func TestReadDetectsTruncatedCAR(t *testing.T) {
	for _, isV1 := range []bool{true, false} {
		file, sectionEnds := buildCAR(t, isV1)
		for length := carPrefixLength; length < slices.Max(sectionEnds); length++ {
			if isV1 && slices.Contains(sectionEnds, length) {
				continue // Version 1 has no total length, so this is a valid file.
			}
			_, err := CollectKeys(Read(bytes.NewReader(file[:length])))
			require.ErrorIs(t, err, ErrTruncated, "isV1 %t, length %d", isV1, length)
		}
	}
}
