package keyinput

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// columnSeparators are the characters that may separate the columns of a table.
const columnSeparators = ",;|\t"

// measureComment returns the length of the comment with which rest starts, or 0 if it starts with none, as
// at the "#1" of the name "Album #1". prefix is the line before rest, and gap the part of prefix after its key.
func measureComment(prefix, rest, gap string) int {
	if !strings.HasPrefix(rest, "#") {
		return 0
	}
	body := strings.TrimLeft(rest, "#")
	previous, _ := utf8.DecodeLastRuneInString(prefix)
	next, _ := utf8.DecodeRuneInString(body)
	firstPrintable, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(body, isSpace))
	isAfterKey := strings.TrimRightFunc(gap, isSpace) == ""
	isMarker := isSpace(previous) && (isAfterKey && !unicode.IsDigit(next) || isSpace(next) && !unicode.IsDigit(firstPrintable))
	if !isMarker || strings.Contains(rest, `"`) && (strings.Count(prefix, `"`)%2 == 1 || strings.Contains(prefix, `\"`)) {
		return 0
	}
	// In a table the marker may be the text of one cell, so the later cells are no comment.
	for _, separator := range columnSeparators {
		if strings.ContainsRune(prefix, separator) {
			rest, _, _ = strings.Cut(rest, string(separator))
		}
	}
	return len(rest)
}
