package keyinput

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

// fillTemplate replaces $0 and $1 by the CIDs of the expected keys, and $2 by another CID that is also a valid peer ID.
func fillTemplate(template string) string {
	keys := apitest.NewKeys(3)
	return strings.NewReplacer("$0", FormatKey(keys[0]), "$1", cid.NewCidV0(keys[1]).String(), "$2", keys[2].B58String()).Replace(template)
}

func TestExportsYieldTheirContentKeys(t *testing.T) {
	for name, template := range map[string]string{
		"Kubo pins":           `{"Keys":{"$0":{"Type":"recursive","Name":""},"$1":{"Type":"indirect through $2"}}}` + "\n",
		"indented Kubo pins":  "{\n  \"Keys\": {\n    \"$0\": {\n      \"Type\": \"recursive\"\n    },\n    \"$1\": {\n      \"Type\": \"direct\"\n    }\n  }\n}\n",
		"Cluster state":       `{"name":"a","cid":"$0","allocations":["$2"],"reference":null}` + "\n" + `{"cid":{"/":"$1"},"pin_update":"$2"}` + "\n",
		"Cluster status":      "{\n \"cid\": \"$0\",\n \"peer_map\": {\"$2\": {\"cid\": \"$0\", \"error\": \"failed\"}}\n}\n{\n \"cid\": \"$1\"\n}\n",
		"pinning service":     `{"count":2,"results":[{"requestid":"$2","pin":{"cid":"$0","meta":{"cid":"$2"}}},{"pin":{"cid":"$1"},"delegates":["/p2p/$2"]}]}`,
		"concatenated pages":  `{"count":2,"rows":[{"ipfs_pin_hash":"$0"}]}` + "\n" + `{"count":2,"rows":[{"ipfs_pin_hash":"$1"}]}`,
		"nested files":        `{"data":{"files":[{"cid":"$0","keyvalues":{"root":"x"}},{"cid":"$1"}],"next_page_token":"x"}}`,
		"uploads with shards": `{"root":{"/":"$0"},"shards":[{"/":"$2"}]}` + "\n" + `{"root":{"/":"$1"},"shards":[]}` + "\n",
		"uploads with pieces": `[{"cid":"$0","piece":{"cid":"$2"},"deal":{"payload_cid":"$0"}},{"car":{"cid":"$2"},"root":"$1"}]`,
		"a CID on each line":  "[\n{\n\"cid\": \"$0\",\n\"pin_update\": \"$2\"\n},\n{\n\"cid\": \"$1\"\n}\n]\n",
		"array":               `["$0","$1"]`,
		"byte order mark":     "\ufeff[{\"CID\":\"$0\"},\r\n{\"CID\":\"$1\",\r\n\"size\":3}]\r\n",
		"CSV":                 "name,piece_cid, Root CID \r\n\"a, b\",$2,$0\r\nc,$2,$1\r\n",
		"TSV":                 "cid\tparent\n$0\t$2\n$1\t\n",
	} {
		t.Run(name, func(t *testing.T) {
			keys, err := readBothWays(t, []byte(fillTemplate(template)), Options{})
			require.NoError(t, err)
			require.Equal(t, apitest.NewKeys(2), keys)
		})
	}
}

func TestIncompleteExportsAreRefused(t *testing.T) {
	for template, expected := range map[string]string{
		`{"count":3,"results":[{"pin":{"cid":"$0"}},{"pin":{"cid":"$1"}}]}`: "concatenate all of its pages",
		`{"count":3,"results":[{"pin":{"cid":"$0"}}]}`:                      "concatenate all of its pages",
		`{"count":2,"results":[{"cid":"$0","pin":{"cid":"$0"}}]}`:           "concatenate all of its pages",
		strings.Repeat(`{"count":2,"rows":[{"id":"a","cid":"$0"}]}`, 2):     "concatenate all of its pages",
		`{"data":{"count":3,"rows":[{"cid":"$0"},{"cid":"$1"}]}}`:           "concatenate all of its pages",
		`{"Keys":{"$0":{},"$1":{}`:                                          "may be truncated",
		`[{"cid":"$0"},{"cid":"$1"},{"name":"a"}]`:                          "has no member",
		`[{"cid":"$0"},{"cid":"$1"},{"cid":"bafy"}]`:                        "is not a CID",
		`["$0","$1"]` + "\n" + `{"Message":"canceled","Type":"error"}`:      "error message",
		`["$0","$1"]]`:           "invalid character",
		strings.Repeat("[", 100): "nested more than",
		"cid,root\n$0,$1\n":      "several different CIDs",
	} {
		_, err := readBothWays(t, []byte(fillTemplate(template)), Options{})
		require.ErrorContains(t, err, expected, template)
	}
}

func TestPinsOfOneCIDCountAsSeveralRecords(t *testing.T) {
	for _, template := range []string{
		`{"count":2,"rows":[{"cid":"$0"},{"cid":"$0"}]}`,
		`{"count":2,"rows":[{"id":"a","cid":"$0"}]}{"count":2,"rows":[{"id":"b","cid":"$0"}]}`,
		`{"count":2,"rows":[{"id":1,"cid":"$0"}]}{"count":2,"rows":[{"id":2,"cid":"$0"}]}`,
	} {
		keys, err := readBothWays(t, []byte(fillTemplate(template)), Options{})
		require.NoError(t, err, template)
		require.Len(t, keys, 2, template)
	}
}

func TestExportOnOneLongLineIsRead(t *testing.T) {
	keys, export := apitest.NewKeys(5000), bytes.NewBufferString(`{"Keys":{`)
	for _, key := range keys {
		fmt.Fprintf(export, `"%s":{"Type":"recursive"},`, FormatKey(key))
	}
	read, err := CollectKeys(Read(bytes.NewReader(append(export.Bytes()[:export.Len()-1], "}}"...)), Options{}))
	require.NoError(t, err)
	require.Equal(t, keys, read)
}

func TestKeyIsYieldedWhileThePipeStaysOpen(t *testing.T) {
	for _, template := range []string{`{"Ref":"$0","Err":""}`, "[2026-01-01 10:00] $0", "[1] $0", "{name: a, cid: $0}", "[pinned CIDs]\n$0"} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			defer writer.Close()
			go fmt.Fprintln(writer, fillTemplate(template))
			defer time.AfterFunc(time.Minute, func() { writer.Close() }).Stop()
			startedAt := time.Now()
			for key, err := range Read(reader, Options{}) {
				require.NoError(t, err)
				require.Equal(t, apitest.NewKeys(1)[0], key)
				break
			}
			require.Zero(t, time.Since(startedAt), template)
		})
	}
}

func TestExcludingPrefixIsRefused(t *testing.T) {
	for _, prefix := range []string{"!", "! ", "!/ipfs/", "!ipfs://", "+/ipfs/", "-/ipfs/", "// ", "-- ", "< "} {
		_, err := CollectKeys(ReadLines(strings.NewReader(fillTemplate("$0\n" + prefix + "$1\n"))))
		require.ErrorIs(t, err, node.ErrInvalidKey, prefix)
		require.ErrorContains(t, err, "excludes its CID", prefix)
	}
	keys, err := CollectKeys(ReadLines(strings.NewReader(fillTemplate("!important.txt,$0\n- $1\n"))))
	require.NoError(t, err)
	require.Equal(t, apitest.NewKeys(2), keys)
}

func TestListThatStartsLikeJSONIsReadByLine(t *testing.T) {
	for _, template := range []string{
		`{"cid":"$0"},` + "\n" + `{"cid":"$1"},` + "\n",
		`["name","cid"]` + "\n" + `["a","$0"]` + "\n" + `["b","$1"]` + "\n",
		`{"columns":"name cid"}` + "\n" + `{"cid":"$0"}` + "\n" + `{"cid":"$1"}` + "\n",
	} {
		keys, err := readBothWays(t, []byte(fillTemplate(template)), Options{})
		assert.NoError(t, err, template)
		assert.Equal(t, apitest.NewKeys(2), keys, template)
	}
}

func TestRecordWithoutAKeyIsRefusedInAnyList(t *testing.T) {
	for _, template := range []string{
		`{"data":[{"cid":"$0"},{"cid":null,"hash":"$1"}]}`,
		`{"items":[{"hash":"$1"},{"cid":"$0"}]}`,
		`{"count":1,"results":[{"cid":"$0"},"$1"]}`,
		`["$0",["$1","$2"]]`,
		`[["$0","$1"],["$2"]]`,
		`["$0","$1",null]`,
		`["$0","$1"]` + "\n" + `"$2"`,
	} {
		_, err := readBothWays(t, []byte(fillTemplate(template)), Options{})
		assert.ErrorIs(t, err, node.ErrInvalidKey, template)
	}
	keys, err := readBothWays(t, []byte(fillTemplate(`{"tags":["a"],"data":[{"cid":"$0","regions":[{"id":1}]},{"cid":"$1"}],"errors":[]}`)), Options{})
	require.NoError(t, err)
	require.Equal(t, apitest.NewKeys(2), keys)
}

func TestRowWithoutACIDInTheKeyColumnIsRefused(t *testing.T) {
	for _, template := range []string{
		"name,piece_cid,root_cid\na,$2,$0\nb,$1,\n",
		"name,piece_cid,root_cid\n\"b, c\",$1,pending\na,$2,$0\n",
		"cid\tparent\n$0\t$2\n\t$1\n",
	} {
		_, err := readBothWays(t, []byte(fillTemplate(template)), Options{})
		assert.ErrorContains(t, err, "has no CID in the column of the keys", template)
	}
	for _, template := range []string{
		"root,hash\n/srv,$0\n/srv,$1\n", // Without a row that has two CIDs, the header selects no column.
		"name\tcid\tparent\na\t$0\t$2\n\t$1\t\n",
		"cid,parent\n\"$0\",$2\n$1\n",
	} {
		keys, err := readBothWays(t, []byte(fillTemplate(template)), Options{})
		require.NoError(t, err, template)
		require.Equal(t, apitest.NewKeys(2), keys, template)
	}
}
