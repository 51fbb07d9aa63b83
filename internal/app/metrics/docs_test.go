package metrics

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryPath = "../../.."

// findInFiles returns the first group of each match of pattern in the repository's files that match glob.
func findInFiles(t *testing.T, glob, pattern string) (values []string) {
	paths, err := filepath.Glob(filepath.Join(repositoryPath, glob))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1) {
			values = append(values, match[1])
		}
	}
	require.NotEmpty(t, values, "%s in %s", pattern, glob)
	return values
}

func TestEveryAlertIsDocumented(t *testing.T) {
	require.ElementsMatch(t, findInFiles(t, "deploy/alerts.yaml", `alert: (\w+)`), append(
		findInFiles(t, "docs/operations.md", "`(Keysweep[A-Z]\\w+)`"), findInFiles(t, "docs/cluster-runbooks.md", "`(Keysweep[A-Z]\\w+)`")...))
	for _, link := range findInFiles(t, "deploy/alerts.yaml", `runbook: (\S+)`) {
		path, anchor, hasAnchor := strings.Cut(link, "#")
		headings := strings.Join(findInFiles(t, path, `(?m)^#+ (.*)`), "\n")
		if hasAnchor {
			assert.Contains(t, strings.Split(strings.ToLower(strings.ReplaceAll(headings, " ", "-")), "\n"), anchor, link)
		}
	}
}

func TestEveryLimitHasRemedy(t *testing.T) {
	limits := findInFiles(t, "internal/node/*.go", `Limit\w+ +Limit = "([^"]+)"`)
	require.Subset(t, findInFiles(t, "docs/operations.md", "(?m)^\\| `([a-z-]+)` \\|"), limits)
	require.Subset(t, findInFiles(t, "internal/app/httpapi/page/banners.js", `(?m)^  "?([a-z-]+)"?: {\s+cause:`), limits)
}
