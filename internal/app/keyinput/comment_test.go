package keyinput

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

func TestNumberSignHidesNoField(t *testing.T) {
	for template, expected := range map[string]string{
		`$0,"Album #1",$2`:                     "several different CIDs",
		`$0,"Album # one $2"`:                  "several different CIDs",
		`$0,Album # one,$2`:                    "several different CIDs",
		`$0; #red; $2`:                         "several different CIDs",
		`| $0 | # of tracks | $2 |`:            "several different CIDs",
		"$0\t#red\t$2":                         "several different CIDs",
		`$0 Album #1 $2`:                       "several different CIDs",
		`$0 Album # 1 $2`:                      "several different CIDs",
		`$0 Punk #A1 $2`:                       "several different CIDs",
		`$0 #1 $2`:                             "several different CIDs",
		`{"a":"$0","b":"12\" # mix of $2"}`:    "several different CIDs",
		`{'a': '$0', 'b': 'x # y', 'c': '$2'}`: "several different CIDs",
		`{"Keys":{"$0":{"Type":"recursive","Name":"Album #1"},"$2":{"Type":"recursive","Name":"Album #2"}}}`: "several different CIDs",
		`$0,"Album #1",$2x`:            "resembles a mistyped one",
		`$0,"Album #1",/ipfs/$2/a.txt`: "is a path below a CID",
		`$0,Album #1$2,Album #2`:       "a line break may be missing",
		`$0 # first$2 # second`:        "a line break may be missing",
		`ipfs://$0#topipfs://$2`:       "a line break may be missing",
	} {
		t.Run(template, func(t *testing.T) {
			_, err := CollectKeys(ReadLines(strings.NewReader(expandKeys(template + "\n"))))
			require.ErrorIs(t, err, node.ErrInvalidKey)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestNamesAndTrailingCommentsAreRead(t *testing.T) {
	for template, expectedCommentCount := range map[string]int{
		`$0 recursive Album #1`:                            0,
		`$0 recursive Album #1, "copy" of $2`:              0,
		`{"Cid":"$0","Name":"Album #1","Type":"direct"}`:   0,
		`added $0 Album #1/Track #2.mp3`:                   0,
		`$0,"Album #1",11`:                                 0,
		`$0 # same as $0`:                                  0,
		`$0 # replaces $1, $2`:                             1,
		`$0,#$2`:                                           1,
		`$0 photo #$2`:                                     1,
		`$0 # Checked.$2`:                                  1,
		`$0 # was-ipfs://$2`:                               1,
		`$0 # copy-$0`:                                     0,
		`$0 #$2`:                                           1,
		`$0 #replaces "$2"`:                                1,
		`$0 # 2026: was $2x`:                               1,
		"$0\t## parent of /ipfs/$2/a.txt":                  1,
		`added $0 Album #1 # replaces $2`:                  1,
		`"Album #1","$0",11 # replaces "$2"`:               1,
		`"$0", # see https://example.org/ipfs/$2#contents`: 1,
	} {
		t.Run(template, func(t *testing.T) {
			var ignored IgnoredLines
			options := Options{OnIgnoredLines: func(lines IgnoredLines) { ignored = lines }}
			keys, err := CollectKeys(ReadText(strings.NewReader(expandKeys(template+"\n")), options))
			require.NoError(t, err)
			require.Equal(t, apitest.NewKeys(1), keys)
			require.Equal(t, IgnoredLines{Comments: expectedCommentCount}, ignored)
		})
	}
}
