package ownership

import (
	"crypto/rand"
	"testing"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/stretchr/testify/require"
)

func TestOnlyRecordsOfTheDerivedKeyAreWitnesses(t *testing.T) {
	var codecs [2]recordCodec
	for index := range codecs {
		identity, _, err := crypto.GenerateEd25519Key(rand.Reader)
		require.NoError(t, err)
		codecs[index], err = newRecordCodec(identity)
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
