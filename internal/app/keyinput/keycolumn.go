package keyinput

import (
	"bufio"
	"encoding/csv"
	"slices"
	"strings"

	"github.com/multiformats/go-multihash"
)

// keyColumn is the one column of a table that its header names as that of the keys.
type keyColumn struct {
	separator         rune
	index, fieldCount int
	// buffer saves csv.NewReader an allocation for each row.
	buffer *bufio.Reader
}

// findKeyColumn returns nil unless header has several columns, of which exactly one is named for keys.
func findKeyColumn(header string) *keyColumn {
	for _, separator := range ",;\t" {
		column := &keyColumn{separator: separator, buffer: bufio.NewReader(nil)}
		names := column.splitRecord(header)
		column.index, column.fieldCount = slices.IndexFunc(names, keyNamePattern.MatchString), len(names)
		if column.index >= 0 && len(names) > 1 && !slices.ContainsFunc(names[column.index+1:], keyNamePattern.MatchString) {
			return column
		}
	}
	return nil
}

// findKey returns the key in the column of row, or nil.
func (c *keyColumn) findKey(row string) multihash.Multihash {
	fields := c.splitRecord(row)
	if len(fields) != c.fieldCount {
		return nil
	}
	return c.parseKey(fields)
}

// hasKey reports whether the column of row has a key. row may lack later columns.
func (c *keyColumn) hasKey(row string) bool { return c.parseKey(c.splitRecord(row)) != nil }

// isEmptyIn reports whether row has the header's number of fields, and nothing in the column.
func (c *keyColumn) isEmptyIn(row string) bool {
	fields := c.splitRecord(row)
	return len(fields) == c.fieldCount && strings.TrimSpace(fields[c.index]) == ""
}

func (c *keyColumn) parseKey(fields []string) multihash.Multihash {
	if len(fields) <= c.index {
		return nil
	}
	key, _ := ParseReference(strings.TrimSpace(fields[c.index])) // The caller reports the row.
	return key
}

// splitRecord returns nil for an invalid record.
func (c *keyColumn) splitRecord(record string) []string {
	if !strings.Contains(record, `"`) {
		return strings.Split(record, string(c.separator))
	}
	c.buffer.Reset(strings.NewReader(record))
	reader := csv.NewReader(c.buffer)
	reader.Comma, reader.TrimLeadingSpace = c.separator, c.separator != '\t'
	fields, err := reader.Read()
	if err != nil {
		return nil
	}
	return fields
}
