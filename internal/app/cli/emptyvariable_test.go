package cli

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestEmptyVariableThatTheFileOverridesIsLogged(t *testing.T) {
	command := &cobra.Command{}
	addConfigFlag(command.Flags())
	location := command.Flags().String("bucket", "", "")
	command.Flags().String("lease", "", "")
	t.Setenv("KEYSWEEP_BUCKET", "")
	t.Setenv("KEYSWEEP_LEASE", "")
	t.Setenv("KEYSWEEP_CONFIG", writeFile(t, "config.yaml", "bucket: location"))
	require.NoError(t, applySettings(command))
	require.Equal(t, "location", *location)
	var log bytes.Buffer
	logSettings(slog.New(slog.NewTextHandler(&log, nil)), command.Flags())
	require.Contains(t, log.String(), `ignored="empty KEYSWEEP_BUCKET"`)
	require.NotContains(t, log.String(), "KEYSWEEP_LEASE")
}
