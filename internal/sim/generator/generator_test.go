package generator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

func TestEverySeedGivesOneValidScenario(t *testing.T) {
	for seed := range uint64(1000) {
		content, err := Generate(seed)
		require.NoError(t, err, seed)
		repeated, _ := Generate(seed)
		require.Equal(t, content, repeated)
		_, err = scenario.Load(func(string) ([]byte, error) { return content, nil }, "generated")
		require.NoError(t, err, string(content))
	}
}
