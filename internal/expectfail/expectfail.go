// Package expectfail marks a test of an open bug as an expected failure.
// docs/known-issues.md lists each bug by the ID that its test passes to Check.
package expectfail

// Reporter is the part of testing.TB that Check uses.
type Reporter interface {
	Helper()
	Errorf(format string, args ...any)
	Logf(format string, args ...any)
}

// Check fails the test if violation is nil, which means that the bug no longer shows.
// violation describes only the broken promise: a test reports a failed set-up with t.Fatal, so that it does not count as the bug.
func Check(t Reporter, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("expected failure %s passed: assert the behaviour, and remove %s from docs/known-issues.md", bugID, bugID)
		return
	}
	t.Logf("expected failure %s: %v", bugID, violation)
}
