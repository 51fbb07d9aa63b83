package history

import "fmt"

const maxExamples = 5

// Result is the outcome of checking one promise.
type Result struct {
	// Checks counts the observations that were compared with the promise.
	Checks     uint64 `json:"checks"`
	Violations uint64 `json:"violations"`
	// Examples describes the first few violations.
	Examples []string `json:"examples,omitempty"`
}

// AddViolations records count violations that share one description.
func (r *Result) AddViolations(count uint64, format string, arguments ...any) {
	r.Violations += count
	if count > 0 && len(r.Examples) < maxExamples {
		r.Examples = append(r.Examples, fmt.Sprintf(format, arguments...))
	}
}

// Merge adds the result of one node.
func (r *Result) Merge(nodeIndex int, other Result) {
	r.Checks += other.Checks
	r.Violations += other.Violations
	for _, example := range other.Examples[:min(len(other.Examples), maxExamples-len(r.Examples))] {
		r.Examples = append(r.Examples, fmt.Sprintf("node %d: %s", nodeIndex, example))
	}
}
