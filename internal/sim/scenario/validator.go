package scenario

import (
	"cmp"
	"fmt"
	"slices"
)

// validator keeps the first requirement that is not met.
type validator struct {
	// path is the prefix of field names.
	path string
	err  error
}

func (v *validator) require(isMet bool, field string, value any, requirement string) {
	if !isMet && v.err == nil {
		v.err = fmt.Errorf("%s%s is %s, must %s", v.path, field, cmp.Or(fmt.Sprint(value), "missing"), requirement)
	}
}

func requireOneOf[T comparable](v *validator, field string, value T, allowed ...T) {
	v.require(slices.Contains(allowed, value), field, value, fmt.Sprintf("be one of %v", allowed))
}

func (v *validator) requireIndexes(field string, selection NodeSelection, count int) {
	for _, index := range selection {
		v.require(index >= 0 && index < count, field, selection, fmt.Sprintf("list indexes from 0 to %d", count-1))
	}
}
