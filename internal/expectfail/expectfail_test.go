package expectfail

import (
	"errors"
	"testing"
)

type recordingReporter struct{ failed bool }

func (*recordingReporter) Helper()                 {}
func (*recordingReporter) Logf(string, ...any)     {}
func (r *recordingReporter) Errorf(string, ...any) { r.failed = true }

func TestCheckFailsOnlyWithoutViolation(t *testing.T) {
	for violation, expected := range map[error]bool{nil: true, errors.New("key lost"): false} {
		var reporter recordingReporter
		Check(&reporter, "BUG-1", violation)
		if reporter.failed != expected {
			t.Errorf("violation %v: failed = %t, expected %t", violation, reporter.failed, expected)
		}
	}
}
