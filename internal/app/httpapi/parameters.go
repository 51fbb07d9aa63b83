package httpapi

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
)

// parseBoolParameters stores each query parameter of r in its entry of targets. It refuses
// any other name or value, because an ignored "dry-run=1" would change the saved keys.
func parseBoolParameters(r *http.Request, targets map[string]*bool) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "invalid query: %w", err)
	}
	for name, values := range query {
		if targets[name] == nil {
			return newStatusError(http.StatusBadRequest, "unknown parameter %q, expected one of %q", name, slices.Sorted(maps.Keys(targets)))
		}
		if len(values) != 1 || values[0] != "true" && values[0] != "false" {
			return newStatusError(http.StatusBadRequest, "parameter %s is %q, must be true or false", name, values)
		}
		*targets[name] = values[0] == "true"
	}
	return nil
}
