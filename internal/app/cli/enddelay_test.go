package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

func TestOnlyAStreamDelaysTheEndOfTheInput(t *testing.T) {
	text, path := apitest.FormatLines(apitest.NewKeys(1)), filepath.Join(t.TempDir(), "keys.txt")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	for argument, expectedDelay := range map[string]time.Duration{path: 0, stdinArgument: signalDelay, os.DevNull: signalDelay} {
		synctest.Test(t, func(t *testing.T) {
			command, startedAt := new(cobra.Command), time.Now()
			command.SetIn(strings.NewReader(text))
			input, err := newInput(command, []string{argument, path})
			require.NoError(t, err)
			_, err = keyinput.CollectKeys(input.delayEnd(input.readKeys(nil)))
			require.NoError(t, err)
			require.Equal(t, expectedDelay, time.Since(startedAt), argument)
		})
	}
}
