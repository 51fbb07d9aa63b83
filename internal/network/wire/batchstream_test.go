package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A batch peer admits few streams per provider, so a session that sends no record must not use one.
func TestOnlyFindNodeOfRecordSessionPreparesBatchStream(t *testing.T) {
	t.Parallel()
	server, key := startMock(t, &mockServer{}), newSource(1).keys[0]
	opened := openSession(t, newNetwork(t, server), server).(*session)
	opened.profile.hasBatch = true

	_, err := opened.GetProviders(t.Context(), key)
	require.NoError(t, err)
	require.True(t, opened.batchStream == nil, "GET_PROVIDERS opened a batch stream")

	for _, isValueSession := range []bool{true, false} {
		opened.isValueSession = isValueSession
		_, err = opened.FindNode(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, isValueSession, opened.batchStream == nil)
	}
}
