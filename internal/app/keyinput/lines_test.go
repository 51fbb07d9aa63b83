package keyinput

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

// expandKeys replaces $0, $1 and $2 in template with the keys of apitest.NewKeys(3).
func expandKeys(template string) string {
	keys := apitest.NewKeys(3)
	return strings.NewReplacer("$0", FormatKey(keys[0]), "$1", keys[1].B58String(), "$2", FormatKey(keys[2])).Replace(template)
}

func encodeUTF16(t *testing.T, endianness unicode.Endianness, text string) string {
	encoded, err := unicode.UTF16(endianness, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func compressText(t *testing.T, text string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.String()
}

func TestReadAcceptsTextVariants(t *testing.T) {
	for name, template := range map[string]string{
		"LF":                 "$0\n$1\n$2\n",
		"no final newline":   "$0\n$1\n$2",
		"CRLF":               "$0\r\n$1\r\n$2\r\n",
		"CR":                 "$0\r$1" + strings.Repeat("\r", 2*maxLineLength) + "$2\r",
		"byte order marks":   "\ufeff$0\n$1\n\ufeff$2\n",
		"white space":        "\n  $0\t\n \n\u00a0$1\u200b\n$2 \n\n",
		"ipfs pin ls":        "$0 recursive\n$1 direct my photos\n$2 indirect through $0\n",
		"ipfs add":           "added $0 my photo (1).jpg\nadded $1 $1\nadded $2 cars/$0.car\n",
		"CSV":                "Export of 2027-01-09\n\nname,cid,size\n\"a, b #1\",$0,11\nb #2,\"$1\",12\n,,\nerror.log,$2,\n",
		"TSV and semicolons": "Name;Inhalt\n\xe4;$0\nb\t$1\t" + strings.Repeat("text ", 2000) + "\n| c | $2 | 12D3KooWD3eckifWpRn9wQpMG9R9hX3sD158z7EqHWmweQAJU5SA |\n",
		"multi-line cells":   "cid,text\n$0,\"first\nsecond\"\n\"a \"\"b\"\"\r\n\n# c\",$1\nadded $2 5\" disk\n",
		"escaped repeats":    "$0,https://example.org/?path=%2Fipfs%2F$0\n$1,\\n$1\n$2\n",
		"one column":         "root_cid\n$0\n\"$1\"\n$2,\n",
		"NDJSON":             `{"Ref":"$0","Err":""}` + "\n" + `{"Name":"$1","Hash":"$1","Size":"11"}` + "\n" + `{"Cid":{"/":"$2"},"Path":"\/ipfs\/$2"}`,
		"JSON array":         "[\n  \"$0\",\n  \"$1\",\n  \"$2\"\n]\n",
		"paths":              "/ipfs/$0\nipfs://$1/\ncid:/ipfs/$2/\n",
		"URLs":               "https://gateway.example.org:8443/ipfs/$0?filename=a.txt\nipfs://ipfs/$1#top\nhttps://$2.ipfs.example.org/\n",
		"comments":           "# list\n$0 # replaces $2\n#$2\n  # $2, later\n$1\n$2\n#",
		"gzip":               compressText(t, expandKeys("cid\n$0\n$1\n")) + compressText(t, expandKeys("$2\n")),
		"UTF-16, PowerShell": encodeUTF16(t, unicode.LittleEndian, expandKeys("$0\r\n$1\r\n$2\r\n")),
		"UTF-16, big-endian": encodeUTF16(t, unicode.BigEndian, expandKeys("$0\n$1\n$2")),
	} {
		t.Run(name, func(t *testing.T) {
			text := template
			if name != "gzip" {
				text = expandKeys(template)
			}
			for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
				keys, err := CollectKeys(Read(input, Options{}))
				require.NoError(t, err)
				require.Equal(t, apitest.NewKeys(3), keys)
			}
		})
	}
}

func TestReadNamesInvalidLine(t *testing.T) {
	for _, test := range []struct {
		template, expected string
		isTruncated        bool
	}{
		{"$0\r\n\r\nhello\r\n$1\r\n", `line 3: invalid key: "hello" is not a CID`, false},
		{"PK\x03\x04\x00\n", "the input is binary", false},
		{"hello\n$0\n", `line 1: invalid key: "hello"`, false},
		{"name,cid\n", `line 1: invalid key: "name,cid"`, false},
		{strings.Repeat("a,b\n", 20) + "a,$0\n", "line 9", false},
		{"name,cid\na,$0\nb,\n", `line 3: invalid key: "b,"`, false},
		{"payload_cid,piece_cid\n,$0\n,$1\n", "has no CID in the column of the keys", false},
		{"name,cid\na,QmYwAP\nb,$0\n", "line 2", false},
		{"cid\nphoto\n$0\n", "line 2", false},
		{"name,cid\na,\nb,\nc,$0\n", "line 3", false},
		{"name,cid,size\nkeynote.pdf,,11\nb,$0,12\n", "line 2", false},
		{"\"a,$0\nb\n", "has no closing quote", true},
		{"\"a,$0\nb,$1\n", "has no closing quote", false},
		{"failed to resolve /ipfs/$0: block was not found locally (offline)\n", "is an error message", false},
		{"$0,12ipfs://$2,12\n", "a line break may be missing", false},
		{"$0,12" + cid.NewCidV1(cid.DagJSON, apitest.NewKeys(2)[1]).String() + ",12\n", "a line break may be missing", false},
		{"\"a,$0\nb\",$1\n", "has several different CIDs", false},
		{"$0x,$2\n", "resembles a mistyped one", false},
		{"/ipfs/$0/a.txt\n", "is a path below a CID", false},
		{"ipfs://$0/ipfs/$1\n", "is a path below a CID", false},
		{"/ipfs/$0/(1).jpg\n", "is a path below a CID", false},
		{"$0\\a.txt\n", "is a path below a CID", false},
		{"https://$0.ipfs.example.org/é\n", "is a path below a CID", false},
		{"/ipns/$1\n", "contains none", false},
		{"$0.car\n", "contains none", false},
		{"name,cid\n#1 hits.mp3,$0\n", "may be a comment or a row", false},
		{"$0\nError: could not find $1\n", "line 2: invalid key: the line is an error message", false},
		{`{"Ref":"","Err":"could not find $1"}` + "\n", "is an error message", false},
		{"added $0 a\nadded Qm", "line 2", true},
		{"$0 $1\n", "has several different CIDs", false},
		{"$0\n" + strings.Repeat("z", 1<<20), "line 2: invalid key: the line has more than 32768 bytes", false},
		{"\x1b[2J\n", `line 1: invalid key: "\x1b[2J"`, false},
		{"f01551360" + strings.Repeat("ab", 0x60), "multihash has 98 bytes", false},
		{"$0\nbafkreia", `line 2: invalid key: "bafkreia"`, true},
	} {
		_, err := CollectKeys(Read(iotest.OneByteReader(strings.NewReader(expandKeys(test.template))), Options{}))
		require.ErrorIs(t, err, node.ErrInvalidKey)
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, test.isTruncated, errors.Is(err, ErrTruncated), err)
	}
}

func TestReadReportsReadErrorAtEveryOffset(t *testing.T) {
	text := expandKeys("$0\n$1\n")
	for length := range len(text) + 1 {
		_, err := CollectKeys(Read(io.MultiReader(strings.NewReader(text[:length]), iotest.ErrReader(io.ErrUnexpectedEOF)), Options{}))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, length)
		require.NotErrorIs(t, err, ErrTruncated)
	}
}

func TestReadReportsIgnoredLines(t *testing.T) {
	var ignored IgnoredLines
	text := expandKeys("Title\nname,cid\n# note\n# $1\na,$0\n")
	_, err := CollectKeys(Read(strings.NewReader(text), Options{OnIgnoredLines: func(lines IgnoredLines) { ignored = lines }}))
	require.NoError(t, err)
	require.Equal(t, IgnoredLines{Header: 2, Comments: 1}, ignored)
}

func TestReadNeverSkipsKeyWithOneCharacterDeletedOrInserted(t *testing.T) {
	for _, key := range []string{expandKeys("$0"), expandKeys("$1")} {
		for _, format := range []string{"%s\n", "name,cid\na,%s,1\n", "added %s a\n", `{"Hash":"%s"}` + "\n", "/ipfs/%s\n"} {
			for index := 1; index < len(key)-1; index++ {
				for _, replacement := range []string{"", " " + key[index:index+1], "!", "é"} {
					text := fmt.Sprintf(format, key[:index]+replacement+key[index+1:]) + expandKeys("b,$2\n")
					_, err := CollectKeys(ReadLines(strings.NewReader(text)))
					require.ErrorIs(t, err, node.ErrInvalidKey, text)
				}
			}
		}
	}
}

func TestReadDetectsTruncatedGzip(t *testing.T) {
	compressed := compressText(t, expandKeys("$0\n$1\n"))
	for length := len(gzipCompression.magic); length < len(compressed); length++ {
		_, err := CollectKeys(Read(strings.NewReader(compressed[:length]), Options{}))
		require.ErrorIs(t, err, ErrTruncated, length)
	}
}

func TestWriteLinesMarksIncompleteOutput(t *testing.T) {
	var output bytes.Buffer
	keyCount, err := WriteLines(&output, ReadLines(strings.NewReader(expandKeys("$0\n$1\nhello\n"))))
	require.ErrorIs(t, err, node.ErrInvalidKey)
	require.Equal(t, 2, keyCount)
	_, err = CollectKeys(ReadLines(&output))
	require.ErrorContains(t, err, "this list is incomplete")
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(expandKeys("$0\r\n$1 recursive\n")))
	for _, isV1 := range []bool{true, false} {
		file, _ := buildCAR(f, isV1)
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		keys, _ := CollectKeys(Read(bytes.NewReader(input), Options{}))
		for _, key := range keys {
			parsed, err := ParseKey(FormatKey(key))
			require.NoError(t, err)
			require.Equal(t, key, parsed)
		}
	})
}

func BenchmarkReadLines(b *testing.B) {
	keys := apitest.NewKeys(100_000)
	formatRow := func(key multihash.Multihash) string {
		return "photos/IMG_0001.jpg," + FormatKey(key) + ",1048576,2027-01-09"
	}
	for name, formatKey := range map[string]func(multihash.Multihash) string{"CIDv0": multihash.Multihash.B58String, "CIDv1": FormatKey, "CSV": formatRow} {
		var text []byte
		for _, key := range keys {
			text = append(append(text, formatKey(key)...), '\n')
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for _, err := range ReadLines(bytes.NewReader(text)) {
					if err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(keys)), "ns/key")
		})
	}
}
