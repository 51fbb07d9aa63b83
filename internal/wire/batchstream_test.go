package wire

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

// A batch peer admits few streams per provider, so a session that sends no record must not use one.
func TestOnlyFindNodeOfRecordSessionPreparesBatchStream(t *testing.T) {
	t.Parallel()
	server, key := startMock(t, &mockServer{}), newSource(1).keys[0]
	opened := openSession(t, newNetwork(t, server), server).(*session)
	opened.profile.hasBatch = true

	_, err := opened.GetProviders(t.Context(), key)
	require.NoError(t, err)
	var violation error
	if opened.batchStream != nil {
		violation = errors.New("GET_PROVIDERS opened a batch stream")
	}
	expectfail.Check(t, "PEER-5", violation)
}
