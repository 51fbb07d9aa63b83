package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func TestRefusedConnectionAppliesNoRequest(t *testing.T) {
	result := runCommand(t, apitest.FormatLines(apitest.NewKeys(1)), "provide", "--api", "127.0.0.1:0")
	require.Contains(t, result.stderr, "dial tcp")
	require.NotContains(t, result.stderr, "may also have applied")
}
