package keyinput

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestPackedListIsCompleteOrFails(t *testing.T) {
	var keys []multihash.Multihash
	for size := range node.MaxKeyLength - 1 {
		keys = append(keys, append([]byte{multihash.SHA2_512, byte(size)}, bytes.Repeat([]byte{byte(size)}, size)...))
	}
	var list bytes.Buffer
	require.NoError(t, WritePacked(&list, NewStream(keys...)))
	read, err := CollectKeys(ReadPacked(iotest.OneByteReader(bytes.NewReader(list.Bytes()))))
	require.NoError(t, err)
	require.Equal(t, keys, read)
	read, err = CollectKeys(ReadPacked(bytes.NewReader(list.Bytes())))
	require.NoError(t, err)
	require.Equal(t, keys, read)

	for size := range list.Len() {
		_, err := CollectKeys(ReadPacked(bytes.NewReader(list.Bytes()[:size])))
		require.ErrorIs(t, err, ErrTruncated, "size %d", size)
	}
	for _, invalid := range [][]byte{slices.Concat(list.Bytes(), list.Bytes()), {3, multihash.SHA2_256, 32, 0, 0}, []byte(FormatKey(keys[32]) + "\n" + FormatKey(keys[32]) + "\n")} {
		_, err = CollectKeys(ReadPacked(bytes.NewReader(invalid)))
		require.ErrorIs(t, err, node.ErrInvalidKey)
	}
}

func TestPackedListOfFailedInputIsTruncated(t *testing.T) {
	var list bytes.Buffer
	inputErr := errors.New("input failed")
	require.ErrorIs(t, WritePacked(&list, func(yield func(multihash.Multihash, error) bool) { yield(nil, inputErr) }), inputErr)
	require.ErrorIs(t, WritePacked(&list, NewStream(multihash.Multihash{})), node.ErrInvalidKey)
	_, err := CollectKeys(ReadPacked(&list))
	require.ErrorIs(t, err, ErrTruncated)
}
