package httpapi

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

// listJSONFields returns the paths of the leaves of valueType's JSON form, such as "network.online" or "damage[].cause".
func listJSONFields(valueType reflect.Type, path string) (paths []string) {
	switch kind := valueType.Kind(); {
	case kind == reflect.Pointer:
		return listJSONFields(valueType.Elem(), path)
	case kind == reflect.Slice && valueType.Elem().Kind() == reflect.Struct:
		return listJSONFields(valueType.Elem(), path+"[]")
	case kind != reflect.Struct || valueType == reflect.TypeFor[time.Time]():
		return []string{path}
	}
	for _, field := range reflect.VisibleFields(valueType) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" && field.IsExported() && !field.Anonymous {
			paths = append(paths, listJSONFields(field.Type, strings.TrimPrefix(path+"."+name, "."))...)
		}
	}
	return paths
}

// listDocumentedFields returns the names in the first column of the tables whose first header names route.
func listDocumentedFields(page, route string) (paths []string) {
	isInTable, namePattern := false, regexp.MustCompile("`([^`]+)`")
	for line := range strings.Lines(page) {
		firstColumn, _, _ := strings.Cut(strings.TrimPrefix(line, "|"), "|")
		if !strings.HasPrefix(line, "|") || strings.HasPrefix(firstColumn, " Field of") {
			isInTable = strings.HasPrefix(line, "| Field of `"+route+"`")
		} else if isInTable {
			for _, match := range namePattern.FindAllStringSubmatch(firstColumn, -1) {
				paths = append(paths, match[1])
			}
		}
	}
	return paths
}

func TestEveryResponseFieldIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/api.md")
	require.NoError(t, err)
	for route, response := range map[string]any{
		"GET /v1/stats":         node.Stats{},
		"GET /v1/regions":       node.RegionStats{},
		"GET /v1/keys/{cid}":    node.KeyStatus{},
		"POST /v1/verify/{cid}": node.Verification{},
	} {
		require.ElementsMatch(t, listJSONFields(reflect.TypeOf(response), ""), listDocumentedFields(string(page), route),
			"list A is the fields of %s, list B its rows in docs/api.md", route)
	}
}
