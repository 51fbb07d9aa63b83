package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTestbedWithoutDaemonHasNoRecords(t *testing.T) {
	recordCount, err := new(Testbed).CountRecords(t.Context())
	require.NoError(t, err)
	require.Zero(t, recordCount)
}
