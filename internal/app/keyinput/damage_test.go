package keyinput

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/expectfail"
)

// sample is a valid input. boundaries are the offsets at which its header and its sections end.
type sample struct {
	content    []byte
	keys       []multihash.Multihash
	boundaries []int
}

// generateCAR returns a v1 file whose blocks match their CIDs. The block at rootIndex is its root.
func generateCAR(random *rand.Rand, blockCount, rootIndex int) (file sample) {
	sections := [][]byte{nil}
	for range blockCount {
		content := append(binary.BigEndian.AppendUint64(nil, random.Uint64()), make([]byte, random.IntN(2)*random.IntN(200))...)
		digest := sha256.Sum256(content)
		key := append([]byte{multihash.SHA2_256, sha256.Size}, digest[:]...)
		file.keys, sections = append(file.keys, key), append(sections, append(cid.NewCidV1(cid.Raw, key).Bytes(), content...))
	}
	sections[0] = slices.Concat([]byte("\xa2\x65roots\x81\xd8\x2a\x58\x25\x00"), cid.NewCidV1(cid.Raw, file.keys[rootIndex]).Bytes(), []byte("\x67version\x01"))
	for _, section := range sections {
		file.content = append(binary.AppendUvarint(file.content, uint64(len(section))), section...)
		file.boundaries = append(file.boundaries, len(file.content))
	}
	return file
}

func wrapCAR(t *testing.T, payload []byte, options ...car.Option) []byte {
	var wrapped bytes.Buffer
	require.NoError(t, car.WrapV1(bytes.NewReader(payload), &wrapped, append(options, car.ZeroLengthSectionAsEOF(true))...))
	return wrapped.Bytes()
}

// joinCAR returns a v2 file. It has no index if index is empty.
func joinCAR(t *testing.T, payload, index []byte) []byte {
	file, header := bytes.NewBuffer(slices.Clone(car.Pragma)), car.NewHeader(uint64(len(payload)))
	if len(index) == 0 {
		header.IndexOffset = 0
	}
	_, err := header.WriteTo(file)
	require.NoError(t, err)
	return slices.Concat(file.Bytes(), payload, index)
}

func TestDamagedCARGivesItsKeysOrAnError(t *testing.T) {
	for name, encode := range map[string]func([]byte) []byte{
		"v1":              slices.Clone[[]byte],
		"v1, gzip":        func(v1 []byte) []byte { return []byte(compressText(t, string(v1))) },
		"v2":              func(v1 []byte) []byte { return wrapCAR(t, v1) },
		"v2, gzip":        func(v1 []byte) []byte { return []byte(compressText(t, string(wrapCAR(t, v1)))) },
		"v2, IndexSorted": func(v1 []byte) []byte { return wrapCAR(t, v1, car.UseIndexCodec(multicodec.CarIndexSorted)) },
		"v2, no index":    func(v1 []byte) []byte { return joinCAR(t, v1, nil) },
		"v2, padded":      func(v1 []byte) []byte { return wrapCAR(t, slices.Concat(v1, make([]byte, 100))) },
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			first, second := generateCAR(random, 6, 0), generateCAR(random, 1, 0)
			content := encode(first.content)
			requireKeysOrError := func(damaged []byte, expected []multihash.Multihash, description ...any) {
				t.Helper()
				if keys, err := readBothWays(t, damaged, Options{}); err == nil {
					require.ElementsMatch(t, expected, keys, description...)
				}
			}
			for _, valid := range [][]byte{content, slices.Concat(content, make([]byte, 100))} {
				if keys, err := readBothWays(t, valid, Options{}); len(valid) == len(content) || !strings.HasSuffix(name, "gzip") {
					require.NoError(t, err)
					require.ElementsMatch(t, first.keys, keys)
				}
			}
			concatenated := slices.Concat(content, encode(second.content))
			requireKeysOrError(concatenated, slices.Concat(first.keys, second.keys), "concatenated")
			_, err := readBothWays(t, concatenated, Options{Select: SelectRoots})
			require.Error(t, err)
			// The first byte alone is an empty list, which the commands refuse.
			for length := 2; length < len(content); length++ {
				// A v1 file that ends between two blocks is valid.
				if name != "v1" || !slices.ContainsFunc(first.boundaries, func(end int) bool { return end >= length && len(bytes.Trim(content[length:end], "\x00")) == 0 }) {
					requireKeysOrError(content[:length], first.keys, "cut at %d", length)
					requireKeysOrError(slices.Concat(content[:length], make([]byte, len(content)-length)), first.keys, "zeros from %d", length)
				}
				// Only a checksum, or an index with hash codes, shows every flipped bit in a CID.
				if name != "v1" && name != "v2, no index" && name != "v2, IndexSorted" {
					flipped := slices.Clone(content)
					flipped[length] ^= 1 << random.IntN(8)
					requireKeysOrError(flipped, first.keys, "bit flipped at %d", length)
				}
			}
		})
	}
}

func TestIndexShowsThatZerosReplaceBlocks(t *testing.T) {
	payload := generateCAR(rand.New(rand.NewPCG(1, 2)), 4, 0)
	content := wrapCAR(t, payload.content)
	clear(content[car.PragmaSize+car.HeaderSize:][payload.boundaries[2]:len(payload.content)])
	_, err := readBothWays(t, content, Options{})
	require.ErrorIs(t, err, ErrTruncated)
}

func TestZerosBetweenBlocksAreNoTruncation(t *testing.T) {
	file := generateCAR(rand.New(rand.NewPCG(1, 2)), 4, 0)
	clear(file.content[file.boundaries[0]+40 : file.boundaries[2]])
	_, err := readBothWays(t, file.content, Options{})
	require.ErrorContains(t, err, "not padding")
	require.NotErrorIs(t, err, ErrTruncated)
}

func TestRootsOfAFileWithAnOversizedBlockAreRead(t *testing.T) {
	file := generateCAR(rand.New(rand.NewPCG(1, 2)), 1, 0)
	keys, err := readBothWays(t, binary.AppendUvarint(file.content, 1<<30), Options{Select: SelectRoots})
	require.NoError(t, err)
	require.Equal(t, file.keys, keys)
}

func TestBlockThatTheIndexOmitsIsRead(t *testing.T) {
	payload := generateCAR(rand.New(rand.NewPCG(1, 2)), 4, 0)
	index := wrapCAR(t, payload.content)[car.PragmaSize+car.HeaderSize+len(payload.content):]
	const entrySize, totalSizeOffset = 40, 22
	start := bytes.Index(index, payload.keys[1][2:])
	binary.LittleEndian.PutUint64(index[totalSizeOffset:], 3*entrySize)
	keys, err := readBothWays(t, joinCAR(t, payload.content, slices.Delete(index, start, start+entrySize)), Options{})
	require.NoError(t, err)
	require.Equal(t, payload.keys, keys)
}

func TestFileThatChangesDuringTheReadIsRefused(t *testing.T) {
	file := generateCAR(rand.New(rand.NewPCG(1, 2)), 2000, 0)
	text := []byte(apitest.FormatLines(file.keys))
	for _, test := range []struct {
		content []byte
		length  int
	}{{file.content, file.boundaries[1500]}, {text, len(text) / 2}, {text, len(text)}} {
		for _, isStandardInput := range []bool{false, true} {
			path := filepath.Join(t.TempDir(), "input")
			require.NoError(t, os.WriteFile(path, test.content, 0o600))
			require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
			keys := ReadFile(path, Options{})
			if isStandardInput {
				input, err := os.Open(path)
				require.NoError(t, err)
				defer input.Close()
				keys = Read(input, Options{})
			}
			var lastErr error
			for key, err := range keys {
				if lastErr = err; bytes.Equal(key, file.keys[0]) {
					require.NoError(t, os.WriteFile(path, test.content[:test.length], 0o600))
				}
			}
			require.ErrorContains(t, lastErr, "changed while it was read")
			require.NotErrorIs(t, lastErr, ErrTruncated)
		}
	}
}

func TestQuotesInNamesDropNoLine(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), apitest.NewKeys(8)
	fragments := []string{`"`, `"`, `,`, `;`, "\t", ` `, ` #4`, `\`, `12`, `mix`}
	for name, formatLine := range map[string]func(key, title string) string{
		"ipfs pin ls": func(key, title string) string { return key + " recursive " + title },
		"ipfs add":    func(key, title string) string { return "added " + key + " " + title },
		"RFC 4180": func(key, title string) string {
			return key + `,"` + strings.NewReplacer(`"`, `""`, "\t", "\n").Replace(title) + `"`
		},
		"MySQL": func(key, title string) string {
			return `"` + key + `","` + strings.NewReplacer(`"`, `\"`, `\`, `\\`).Replace(title) + `"`
		},
		"unescaped": func(key, title string) string { return key + `,"` + title + `"` },
	} {
		for range 300 {
			var text strings.Builder
			for _, key := range keys {
				title := "a"
				for range random.IntN(6) {
					title += fragments[random.IntN(len(fragments))]
				}
				text.WriteString(formatLine(FormatKey(key), title) + "\n")
			}
			// A backslash before a doubled quote may also be an escaped quote at the end of a field.
			isAmbiguous := name == "unescaped" || name == "RFC 4180" && strings.Contains(text.String(), `\""`)
			if actual, err := CollectKeys(ReadLines(strings.NewReader(text.String()))); err == nil || !isAmbiguous {
				require.NoError(t, err, text.String())
				require.Equal(t, keys, actual, text.String())
			}
		}
	}
}

func TestUnclosedQuoteNamesItsLine(t *testing.T) {
	_, err := CollectKeys(ReadLines(strings.NewReader(expandKeys("$0\n$1,\"a #4\n") + apitest.FormatLines(apitest.NewKeys(1000)))))
	require.ErrorContains(t, err, "line 2: ")
	require.ErrorContains(t, err, "no closing quote")
}

func TestDamagedListGivesItsKeysOrAnError(t *testing.T) {
	keys := apitest.NewKeys(3)
	for _, format := range []string{"%s", "%s recursive", "%s recursive ", "%s recursive name", "%s,a.txt,12", `"%s","a"`, "added %s a", `{"Hash":"%s"}`, "/ipfs/%s"} {
		text := expandKeys(fmt.Sprintf(strings.Repeat(format+"\n", 3), "$0", "$1", "$2"))
		for index := range len(text) {
			for _, damaged := range []string{text[:index] + text[index+1:], text[:index] + strings.Repeat("\x00", len(text)-index)} {
				if actual, err := CollectKeys(ReadLines(strings.NewReader(damaged))); err == nil {
					require.Equal(t, keys, actual, damaged)
				}
			}
			// Only a cut that leaves no part of the next key passes.
			if actual, err := CollectKeys(ReadLines(strings.NewReader(text[:index]))); err == nil {
				require.Len(t, actual, strings.Count(text[:index], "baf")+strings.Count(text[:index], "Qm"), text[:index])
			}
		}
	}
}

func TestChecksumColumnsAreNotKeys(t *testing.T) {
	keys := apitest.NewKeys(20_000)
	var text bytes.Buffer
	for _, key := range keys {
		digest := key[2:]
		fmt.Fprintf(&text, "%x,%s,%x.tif,%s,sha1:%s\n", []byte(digest), FormatKey(key), []byte(digest[:16]), base64.StdEncoding.EncodeToString(digest), base32.StdEncoding.EncodeToString(digest[:20]))
	}
	actual, err := CollectKeys(ReadLines(&text))
	require.NoError(t, err)
	require.Equal(t, keys, actual)
}

func TestFilecoinActorIDIsNotAKey(t *testing.T) {
	keys, err := CollectKeys(ReadLines(strings.NewReader(expandKeys("$0,f01234500\n,f01234500\n"))))
	require.Equal(t, apitest.NewKeys(1), keys)
	require.ErrorContains(t, err, "line 2")
}

func TestListCutBetweenLinesIsRefused(t *testing.T) {
	text := apitest.FormatLines(apitest.NewKeys(4))
	var violation error
	if keys, err := CollectKeys(ReadLines(io.LimitReader(strings.NewReader(text), int64(len(text)/2)))); err == nil {
		violation = fmt.Errorf("%d of 4 lines pass as the complete list", len(keys))
	}
	expectfail.Check(t, "KB2", violation)
}

func TestPieceCutBeforeItsSecondSegmentIsRefused(t *testing.T) {
	const segmentSize = 4 * pieceChunkSize
	first, second := newRawBlock("first"), newRawBlock("second")
	piece := encodePiece(segmentSize, encodeCAR(t, []cid.Cid{first.Cid()}, first), encodeCAR(t, []cid.Cid{second.Cid()}, second))
	var violation error
	if keys, err := readBothWays(t, piece[:segmentSize-1], Options{}); err == nil {
		violation = fmt.Errorf("%d of 2 segments pass as the complete piece", len(keys))
	}
	expectfail.Check(t, "KB2", violation)
}

func TestKeyJoinedToACommentIsNotIgnored(t *testing.T) {
	var violation error
	if keys, err := CollectKeys(ReadLines(strings.NewReader(expandKeys("$0\n# end of export$1\n$2\n")))); err == nil && len(keys) < 3 {
		violation = fmt.Errorf("%d of 3 keys pass as the complete list", len(keys))
	}
	expectfail.Check(t, "INPUT-13", violation)
}
