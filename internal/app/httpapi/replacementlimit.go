package httpapi

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

const replacementLimitLabel = "keysweep-max-replaced-keys:"

// FormatReplacementLimit returns the comment line by which a body sets keysweep.DatasetOptions.MaxReplacedKeys, or "" if limit excludes nothing.
// It is part of the body because a client that reads a pipe knows the limit only at the end, and proxies drop trailers.
func FormatReplacementLimit(limit *int64) string {
	if limit == nil || *limit == math.MaxInt64 {
		return ""
	}
	return fmt.Sprintf("# %s %d\n", replacementLimitLabel, *limit)
}

// parseReplacementLimit sets *limit if comment is that of such a line. A value that is no number counts as 0, so that it removes no key.
func parseReplacementLimit(comment string, limit *int64) {
	if value, hasLabel := strings.CutPrefix(strings.TrimSpace(comment), replacementLimitLabel); hasLabel {
		keyCount, _ := strconv.ParseInt(strings.TrimSpace(value), 10, 64)
		*limit = max(keyCount, 0)
	}
}
