package report

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
)

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(output io.Writer) error { return json.NewEncoder(output).Encode(r) }

// ReadJSON reads a file that WriteJSON wrote.
func ReadJSON(path string) (*Report, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var report Report
	if err := json.Unmarshal(content, &report); err != nil {
		return nil, fmt.Errorf("%s is not a JSON report: %w", path, err)
	}
	if len(report.Series) == 0 {
		return nil, fmt.Errorf("%s is not a JSON report: it has no series", path)
	}
	return &report, nil
}
