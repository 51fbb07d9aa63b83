package keyinput

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multibase"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

func TestParseKeyAcceptsEveryEncodingAndHashFunction(t *testing.T) {
	const privateUseCode = 0x300001
	for _, hash := range []struct{ code, length uint64 }{
		{multihash.IDENTITY, 0}, {multihash.IDENTITY, 78}, {multihash.SHA1, 20}, {multihash.SHA2_256, 32},
		{multihash.SHA2_256, 21}, {multihash.SHA2_512, 64}, {multihash.BLAKE3, 32}, {multihash.BLAKE2B_MIN + 31, 32},
		{multihash.MURMUR3X64_64, 8}, {multihash.MD5, 16}, {multihash.SHA2_256_TRUNC254_PADDED, 32}, {privateUseCode, 32},
	} {
		key, err := multihash.Encode(fmt.Appendf(nil, "%x", apitest.NewKeys(2))[:hash.length], hash.code)
		require.NoError(t, err)
		require.Equal(t, cid.NewCidV1(cid.Raw, key).String(), FormatKey(key))
		texts := []string{multihash.Multihash(key).B58String(), FormatKey(key)}
		for encoding := range multibase.EncodingToStr {
			texts = append(texts, cid.NewCidV1(cid.DagJSON, key).Encode(multibase.MustNewEncoder(encoding)))
		}
		for _, text := range texts {
			parsed, err := ParseKey(text)
			require.NoError(t, err)
			require.EqualValues(t, key, parsed, text)
		}
	}
}

func TestParseKeyRejectsEveryTruncatedOrExtendedCID(t *testing.T) {
	for _, key := range apitest.NewKeys(200) {
		for _, text := range []string{key.B58String(), FormatKey(key), cid.NewCidV1(cid.DagProtobuf, key).String()} {
			for length := range len(text) {
				_, err := ParseKey(text[:length])
				require.ErrorIs(t, err, node.ErrInvalidKey, text[:length])
			}
			for _, suffix := range []string{"a", "aa", ",", text} {
				_, err := ParseKey(text + suffix)
				require.ErrorIs(t, err, node.ErrInvalidKey, text+suffix)
			}
		}
	}
}

func TestParseKeyRejectsKeyOverLengthLimit(t *testing.T) {
	key, err := multihash.Encode(make([]byte, 79), multihash.IDENTITY)
	require.NoError(t, err)
	for _, text := range []string{FormatKey(key), multihash.Multihash(key).B58String()} {
		_, err = ParseKey(text)
		require.ErrorIs(t, err, node.ErrInvalidKey)
		require.ErrorContains(t, err, "81 bytes")
	}
}

func FuzzFastPathAgreesWithParseKey(f *testing.F) {
	key := apitest.NewKeys(1)[0]
	for _, text := range []string{FormatKey(key), key.B58String()} {
		require.Equal(f, key, parseCommonKey([]byte(text)))
		f.Add(text + "a")
		f.Add(text[:len(text)-1])
	}
	f.Fuzz(func(t *testing.T, text string) {
		if key := parseCommonKey([]byte(text)); key != nil {
			expected, err := ParseKey(text)
			require.NoError(t, err)
			require.Equal(t, expected, key)
		}
	})
}

func TestFormatKeyAgreesWithTheCIDLibrary(t *testing.T) {
	for length := range node.MaxKeyLength - 1 {
		key := append(multihash.Multihash{multihash.IDENTITY, byte(length)}, bytes.Repeat([]byte{0xa7, 0xff, 0x13}, length)[:length]...)
		require.Equal(t, cid.NewCidV1(cid.Raw, key).String(), FormatKey(key))
		require.Equal(t, key, parseCommonKey([]byte(FormatKey(key))))
	}
}

func TestFastPathRefusesEveryCharacterOutsideBase32(t *testing.T) {
	valid := []byte(FormatKey(apitest.NewKeys(1)[0]))
	// The characters before firstDigestIndex encode the CID's prefix.
	const firstDigestIndex = 8
	for index := firstDigestIndex; index < len(valid); index++ {
		for character := range 256 {
			text := bytes.Clone(valid)
			text[index] = byte(character)
			var expected multihash.Multihash
			if strings.IndexByte(base32Alphabet, text[index]) >= 0 {
				expected, _ = ParseKey(string(text))
			}
			require.Equal(t, expected, parseCommonKey(text), "%q", text)
		}
	}
}
