package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryScenarioIsValid(t *testing.T) {
	require.Contains(t, ListNames(), "ci/churn")
	for _, name := range ListNames() {
		s, err := Load(name)
		require.NoError(t, err)
		require.NotEmpty(t, s.Description, name)
		_, err = s.Override(s.Compare.Set...)
		require.NoError(t, err, name)
	}
}
