package membership

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsolatedMembersAreTheSmallerSideOfAPartition(t *testing.T) {
	for _, test := range []struct {
		// unreachable has the addresses that each of the members a, b, ... cannot call.
		unreachable []string
		expected    []string
	}{
		{[]string{"", "", ""}, nil},
		{[]string{"b c", "", ""}, []string{"a"}},
		{[]string{"", "a", "a"}, []string{"a"}},
		{[]string{"", "a"}, []string{"a"}},
		{[]string{"b", "a"}, []string{"b"}},
		{[]string{"c d e", "c d e", "a b", "a b", "a b"}, []string{"a", "b"}},
		{[]string{"b c", "a c", "a b"}, []string{"b", "c"}},
		{[]string{"lost", ""}, nil},
	} {
		var view View
		for index, addresses := range test.unreachable {
			view = append(view, Heartbeat{Address: string(rune('a' + index)), Phase: Active, Unreachable: strings.Fields(addresses)})
		}
		require.ElementsMatch(t, test.expected, view.ListIsolated(), "%q", test.unreachable)
	}
}
