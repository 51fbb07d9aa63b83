package ownership

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestOnlyRecordsOfTheDerivedKeyAreWitnesses(t *testing.T) {
	var codecs [2]recordCodec
	for index := range codecs {
		identity, _, err := crypto.GenerateEd25519Key(rand.Reader)
		require.NoError(t, err)
		codecs[index], err = newRecordCodec(identity, keyspace.Prefix{})
		require.NoError(t, err)
		require.False(t, codecs[index].name.Peer().MatchesPrivateKey(identity))
	}
	expected := Witness{Version: 3<<counterBits + 7, Commit: 9, Process: 5, IsReleased: true, HasCatalog: true, History: "first"}
	record, err := codecs[0].encodeRecord(expected)
	require.NoError(t, err)
	decoded, err := codecs[0].decodeRecord(record)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)

	_, err = codecs[1].decodeRecord(record)
	require.Error(t, err)
	for size := range record {
		_, err = codecs[0].decodeRecord(record[:size])
		require.Error(t, err)
	}
}

func TestEachScopeHasItsOwnWitness(t *testing.T) {
	identity, _, err := crypto.GenerateEd25519Key(bytes.NewReader(make([]byte, 32)))
	require.NoError(t, err)
	names := map[string]bool{}
	for _, scope := range []keyspace.Prefix{{}, {Length: 1}, {Length: 2}, {Start: 1 << 31, Length: 1}} {
		codec, err := newRecordCodec(identity, scope)
		require.NoError(t, err)
		names[codec.name.String()] = true
	}
	require.Len(t, names, 4)
	require.Contains(t, names, "k51qzi5uqu5dm19o5melcrkprie06z8lzkhqrd932bx2s40vo3k0ioo5semsx7", "the name that released nodes publish under")
}
