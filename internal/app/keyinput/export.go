package keyinput

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

const (
	// maxJSONDepth bounds the recursion of jsonExport.
	maxJSONDepth = 32
	// maxCachedNames bounds the memory of a nameMatcher.
	maxCachedNames = 1024
)

var (
	// errEndOfInput replaces io.EOF, which the decoder of Go 1.27 turns into a syntax error.
	errEndOfInput    = explainEOF(io.EOF)
	errKeylessRecord = fmt.Errorf(`%w: the record has no member such as "cid" or "root"`, node.ErrInvalidKey)

	// keyNamePattern matches the name of the JSON member or the CSV column in which an export has its keys.
	keyNamePattern = regexp.MustCompile(`(?i)^\s*(((root|content|payload|data)[_ -]?)?cid|ipfs[_ -]?(pin[_ -]?)?hash|root)\s*$`)
	// pageStartPattern matches a response of the Pinning Service API or of a service like it.
	pageStartPattern = regexp.MustCompile(`^\{\s*"count"\s*:\s*[0-9]+\s*,\s*"(results|rows)"`)
	// annotationNamePattern matches the JSON members that hold a user's own fields, repeat a key, or describe a container of the content.
	annotationNamePattern = regexp.MustCompile(`(?i)^(meta|metadata|keyvalues|info|peer_map|shards?|deals?|parts?|pieces?|aggregates?|cars?)$`)
)

// isJSONExport reports whether text starts as JSON that does not have one CID a line. It consumes nothing.
func isJSONExport(text *bufio.Reader) bool {
	prefix, err := text.Peek(1)
	if err != nil || prefix[0] != '{' && prefix[0] != '[' {
		return false
	}
	// The first line decides where it can, because a pipe may stay open.
	for ; err == nil; prefix, err = text.Peek(max(len(prefix)+1, text.Buffered())) {
		switch line, _, isComplete := bytes.Cut(prefix, []byte("\n")); {
		case isComplete && json.Valid(line):
			return !isKeyList(line) && !isTableHeader(line)
		case isComplete && hasSyntaxError(line):
			return hasKeyMember(line) && !isKeyList(line)
		}
	}
	if end := bytes.LastIndexByte(prefix, '\n'); end >= 0 && errors.Is(err, bufio.ErrBufferFull) {
		prefix = prefix[:end]
	}
	err = json.NewDecoder(bytes.NewReader(prefix)).Decode(new(json.RawMessage))
	_, isOtherSyntax := errors.AsType[*json.SyntaxError](err)
	// Indented JSON has a line for each member, so the members that are no keys would read as a list too.
	return !isOtherSyntax && (hasKeyMember(prefix) || !isKeyList(prefix))
}

// visitUntilKey returns errStopped if text has a key member before any error.
func visitUntilKey(text []byte) error {
	return visitJSONExport(bytes.NewReader(text), func(multihash.Multihash) error { return errStopped })
}

func hasKeyMember(text []byte) bool { return errors.Is(visitUntilKey(text), errStopped) }

// hasSyntaxError reports whether text cannot be the start of consecutive JSON values.
func hasSyntaxError(text []byte) bool {
	decoder := json.NewDecoder(bytes.NewReader(text))
	for {
		if err := decoder.Decode(new(json.RawMessage)); err != nil {
			_, isSyntaxError := errors.AsType[*json.SyntaxError](err)
			return isSyntaxError
		}
	}
}

// isTableHeader reports whether line is the column names of a list, and is invalid as an export.
func isTableHeader(line []byte) bool {
	var parser listParser
	_, err := parser.parseLine(line)
	return err == nil && parser.header.namesKeyColumn && errors.Is(visitUntilKey(line), node.ErrInvalidKey)
}

// isKeyList reports whether listParser accepts text and finds a key, and text is not one page of a longer list.
func isKeyList(text []byte) bool {
	var parser listParser
	for line := range bytes.Lines(text) {
		if _, err := parser.parseLine(line); err != nil || len(line) >= bufferSize {
			return false
		}
	}
	return parser.hasKey && !pageStartPattern.Match(text)
}

type endReader struct{}

func (endReader) Read([]byte) (int, error) { return 0, errEndOfInput }

// jsonExport reads the keys of consecutive JSON values, as Kubo, IPFS Cluster and pinning services write them.
type jsonExport struct {
	decoder  *json.Decoder
	visit    func(multihash.Multihash) error
	keyCount int64
	// extraKeyCount counts the keys of each record after its first, and those of a record that an earlier page has too.
	extraKeyCount int64
	// declaredCount is the highest "count" of a paged response.
	declaredCount int64
	// recordHash covers the strings and numbers of the current record. pageIndexes has the first page of each record of a paged response.
	recordHash  maphash.Hash
	pageIndexes map[uint64]int
	pageIndex   int

	keyNames, annotationNames nameMatcher
}

func visitJSONExport(text io.Reader, visit func(multihash.Multihash) error) error {
	export := jsonExport{
		decoder: json.NewDecoder(io.MultiReader(text, strings.NewReader("\n"), endReader{})), visit: visit, pageIndexes: map[uint64]int{},
		keyNames: nameMatcher{keyNamePattern, map[string]bool{}}, annotationNames: nameMatcher{annotationNamePattern, map[string]bool{}},
	}
	var err error
	for ; err == nil; export.pageIndex++ {
		err = export.visitValue(nil)
	}
	if errors.Is(err, io.EOF) {
		return export.checkCount()
	}
	return fmt.Errorf("JSON at byte %d: %w", export.decoder.InputOffset(), err)
}

func (e *jsonExport) checkCount() error {
	if recordCount := e.keyCount - e.extraKeyCount; recordCount < e.declaredCount {
		return fmt.Errorf(`the JSON has "count": %d and %d distinct records; concatenate all of its pages into one input; %w`, e.declaredCount, recordCount, ErrTruncated)
	}
	return nil
}

// visitValue consumes one value, or returns io.EOF after the last. path has the names of the members around it, and "" for each array.
func (e *jsonExport) visitValue(path []string) error {
	token, err := e.decoder.Token()
	if errors.Is(err, errEndOfInput) && len(path) == 0 {
		return io.EOF
	} else if err != nil {
		return err
	} else if len(path) > maxJSONDepth {
		return fmt.Errorf("%w: values are nested more than %d deep", node.ErrInvalidKey, maxJSONDepth)
	}
	if delimiter, isDelimiter := token.(json.Delim); isDelimiter {
		return e.visitChildren(path, delimiter == '{')
	} else if len(path) == 0 {
		return errKeylessRecord
	}
	switch value := token.(type) {
	case float64:
		maphash.WriteComparable(&e.recordHash, value)
		if slices.Equal(path, []string{"count"}) || slices.Equal(path, []string{"data", "count"}) {
			e.declaredCount = max(e.declaredCount, int64(value))
		}
	case string:
		_, _ = e.recordHash.WriteString(value)
		if name := path[len(path)-1]; e.isKeyPath(path) {
			return e.visitText(value)
		} else if len(path) <= 2 && isErrorMember(name, value) {
			return fmt.Errorf("%w: the value is an error message of the program that wrote the list: %.200q", node.ErrInvalidKey, value)
		}
	}
	return nil
}

// isErrorMember reports whether the member name with the string value is an error message.
func isErrorMember(name, value string) bool {
	return value != "" && mayNameError(strings.ToLower(name+value)) && errorMessagePattern.MatchString(fmt.Sprintf("%q:%q", name, value))
}

// visitChildren consumes the rest of an object or an array.
func (e *jsonExport) visitChildren(path []string, isObject bool) error {
	keyCountBefore, isList := e.keyCount, false
	// The elements of an outermost array are records if it is the whole value, or if any of them has a key.
	isOutermostArray, hasKeylessElement := !isObject && !slices.Contains(path, ""), false
	for e.decoder.More() {
		keyCountBeforeChild := e.keyCount
		if isOutermostArray {
			e.recordHash.Reset()
		}
		var name string
		if isObject {
			token, err := e.decoder.Token()
			if err != nil {
				return err
			}
			name = token.(string)
		}
		isList = isList || len(path) == 0 && (name == "count" || name == "Keys")
		var err error
		if slices.Equal(path, []string{"Keys"}) { // "ipfs pin ls" has its CIDs as the names.
			err = e.visitText(name)
		}
		if err == nil {
			err = e.visitValue(append(path, name))
		}
		if err != nil {
			return err
		}
		if isOutermostArray {
			hasKeylessElement = hasKeylessElement || e.keyCount == keyCountBeforeChild
			e.endRecord(e.keyCount - keyCountBeforeChild)
		}
		if hasKeylessElement && (len(path) == 0 || e.keyCount > keyCountBefore) {
			return errKeylessRecord
		}
	}
	if _, err := e.decoder.Token(); err != nil {
		return err
	}
	if isObject && isRecordPath(path) && e.keyCount == keyCountBefore && !isList {
		return errKeylessRecord
	}
	return nil
}

// endRecord counts a record that had keyCount keys.
func (e *jsonExport) endRecord(keyCount int64) {
	e.extraKeyCount += max(keyCount-1, 0)
	if keyCount == 0 || e.declaredCount == 0 {
		return
	}
	if firstIndex, isRepeated := e.pageIndexes[e.recordHash.Sum64()]; !isRepeated {
		e.pageIndexes[e.recordHash.Sum64()] = e.pageIndex
	} else if firstIndex < e.pageIndex {
		e.extraKeyCount++
	}
}

func (e *jsonExport) visitText(text string) error {
	key, err := ParseReference(text)
	if err != nil {
		return err
	}
	e.keyCount++
	return e.visit(key)
}

// isKeyPath reports whether a string at path is a key: an element of the outermost array, or a member that is named for keys, also as a DAG-JSON link.
func (e *jsonExport) isKeyPath(path []string) bool {
	if len(path) > 0 && path[len(path)-1] == "/" {
		path = path[:len(path)-1]
	}
	return slices.Equal(path, []string{""}) ||
		len(path) > 0 && e.keyNames.matchName(path[len(path)-1]) && !slices.ContainsFunc(path, e.annotationNames.matchName)
}

// nameMatcher caches the results of a pattern, because every record repeats the names of its members.
type nameMatcher struct {
	pattern *regexp.Regexp
	results map[string]bool
}

func (m nameMatcher) matchName(name string) bool {
	isMatch, isCached := m.results[name]
	if !isCached {
		if isMatch = m.pattern.MatchString(name); len(m.results) < maxCachedNames && len(name) <= maxCommonLength {
			m.results[name] = isMatch
		}
	}
	return isMatch
}

// isRecordPath reports whether an object at path describes content, and so must have a key.
func isRecordPath(path []string) bool {
	return len(path) == 0 || slices.Index(path, "") == len(path)-1 && (len(path) == 1 || slices.Contains([]string{"results", "rows", "files", "value"}, path[len(path)-2]))
}
