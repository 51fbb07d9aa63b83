// Package scenarios embeds the scenario files, so that an installed keysweep-sim has them.
package scenarios

import (
	"embed"
	"io/fs"
	"strings"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

//go:embed *.yaml */*.yaml
var files embed.FS

// ListNames returns the name of every runnable scenario, such as "ci/churn".
func ListNames() (names []string) {
	for _, pattern := range []string{"*.yaml", "ci/*.yaml", "virtual/*.yaml", "reduced/*.yaml", "open/*.yaml"} {
		paths, _ := fs.Glob(files, pattern) // fails only for a malformed pattern
		for _, path := range paths {
			names = append(names, strings.TrimSuffix(path, ".yaml"))
		}
	}
	return names
}

// Load returns the named scenario with overrides applied.
func Load(name string, overrides ...string) (*scenario.Scenario, error) {
	return scenario.Load(files.ReadFile, name+".yaml", overrides...)
}
