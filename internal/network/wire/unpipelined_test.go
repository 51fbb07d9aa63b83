package wire

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestRefusalByPeerThatReadsOneMessagePerStreamIsNoticed(t *testing.T) {
	t.Parallel()
	const refusedIndex = 50
	source := newSource(100)
	server := startMock(t, &mockServer{readsOnce: true, admit: rejectRecords(source, refusedIndex)})

	require.NoError(t, visitPeer(t.Context(), newNetwork(t, server), server, source))

	require.Equal(t, []int{refusedIndex}, server.listMissing(source.keys))
	var violation error
	if source.recordCount == len(source.keys) {
		violation = fmt.Errorf("all %d records count as delivered, but the peer has refused one", source.recordCount)
	}
	expectfail.Check(t, "KB16", violation)
}
