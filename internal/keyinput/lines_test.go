package keyinput

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/apitest"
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

func TestReadAcceptsTextVariants(t *testing.T) {
	for name, template := range map[string]string{
		"LF":                 "$0\n$1\n$2\n",
		"no final newline":   "$0\n$1\n$2",
		"CRLF":               "$0\r\n$1\r\n$2\r\n",
		"CR":                 "$0\r$1" + strings.Repeat("\r", 2*maxLineLength) + "$2\r",
		"byte order marks":   "\ufeff$0\n$1\n\ufeff$2\n",
		"white space":        "\n  $0\t\n \n\u00a0$1\u200b\n$2 \n\n",
		"ipfs pin ls":        "$0 recursive\n$1 direct my photos\n$2 indirect through $0\n",
		"UTF-16, PowerShell": encodeUTF16(t, unicode.LittleEndian, expandKeys("$0\r\n$1\r\n$2\r\n")),
		"UTF-16, big-endian": encodeUTF16(t, unicode.BigEndian, expandKeys("$0\n$1\n$2")),
	} {
		t.Run(name, func(t *testing.T) {
			text := expandKeys(template)
			for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
				keys, err := CollectKeys(Read(input))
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
		{"\x1f\x8b\x08\x00", "the input is compressed", false},
		{"$0 $1\n", "has 2 fields, expected one key per line", false},
		{"$0\n" + strings.Repeat("z", 1<<20), "line 2: invalid key: the line has more than 4096 bytes", false},
		{"\x1b[2J\n", `line 1: invalid key: "\x1b[2J"`, false},
		{"f01550060" + strings.Repeat("ab", 0x60), "multihash has 98 bytes", false},
		{"$0\nbafkreia", `line 2: invalid key: "bafkreia"`, true},
	} {
		_, err := CollectKeys(Read(iotest.OneByteReader(strings.NewReader(expandKeys(test.template)))))
		require.ErrorIs(t, err, keysweep.ErrInvalidKey)
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, test.isTruncated, errors.Is(err, ErrTruncated), err)
	}
}

func TestReadReportsReadErrorAtEveryOffset(t *testing.T) {
	text := expandKeys("$0\n$1\n")
	for length := range len(text) + 1 {
		_, err := CollectKeys(Read(io.MultiReader(strings.NewReader(text[:length]), iotest.ErrReader(io.ErrUnexpectedEOF))))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, length)
		require.NotErrorIs(t, err, ErrTruncated)
	}
}

func TestWriteLinesMarksIncompleteOutput(t *testing.T) {
	var output bytes.Buffer
	keyCount, err := WriteLines(&output, ReadLines(strings.NewReader(expandKeys("$0\n$1\nhello\n"))))
	require.ErrorIs(t, err, keysweep.ErrInvalidKey)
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
		keys, _ := CollectKeys(Read(bytes.NewReader(input)))
		for _, key := range keys {
			parsed, err := ParseKey(FormatKey(key))
			require.NoError(t, err)
			require.Equal(t, key, parsed)
		}
	})
}

func BenchmarkReadLines(b *testing.B) {
	keys := apitest.NewKeys(100_000)
	for name, formatKey := range map[string]func(multihash.Multihash) string{"CIDv0": multihash.Multihash.B58String, "CIDv1": FormatKey} {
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
