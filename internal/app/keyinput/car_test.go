package keyinput

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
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

// readBothWays returns the keys of content as a file, and requires the same result as a stream.
func readBothWays(t *testing.T, content []byte, options Options) ([]multihash.Multihash, error) {
	t.Helper()
	streamed, streamErr := CollectKeys(Read(bytes.NewReader(content), options))
	keys, err := CollectKeys(Read(io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), options))
	require.Equal(t, streamErr == nil, err == nil, "%v; %v", streamErr, err)
	require.Equal(t, errors.Is(streamErr, ErrTruncated), errors.Is(err, ErrTruncated))
	require.ElementsMatch(t, streamed, keys)
	return keys, err
}

func TestReadReturnsCARBlocksAndRoots(t *testing.T) {
	expected := append(apitest.NewKeys(3), multihash.Multihash{multihash.IDENTITY, 0})
	for _, isV1 := range []bool{true, false} {
		file, _ := buildCAR(t, isV1)
		for _, content := range [][]byte{file, []byte(compressText(t, string(file))), append(file, make([]byte, 3*bufferSize+1)...)} {
			var roots []multihash.Multihash
			keys, err := readBothWays(t, content, Options{OnRoot: func(root multihash.Multihash) { roots = append(roots, root) }})
			require.NoError(t, err)
			require.ElementsMatch(t, expected, keys)
			require.Equal(t, slices.Repeat(expected[:1], 2), roots)

			keys, err = readBothWays(t, content, Options{Select: SelectRoots})
			require.NoError(t, err)
			require.Equal(t, expected[:1], keys)
		}
	}
}

func TestZerosInsideCARAreNotPadding(t *testing.T) {
	file, sectionEnds := buildCAR(t, true)
	clear(file[sectionEnds[1]:sectionEnds[2]])
	_, err := readBothWays(t, file, Options{})
	require.ErrorContains(t, err, "not padding")
}

type countingReaderAt struct {
	io.ReaderAt
	byteCount, readCount int
}

func (r *countingReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := r.ReaderAt.ReadAt(buffer, offset)
	r.byteCount += byteCount
	r.readCount++
	return byteCount, err
}

func TestCARFileIsReadBySeeking(t *testing.T) {
	const blockCount, blockSize = 100, 64 << 10
	keys := apitest.NewKeys(blockCount)
	for _, isV1 := range []bool{true, false} {
		path := filepath.Join(t.TempDir(), "large.car")
		apitest.WriteCAR(t, path, keys, blockSize, isV1)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		file, progress := &countingReaderAt{ReaderAt: bytes.NewReader(content)}, int64(0)
		read, err := CollectKeys(Read(io.NewSectionReader(file, 0, int64(len(content))), Options{OnProgress: func(count int64) { progress += count }}))
		require.NoError(t, err)
		require.ElementsMatch(t, keys, read)
		require.Less(t, file.byteCount, len(content)/50)
		// Only a block's header proves that the index does not omit the block, so a v2 file needs as many reads as a v1 file.
		require.LessOrEqual(t, file.readCount, blockCount+2)
		require.EqualValues(t, len(content), progress)

		require.NoError(t, os.Truncate(path, int64(len(content))-blockSize/2))
		_, err = CollectKeys(ReadFile(path, Options{}))
		require.ErrorIs(t, err, ErrTruncated)
	}
}

func TestTruncatedOrZeroedIndexIsNotUsed(t *testing.T) {
	path, keys := filepath.Join(t.TempDir(), "indexed.car"), apitest.NewKeys(5)
	apitest.WriteCAR(t, path, keys, 10, false)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := int(peekV2Header(newSource(bytes.NewReader(content), nil)).IndexOffset); offset < len(content); offset++ {
		zeroed := slices.Clone(content)
		clear(zeroed[offset:min(offset+48, len(zeroed))])
		for _, damaged := range [][]byte{content[:offset], zeroed} {
			read, err := readBothWays(t, damaged, Options{})
			require.NoError(t, err)
			require.ElementsMatch(t, keys, read, offset)
		}
	}
}

func TestReadDetectsTruncatedCAR(t *testing.T) {
	for _, isV1 := range []bool{true, false} {
		file, sectionEnds := buildCAR(t, isV1)
		for length := carPrefixLength; length < slices.Max(sectionEnds); length++ {
			if isV1 && slices.Contains(sectionEnds, length) {
				continue // Version 1 has no total length, so this is a valid file.
			}
			_, err := readBothWays(t, file[:length], Options{})
			require.ErrorIs(t, err, ErrTruncated, "isV1 %t, length %d", isV1, length)
		}
	}
}
