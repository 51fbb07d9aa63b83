package keyinput

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

const (
	// minCIDLength is the length of the shortest base32 CID. Shorter fields are not parsed.
	minCIDLength = 8
	// minBareLength keeps numbers and words in other columns from being read as bare multihashes.
	minBareLength = 20
	// minMistypedLength is the length from which a field that starts like a CID must be one.
	minMistypedLength = 30
	// maxJoinedLength covers ipfs:// and a base32 CID with the longest key.
	maxJoinedLength = 160
)

var (
	errNoKey       = fmt.Errorf("%w", node.ErrInvalidKey)
	errSeveralKeys = fmt.Errorf("%w", node.ErrInvalidKey)

	// pinTypes are the values of the second column of "ipfs pin ls". A name or another CID may follow.
	pinTypes = []string{"recursive", "direct", "indirect"}
	// errorMessagePattern matches a failed producer's output, which often names the CID at which it stopped.
	errorMessagePattern = regexp.MustCompile(`(?i)^\s*error\s*:|"err(or)?"\s*:\s*"[^"]|"type"\s*:\s*"error"`)
	// gatewayErrorPattern matches the body of a gateway's error response.
	gatewayErrorPattern = regexp.MustCompile(`^(failed to|unable to|could not|error|ipfs) [a-z][^,;\t]*[0-9A-Za-z]{46}[^,;\t]*: `)
	// base32DigestLengths are the lengths of SHA-1 and SHA-256 in base32.
	base32DigestLengths = []int{32, 52}
	// base64DigestLengths are the lengths of MD5, SHA-1, SHA-256 and SHA-512 in base64, without the padding.
	base64DigestLengths = []int{22, 27, 43, 86}
	// subdomainPattern matches the URL of a subdomain gateway. Its groups are the CID and the path.
	subdomainPattern = regexp.MustCompile(`^https?://([0-9A-Za-z]+)\.ipfs\.[^/]*(.*)`)
)

// severalKeysError is errSeveralKeys for a line. Every row of some tables has it, so it is formatted only when it is printed.
type severalKeysError string

func (line severalKeysError) Error() string {
	return fmt.Sprintf("%v: %.200q has several different CIDs; pass only the column with the keys", errSeveralKeys, string(line))
}

func (severalKeysError) Unwrap() error { return errSeveralKeys }

// ParseReference is ParseKey that also accepts /ipfs/CID, ipfs://CID and a gateway's URL of a CID.
func ParseReference(text string) (multihash.Multihash, error) {
	if key := parseCommonKey([]byte(text)); key != nil {
		return key, nil
	}
	key, keyErr := ParseKey(text)
	if keyErr == nil || !strings.HasPrefix(text, "/ipfs/") && !strings.Contains(text, "://") {
		return key, keyErr
	}
	if key, err := parseField(text, ""); err != nil {
		return nil, err
	} else if key != nil {
		return key, node.ValidateKey(key)
	}
	return nil, keyErr
}

// findKey returns the one key that the fields of line name. Its error wraps errNoKey if they name none.
// hasCommentedKey is set if a comment after the key names another one.
func findKey(line string) (found multihash.Multihash, hasCommentedKey bool, err error) {
	if mayNameError(line) && errorMessagePattern.MatchString(line) || strings.Contains(line, ": ") && gatewayErrorPattern.MatchString(line) {
		return nil, false, fmt.Errorf("%w: the line is an error message of the program that wrote the list: %.200q", node.ErrInvalidKey, line)
	}
	// A pin's name and a comment end with their line, so every field of a record with several lines counts.
	isOneLine := !strings.Contains(line, "\r") && !strings.Contains(line, "\n")
	if word := findKeyWord(line, isOneLine); word != "" {
		if key := parseCommonKey([]byte(word)); key != nil {
			return key, false, nil
		} else if key, err := decodeKey(word); err == nil {
			return key, false, nil
		}
	}
	var longFields []string
	text, keyEnd, commentEnd := strings.ReplaceAll(line, `\/`, "/"), 0, 0
	for rest := text; rest != ""; {
		var field string
		field, rest = cutField(rest)
		end := len(text) - len(rest)
		if start := end - len(field); isOneLine && found != nil && start >= commentEnd {
			commentEnd = start + measureComment(text[:start], text[start:], text[keyEnd:start])
		}
		isInComment := end <= commentEnd
		if isInComment {
			field = strings.TrimLeft(field, "#")
		}
		key, err := parseField(field, rest)
		// parseField ignores what follows the CID of a URL.
		if len(field) > cidV0Length && (key == nil || strings.ContainsAny(field, "?#")) {
			longFields = append(longFields, field)
		}
		if isInComment {
			hasCommentedKey = hasCommentedKey || err != nil || key != nil && !bytes.Equal(key, found)
			continue
		} else if err != nil {
			return nil, false, err
		}
		if key != nil && found != nil && !bytes.Equal(key, found) {
			return nil, false, severalKeysError(line)
		}
		if key != nil {
			found, keyEnd = key, end
		}
	}
	for _, field := range longFields {
		if joined := findJoinedKey(field); joined != nil && !bytes.Equal(joined, found) {
			return nil, false, fmt.Errorf("%w: %.120q has a CID directly after other text; a line break may be missing", node.ErrInvalidKey, field)
		}
		if !hasCommentedKey && strings.Contains(line, "#") {
			trailing := findTrailingKey(field, unicode.IsPunct)
			hasCommentedKey = trailing != nil && !bytes.Equal(trailing, found)
		}
	}
	if found == nil {
		return nil, false, fmt.Errorf("%w: %.120q is not a CID or a base58 multihash, and contains none", errNoKey, line)
	}
	return found, hasCommentedKey, nil
}

// mayNameError reports whether text has the start of the word "error". It spares most lines the cost of errorMessagePattern.
func mayNameError(text string) bool {
	return slices.ContainsFunc([]string{"err", "Err", "ERR", "eRR"}, func(start string) bool { return strings.Contains(text, start) })
}

// findKeyWord returns the only word of a line that is no row of a table, or the first one of a line of "ipfs pin ls", or "".
func findKeyWord(line string, isOneLine bool) string {
	isRow := strings.ContainsAny(line, `,;"`)
	if isRow && !slices.ContainsFunc(pinTypes, func(pinType string) bool { return strings.Contains(line, pinType) }) {
		return ""
	}
	if words := strings.FieldsFunc(line, isSpace); len(words) == 1 && !isRow || isOneLine && isPinLine(words) {
		return words[0]
	}
	return ""
}

func isKey(text string) bool {
	_, err := decodeKey(text)
	return err == nil
}

// isPinLine reports whether words are one line of "ipfs pin ls", and not two that lack the line break between them.
func isPinLine(words []string) bool {
	if len(words) < 2 || !slices.Contains(pinTypes, words[1]) {
		return false
	}
	for index := 3; index < len(words); index++ {
		if previous := words[index-1]; slices.Contains(pinTypes, words[index]) && (parseCommonKey([]byte(previous)) != nil || findJoinedKey(previous) != nil) {
			return false
		}
	}
	return parseCommonKey([]byte(words[0])) != nil || isKey(words[0])
}

// findJoinedKey returns the key that ends field directly after a letter or a digit, as where two lists were concatenated, or nil.
func findJoinedKey(field string) multihash.Multihash { return findTrailingKey(field, isAlphanumeric) }

// findTrailingKey returns the key that ends field directly after a character for which matchesPrevious is true, or nil.
func findTrailingKey(field string, matchesPrevious func(rune) bool) multihash.Multihash {
	for start := max(len(field)-maxJoinedLength, 1); start <= len(field)-cidV0Length; start++ {
		previous, _ := utf8.DecodeLastRuneInString(field[:start])
		if text := strings.TrimPrefix(field[start:], "ipfs://"); matchesPrevious(previous) && startsLikeCID(text) {
			if parsed, err := cid.Decode(text); err == nil {
				return parsed.Hash()
			}
		}
	}
	return nil
}

// isDigest reports whether text is a checksum, which may start like a CID or decode as a bare multihash. rest follows it.
func isDigest(text, rest string) bool {
	if len(text) < minBareLength {
		return false
	}
	// A base16 CID has an odd length.
	return len(text)%2 == 0 && strings.TrimLeft(text, "0123456789ABCDEFabcdef") == "" ||
		slices.Contains(base32DigestLengths, len(text)) && strings.TrimLeft(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == "" ||
		strings.HasPrefix(rest, "=") && slices.Contains(base64DigestLengths, len(text))
}

// cutField returns the first field of text and what follows it.
func cutField(text string) (field, rest string) {
	field = strings.TrimLeftFunc(text, func(character rune) bool { return character == ':' || isDelimiter(character) })
	isURL := false
	for index, character := range field {
		isURL = isURL || character == ':' && strings.HasPrefix(field[index:], "://")
		if character == ':' && !isURL || isDelimiter(character) {
			return field[:index], field[index:]
		}
	}
	return field, ""
}

// isDelimiter matches the characters that occur in neither a CID, nor a URL or a file name around one.
func isDelimiter(character rune) bool {
	if character < utf8.RuneSelf {
		return isASCIIDelimiter[character]
	}
	return !isAlphanumeric(character) && character != utf8.RuneError
}

var isASCIIDelimiter = func() (table [utf8.RuneSelf]bool) {
	for character := range rune(len(table)) {
		table[character] = !isAlphanumeric(character) && !strings.ContainsRune(`/\:.-_+?#%&~@`, character)
	}
	return table
}()

func isAlphanumeric(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character)
}

// isSpace matches white space and invisible format characters, such as the byte order marks inside concatenated files.
func isSpace(character rune) bool {
	return unicode.IsSpace(character) || character > unicode.MaxASCII && unicode.Is(unicode.Cf, character)
}

// parseField returns the key that field names, or nil if it is other text. rest is the remainder of the line.
func parseField(field, rest string) (multihash.Multihash, error) {
	if len(field) < minCIDLength || isDigest(field, rest) {
		return nil, nil
	}
	key, err := decodeFieldKey(field)
	if err == nil {
		return key, nil
	}
	text, suffix := splitReference(field)
	if text != field {
		key, err = decodeFieldKey(text)
	}
	path, _, _ := strings.Cut(strings.ReplaceAll(suffix, "#", "?"), "?")
	// A name below the CID may start with a delimiter, as in CID/(1).jpg.
	endsInSlash := path == "/" && (path != suffix || rest == "" || strings.ContainsAny(rest[:1], "\",;\t"))
	switch {
	case isDigest(text, ""):
		return nil, nil
	case err != nil && len(text) >= minMistypedLength && startsLikeCID(text):
		return nil, fmt.Errorf("%w: %.120q is not a CID, but resembles a mistyped one (%w)", node.ErrInvalidKey, text, err)
	case err != nil:
		return nil, nil
	case path == "" || endsInSlash:
		return key, nil
	case path[0] == '/' || path[0] == '\\':
		return nil, fmt.Errorf(`%w: %.200q is a path below a CID; list the CID of its target, which "ipfs resolve" prints`, node.ErrInvalidKey, field)
	}
	return nil, nil // A file name, such as CID.car.
}

// splitReference splits field around the position at which a path or a URL has its CID.
func splitReference(field string) (text, suffix string) {
	if strings.HasPrefix(field, "http") {
		if match := subdomainPattern.FindStringSubmatch(field); match != nil {
			return match[1], match[2]
		}
	}
	if _, path, isGatewayPath := strings.Cut(field, "/ipfs/"); isGatewayPath && !startsLikeCID(strings.TrimPrefix(field, "ipfs://")) {
		field = path
	}
	field = strings.TrimPrefix(field, "ipfs://")
	if end := strings.IndexFunc(field, func(character rune) bool { return !isAlphanumeric(character) }); end >= 0 {
		return field[:end], field[end:]
	}
	return field, ""
}

// decodeFieldKey is decodeKey without the short and the identity bare multihashes, as which numbers and peer IDs decode.
func decodeFieldKey(text string) (multihash.Multihash, error) {
	if key := parseCommonKey([]byte(text)); key != nil {
		return key, nil
	}
	parsed, err := cid.Decode(text)
	if err == nil && len(text) < minBareLength && strings.HasPrefix(text, "f0") {
		return nil, errNoKey // A Filecoin actor ID, such as f01234500, decodes as a base16 CID without a digest.
	} else if err == nil {
		return parsed.Hash(), nil
	}
	if len(text) >= minBareLength {
		if key, bareErr := decodeKey(text); bareErr == nil && key[0] != multihash.IDENTITY {
			return key, nil
		}
	}
	return nil, err
}

func startsLikeCID(text string) bool {
	prefix := strings.ToLower(text[:min(len(text), 3)])
	return strings.HasPrefix(prefix, "qm") || prefix == "baf" || prefix == "bag"
}
