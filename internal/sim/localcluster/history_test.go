package localcluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// never is the end of a write without a response, which may take effect at any later time.
const never = time.Duration(1 << 62)

// keyCall is a write or a read of one key. Its times count from the start of the load.
type keyCall struct {
	start, end time.Duration
	// isSaved is the state that the call has written or read.
	isSaved             bool
	isRead, isConfirmed bool
}

// findViolations returns the reads of one key that no write explains. A write explains a read of its state if it has started before
// the read's end, unless a confirmed write of the other state lies between the two. It also counts the reads that had only one possible result.
func findViolations(calls []keyCall) (violations []string, determinedCount int) {
	calls = append(slices.Clone(calls), keyCall{start: -1, end: -1, isConfirmed: true})
	isPossible := func(read keyCall, isSaved bool) bool {
		overwrittenAt := -never
		for _, write := range calls {
			if write.isConfirmed && write.isSaved != isSaved && write.end < read.start {
				overwrittenAt = max(overwrittenAt, write.start)
			}
		}
		return slices.ContainsFunc(calls, func(write keyCall) bool {
			return !write.isRead && write.isSaved == isSaved && write.start < read.end && write.end >= overwrittenAt
		})
	}
	for _, read := range calls {
		if read.isRead && !isPossible(read, read.isSaved) {
			violations = append(violations, fmt.Sprintf("the read from %v to %v has returned saved=%t", read.start, read.end, read.isSaved))
		} else if read.isRead && !isPossible(read, !read.isSaved) {
			determinedCount++
		}
	}
	return violations, determinedCount
}

func TestTheCheckerFindsLostAndUndoneCalls(t *testing.T) {
	provide, remove := keyCall{start: 1, end: 2, isSaved: true, isConfirmed: true}, keyCall{start: 3, end: 4, isConfirmed: true}
	read := func(start time.Duration, isSaved bool) keyCall {
		return keyCall{start: start, end: start + 1, isSaved: isSaved, isRead: true}
	}
	for name, test := range map[string]struct {
		calls   []keyCall
		isValid bool
	}{
		"lost":                {[]keyCall{provide, read(5, false)}, false},
		"undone":              {[]keyCall{provide, remove, read(5, true)}, false},
		"never provided":      {[]keyCall{read(5, true)}, false},
		"late after a 429":    {[]keyCall{{start: 1, end: 2, isSaved: true}, remove, read(5, true)}, false},
		"late without answer": {[]keyCall{{start: 1, end: never, isSaved: true}, remove, read(5, true)}, true},
		"concurrent":          {[]keyCall{provide, remove, read(3, true), read(3, false), read(5, false)}, true},
	} {
		violations, _ := findViolations(test.calls)
		require.Equal(t, test.isValid, len(violations) == 0, name)
	}
}
