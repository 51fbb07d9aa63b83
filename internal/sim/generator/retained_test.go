package generator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/generator"
)

func TestSlowLinksRetainKeysThatNoStreamRemoves(t *testing.T) {
	for _, seed := range []uint64{1241, 1265, 1947} {
		content, err := generator.Generate(seed)
		require.NoError(t, err)
		require.Contains(t, string(content), "name: retained")
		require.NotContains(t, string(content), "from: retained")
	}
}
