package keyinput

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// maxHeaderLines leaves room for a title above a table's column names.
const maxHeaderLines = 8

// emptyRowCharacters make up an empty row of a table, a horizontal rule or the brackets of a JSON array.
const emptyRowCharacters = " \t,;|\"'[]{}-=+:"

var (
	errBinaryInput = fmt.Errorf("%w: the line has a NUL byte; the input is binary, compressed in an unknown format, or UTF-16 without a byte order mark", node.ErrInvalidKey)

	// keyFragmentPattern matches text that may be what remains of a key, and so is not a header.
	keyFragmentPattern = regexp.MustCompile(`\b(Qm|baf[ky])[0-9A-Za-z]{2}|[0-9A-Za-z]{30}`)
	// keyColumnPattern matches a header that names the column of the keys.
	keyColumnPattern = regexp.MustCompile(`(?i)cid|hash|key|root|ref|block|content|ipfs|path|url|link|\bid\b`)
	// negatedKeyPattern matches what precedes a key in an allow rule of a denylist, a line that is commented out, or the old side of a diff.
	negatedKeyPattern = regexp.MustCompile(`^(!\s*|[+-]/|//\s*|--\s*|<\s+)(/?ipfs:?/+)?[0-9A-Za-z]{40}`)
	// numberFieldPattern matches a numeric field, which rows have and column names do not.
	numberFieldPattern = regexp.MustCompile(`(^|[,;:|\t])[ "]*[0-9][0-9.-]*[ "]*($|[,;|}\t])`)
	// quotedFieldPattern matches the start of a quoted CSV field.
	quotedFieldPattern = regexp.MustCompile(`(^|[,;\t])"`)
	// completeRecordPattern matches a CSV record whose quoted fields all end. It doubles their quotes, or escapes them by a backslash.
	completeRecordPattern = regexp.MustCompile(`^(("(""|[^"])*"|[^",;\t][^,;\t]*|)([,;\t]|$))*$|^(("(\\.|[^"\\])*"|[^",;\t][^,;\t]*|)([,;\t]|$))*$`)
)

// IgnoredLines counts the lines of a text that yielded no key, although they might have been meant to.
type IgnoredLines struct {
	// Header counts the lines without a CID above the first key.
	Header int `json:"header"`
	// Comments counts the comments that contain a CID.
	Comments int `json:"comments"`
}

// listParser finds the key of each line of one text.
type listParser struct {
	arena      keyArena
	lineNumber int
	hasKey     bool
	ignored    IgnoredLines
	// onComment may be nil.
	onComment func(text string)
	// header describes the last line without a CID above the first key.
	header struct {
		// err applies if the line turns out to be a row that lacks its key.
		err                          error
		namesKeyColumn, resemblesRow bool
		// keyColumn may be nil.
		keyColumn *keyColumn
	}
	// hasSeveralCIDs is set once keyColumn has selected the key of a row. Then the other columns hold no keys.
	hasSeveralCIDs bool
	// otherColumnErr describes the first row whose only CID is outside keyColumn.
	otherColumnErr error
	// openRecord holds the lines of a CSV record whose quoted field has not ended yet.
	openRecord     []byte
	openLineNumber int
}

// parseLine returns the key of the next line, or nil if it has none and needs none. line includes its terminator.
func (p *listParser) parseLine(line []byte) (multihash.Multihash, error) {
	p.lineNumber++
	isContinued := p.openRecord != nil
	if isContinued {
		if p.openRecord = append(p.openRecord, line...); len(p.openRecord) > maxLineLength {
			return nil, fmt.Errorf("line %d: %w: %.120q has no closing quote within %d bytes", p.openLineNumber, node.ErrInvalidKey, p.openRecord, maxLineLength)
		} else if bytes.Count(line, []byte{'"'})%2 == 0 {
			return nil, nil
		}
		line, p.openRecord = p.openRecord, nil
	}
	key, isBare := p.arena.parseCommonKey(bytes.TrimSpace(line)), true
	if key == nil {
		text := strings.TrimFunc(string(line), isSpace)
		if !isContinued && endsInsideQuotes(text) {
			p.openRecord, p.openLineNumber = bytes.Clone(line), p.lineNumber
			return nil, nil
		}
		var err error
		if key, err = p.parseText(text); err != nil {
			return nil, p.handleError(text, bytes.ContainsAny(line, "\r\n"), err)
		} else if key == nil {
			return nil, nil
		}
		if key, err = checkKey(key); err != nil {
			return nil, fmt.Errorf("line %d: %w", p.lineNumber, err)
		}
		isBare = !p.hasKey && !strings.ContainsFunc(text, isDelimiter)
	}
	// Above a plain list, arbitrary text is more likely a mistake than a header.
	if !p.hasKey && p.header.err != nil && (p.header.resemblesRow || isBare && !p.header.namesKeyColumn) {
		return nil, p.header.err
	}
	if err := p.checkKeyColumn(line); err != nil {
		return nil, err
	}
	p.hasKey = true
	return key, nil
}

// endsInsideQuotes reports whether text is the first line of a CSV record that continues on the next one.
func endsInsideQuotes(text string) bool {
	if strings.Count(text, `"`)%2 == 0 || text[0] == '{' || text[0] == '#' || !quotedFieldPattern.MatchString(text) {
		return false
	}
	// The output of "ipfs pin ls" and "ipfs add" has one line for each CID, and does not quote names.
	words := strings.FieldsFunc(text, isSpace)
	isAddLine := len(words) > 2 && words[0] == "added" && isKey(words[1])
	return !isAddLine && !isPinLine(words) && !completeRecordPattern.MatchString(text)
}

func (p *listParser) parseText(text string) (multihash.Multihash, error) {
	if strings.IndexByte(text, 0) >= 0 {
		return nil, errBinaryInput
	}
	if err := parseIncompleteLine(text); err != nil {
		return nil, err
	}
	comment, isComment := strings.CutPrefix(text, "#")
	switch {
	case strings.Trim(text, emptyRowCharacters) == "":
		return nil, nil
	case strings.ContainsAny(text[:1], "!+-/<") && negatedKeyPattern.MatchString(text):
		return nil, fmt.Errorf("%w: %.120q has a prefix that excludes its CID; delete the line or the prefix", node.ErrInvalidKey, text)
	case !isComment:
		key, hasCommentedKey, err := findKey(text)
		if errors.Is(err, errSeveralKeys) && p.header.keyColumn != nil {
			if key := p.header.keyColumn.findKey(text); key != nil {
				p.hasSeveralCIDs = true
				return key, nil
			}
		}
		if hasCommentedKey {
			p.ignored.Comments++
		}
		return key, err
	case p.onComment != nil:
		p.onComment(comment)
	}
	if _, _, err := findKey(comment); errors.Is(err, errNoKey) {
		return nil, nil
	}
	// "#1 hits.mp3,CID" may be a row. "# text", "#CID" and "#/ipfs/CID" are not.
	firstField, rest := cutField(comment)
	if key, _ := parseField(firstField, rest); key == nil && !strings.ContainsAny(comment[:1], " \t#") && strings.ContainsAny(rest, ",;|\t") {
		return nil, fmt.Errorf(`%w: %.120q may be a comment or a row; put a space after "#", or quote the first column`, node.ErrInvalidKey, text)
	}
	p.ignored.Comments++
	return nil, nil
}

// checkKeyColumn fails for a row whose column of the keys is empty, and once the text has both a row with several CIDs and one whose only CID is outside that column.
func (p *listParser) checkKeyColumn(row []byte) error {
	isEmpty := false
	if column := p.header.keyColumn; column != nil && !column.hasKey(string(row)) {
		if isEmpty = column.isEmptyIn(string(row)); isEmpty || p.otherColumnErr == nil {
			p.otherColumnErr = fmt.Errorf("line %d: %w: %.200q has no CID in the column of the keys", p.lineNumber, node.ErrInvalidKey, bytes.TrimSpace(row))
		}
	}
	if isEmpty || p.hasSeveralCIDs {
		return p.otherColumnErr
	}
	return nil
}

// handleError returns nil if the line may be a header, and otherwise err with the line's number.
func (p *listParser) handleError(text string, isTerminated bool, err error) error {
	if !isTerminated {
		err = fmt.Errorf("%w; %w", err, ErrTruncated)
	}
	err = fmt.Errorf("line %d: %w", p.lineNumber, err)
	if p.hasKey || !errors.Is(err, errNoKey) || keyFragmentPattern.MatchString(text) {
		return err
	}
	if p.ignored.Header++; p.ignored.Header > maxHeaderLines {
		return err
	}
	namesKeyColumn := keyColumnPattern.MatchString(text)
	p.header.resemblesRow = !namesKeyColumn && (p.header.namesKeyColumn || p.header.resemblesRow) || numberFieldPattern.MatchString(text)
	p.header.err, p.header.namesKeyColumn, p.header.keyColumn = err, namesKeyColumn, findKeyColumn(text)
	return nil
}

// checkEnd refuses a text that ends inside a record, or has other lines but no key.
func (p *listParser) checkEnd() error {
	switch _, _, err := findKey(string(p.openRecord)); {
	case errors.Is(err, errSeveralKeys): // These are complete rows, which accepting a truncation would drop.
		return fmt.Errorf("line %d: %w: %.120q has no closing quote", p.openLineNumber, node.ErrInvalidKey, p.openRecord)
	case p.openRecord != nil:
		return fmt.Errorf("line %d: %w: %.120q has no closing quote; %w", p.openLineNumber, node.ErrInvalidKey, p.openRecord, ErrTruncated)
	case p.hasKey:
		return nil
	}
	return p.header.err
}
