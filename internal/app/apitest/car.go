package apitest

import (
	"os"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

// WriteCAR writes a CAR file with a block of blockSize zeros for each key. The first key is its root.
func WriteCAR(t testing.TB, path string, keys []multihash.Multihash, blockSize int, isV1 bool) {
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	writer, err := storage.NewWritable(file, []cid.Cid{cid.NewCidV1(cid.Raw, keys[0])}, car.WriteAsCarV1(isV1))
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, writer.Put(t.Context(), cid.NewCidV1(cid.Raw, key).KeyString(), make([]byte, blockSize)))
	}
	require.NoError(t, writer.Finalize())
}
