package batch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

var testAddrs = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/4001")}

func decodeHex(t testing.TB, text string) []byte {
	decoded, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	require.NoError(t, err)
	return decoded
}

// readVectors returns the hexadecimal cells of each row of the specification's vector tables, by row name.
func readVectors(t testing.TB) map[string][][]byte {
	specification, err := os.ReadFile("../../../docs/batch-protocol.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(specification), "## Test vectors")
	vectors, cellPattern := map[string][][]byte{}, regexp.MustCompile("`([0-9a-f ]+)`")
	for line := range strings.Lines(section) {
		for _, cell := range cellPattern.FindAllStringSubmatch(line, -1) {
			name := strings.Fields(line)[1]
			vectors[name] = append(vectors[name], decodeHex(t, cell[1]))
		}
	}
	return vectors
}

func hashKeys(salt []byte, keys ...[]byte) *Hasher {
	hasher := NewHasher(salt)
	for _, key := range keys {
		hasher.AddKey(key)
	}
	return hasher
}

func TestSpecificationVectors(t *testing.T) {
	vectors := readVectors(t)
	var keys [][]byte
	for _, name := range []string{"K1", "K2", "K3", "K4"} {
		keys = append(keys, vectors[name][0])
		require.EqualValues(t, binary.BigEndian.Uint32(vectors[name][1]), keyspace.Locate(vectors[name][0]))
	}
	require.Equal(t, Digest(vectors["empty-digest"][0]), hashKeys(nil).TakeDigest())
	require.Equal(t, Digest(vectors["digest"][0]), hashKeys(nil, keys...).TakeDigest())

	salt := Salt{1, 2, 3, 4, 5, 6, 7, 8}
	messages := map[string]Message{
		"progress": Progress{},
		"ready":    Ready{},
		"begin":    Begin{KeepAlive: 2500 * time.Millisecond, Addrs: testAddrs},
		"announce": Update{Ranges: []keyspace.Range{}, Keys: keys},
		"replace":  Update{Ranges: []keyspace.Range{{First: 0x8156d867, Last: 0x932a1121}}, Keys: keys[1:2]},
		"updated":  Updated{StoredCount: 4},
		"renew": Renew{
			Prefixes: []keyspace.Prefix{{Start: 0x80000000, Length: 3}, {Start: 0xeda6ce23, Length: 32}},
			Digest:   hashKeys(nil, keys[0], keys[1], keys[3]).TakeDigest(),
		},
		"renewed": Renewed{Matched: true},
		"compare": Compare{
			Salt:         salt,
			Ranges:       []keyspace.Range{{First: 0x80000000, Last: 0x932a1121}, {First: 0x932a1122, Last: 0xffffffff}},
			Fingerprints: []Fingerprint{hashKeys(salt[:], keys[:2]...).TakeFingerprint(), hashKeys(salt[:], keys[2:]...).TakeFingerprint()},
		},
		"compared": Compared{Verdicts: []Verdict{VerdictEqual, VerdictEmpty}},
		"refusal":  Refusal{Reason: ReasonProviderQuota, StoredCount: 3, Detail: "full"},
	}
	require.Len(t, vectors, len(keys)+2+len(messages), "every vector is checked")
	for name, message := range messages {
		var stream bytes.Buffer
		conn := NewConn(&stream)
		require.NoError(t, conn.WriteMessage(message))
		require.Equal(t, vectors[name][0], stream.Bytes(), name)
		decoded, size, err := conn.ReadMessage()
		require.NoError(t, err, name)
		require.Equal(t, message, decoded, name)
		require.Len(t, vectors[name][0], size, name)
	}
}

func TestHasherMatchesDefinitionAcrossBufferBoundaries(t *testing.T) {
	salt := []byte("saltsalt")
	hasher := NewHasher(salt)
	for _, keyCount := range []int{500, 0, 1} {
		serialized := bytes.Clone(salt)
		for index := range keyCount {
			key := bytes.Repeat([]byte{byte(index)}, 1+index%MaxKeyLength)
			hasher.AddKey(key)
			serialized = append(append(serialized, byte(len(key))), key...)
		}
		require.Equal(t, Digest(sha256.Sum256(serialized)), hasher.TakeDigest())
	}
}

func TestDecoderNamesTheViolation(t *testing.T) {
	for _, test := range []struct {
		input  string
		kind   error
		detail string
	}{
		{"", ErrMalformed, "truncated"},
		{"05", ErrMalformed, "unknown type 0x05"},
		{"81 00", ErrMalformed, "1 bytes follow"},
		{"82 8000", ErrMalformed, "not minimally encoded"},
		{"83 02", ErrMalformed, "matched is 2"},
		{"84 01 03", ErrMalformed, "verdict is 3"},
		{"01 09", ErrMalformed, "keep-alive period in ms is 9"},
		{"01 0a 41", ErrTooLarge, "address count is 65"},
		{"01 0a 01 01 04", ErrMalformed, "address 0 is not a multiaddr"},
		{"01 0a 02 05 047f000001 8040", ErrTooLarge, "more than 8192 bytes"},
		{"02 8120", ErrTooLarge, "range count is 4097"},
		{"02 01 ffffffff0f 01 00", ErrMalformed, "range 0 ends beyond"},
		{"02 02 00 ffffffff0f 00 00 00", ErrMalformed, "range 1 ends beyond"},
		{"02 02 01 00 ffffffffffffffff7f ffffffffffffffff7f 00", ErrMalformed, "range 1 ends beyond"},
		{"02 00 01 00", ErrMalformed, "run length is 0"},
		{"02 00 01 02", ErrTooLarge, "run length is 2"},
		{"02 00 01 01 00", ErrMalformed, "key length is 0"},
		{"02 00 8010 8010 22 1220", ErrMalformed, "truncated"},
		{"03 8102", ErrTooLarge, "prefix count is 257"},
		{"03 01 00000000 21", ErrMalformed, "prefix length is 33"},
		{"03 01 40000000 01", ErrMalformed, "bits set beyond"},
		{"03 02 00000000 01 40000000 02", ErrMalformed, "prefix 1 does not start after"},
	} {
		_, err := decodeMessage(decodeHex(t, test.input))
		require.ErrorIs(t, err, test.kind, test.input)
		require.ErrorContains(t, err, test.detail, test.input)
	}
}

func TestEndOfStreamInsideMessageIsUnexpected(t *testing.T) {
	for input, expected := range map[string]error{"": io.EOF, "80": io.ErrUnexpectedEOF, "02": io.ErrUnexpectedEOF, "02 82": io.ErrUnexpectedEOF} {
		_, _, err := NewConn(bytes.NewBuffer(decodeHex(t, input))).ReadMessage()
		require.ErrorIs(t, err, expected, input)
	}
}

// FuzzDecodeMessage checks that any input gives a classified error, or a
// message that does not alias the input and survives a round trip.
func FuzzDecodeMessage(f *testing.F) {
	for _, vector := range readVectors(f) {
		f.Add(vector[0][1:])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		input = bytes.Clone(input)
		message, err := decodeMessage(input)
		if err != nil {
			require.True(t, errors.Is(err, ErrMalformed) || errors.Is(err, ErrTooLarge), err)
			return
		}
		encoded := message.appendTo(nil)
		require.LessOrEqual(t, len(encoded), len(input))
		clear(input)
		decoded, err := decodeMessage(encoded)
		require.NoError(t, err)
		require.Equal(t, message, decoded)
	})
}
