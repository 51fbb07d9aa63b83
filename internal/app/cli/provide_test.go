package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func TestProvideReadsArgumentsFilesAndStandardInput(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(batchSize+3)
	serveFakeNode(t, node)
	file := writeFile(t, "cids.txt", apitest.FormatLines(keys[2:]))
	result := runCommand(t, apitest.FormatLines(keys[1:2]), "provide", keys[0].B58String(), "-", file)
	require.Equal(t, commandResult{stdout: "provided 50,003 keys (50,003 new, 0 already saved)\n"}, result)
	require.Len(t, node.GetSavedKeys(), len(keys))

	requireResult(t, runCommand(t, apitest.FormatLines(keys[1:]), "remove"), 0, "removed 50,002 keys")
	require.Equal(t, commandResult{stdout: apitest.FormatLines(keys[:1])}, runCommand(t, "", "keys"))
}

func TestProvideNamesFileAndLineOfInvalidKey(t *testing.T) {
	node := &apitest.Node{}
	serveFakeNode(t, node)
	result := runCommand(t, "", "provide", writeFile(t, "cids.txt", "bafkqaaa\nhello\n"))
	requireResult(t, result, exitUsage, `cids.txt: line 2: invalid key: "hello"`, "provided "+formatCount(len(node.GetSavedKeys()), "key"))
}

func TestProvideRetriesWhileNodeIsOverloaded(t *testing.T) {
	var callCount atomic.Int32
	announcer := &apitest.Node{Intercept: func(string) error {
		if callCount.Add(1) <= 2 {
			return node.ErrBacklog
		}
		return nil
	}}
	serveFakeNode(t, announcer)
	requireResult(t, runCommand(t, "", "provide", "--retry-timeout=0", "bafkqaaa"), exitUnavailable, "HTTP 429")
	start := time.Now()
	requireResult(t, runCommand(t, "", "provide", "bafkqaaa"), 0, "retrying", "provided 1 key ")
	require.GreaterOrEqual(t, time.Since(start), time.Second, "Retry-After")
	require.Len(t, announcer.GetSavedKeys(), 1)
}

func TestPartialBatchIsSentWhileInputIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := apitest.NewKeys(2)
		input, inputWriter := io.Pipe()
		go func() { _, _ = io.WriteString(inputWriter, apitest.FormatLines(keys)) }()
		var batches [][]multihash.Multihash
		require.NoError(t, visitBatches(t.Context(), keyinput.ReadLines(input), func(batch []multihash.Multihash) error {
			batches = append(batches, batch)
			return inputWriter.Close()
		}))
		require.Equal(t, [][]multihash.Multihash{keys}, batches)
	})
}

func TestInputIsReadAtMostOneBatchAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount, key := 0, apitest.NewKeys(1)[0]
		endless := func(yield func(multihash.Multihash, error) bool) {
			for yield(key, nil) {
				readCount++
			}
		}
		require.ErrorIs(t, visitBatches(t.Context(), endless, func([]multihash.Multihash) error {
			synctest.Wait()
			// The reader waits within the yield of its batch's last key.
			require.Equal(t, 2*batchSize-1, readCount)
			return context.Canceled
		}), context.Canceled)
	})
}

func TestCommandsReportWhatChanged(t *testing.T) {
	serveFakeNode(t, apitest.StartAnnouncer(t, nil))
	keys := apitest.NewKeys(4)
	const identityLine = "bafkqablimvwgy3y\n"
	for _, test := range []struct{ command, input, expected string }{
		{"remove", apitest.FormatLines(keys[:1]), "removed 0 keys (1 not saved)"},
		{"provide", apitest.FormatLines(keys[:2]), "provided 2 keys (2 new, 0 already saved)"},
		{"provide", apitest.FormatLines(keys[:3]) + identityLine, "provided 3 keys (1 new, 2 already saved); skipped 1 identity CID"},
		{"sync", apitest.FormatLines(keys[1:]) + identityLine, "added 1, removed 1, unchanged 2; skipped 1 identity CID"},
		{"remove", apitest.FormatLines(keys), "removed 3 keys (1 not saved)"},
	} {
		require.Equal(t, commandResult{stdout: test.expected + "\n"}, runCommand(t, test.input, test.command))
	}
}

func TestPermanentRefusalFailsWithoutRetryAndNamesRemedy(t *testing.T) {
	for cause, expected := range map[error]string{node.ErrCapacity: "raise the node's limits", node.ErrDiskFull: "free space"} {
		var callCount atomic.Int32
		serveFakeNode(t, &apitest.Node{Intercept: func(string) error { callCount.Add(1); return cause }})
		requireResult(t, runCommand(t, "", "provide", "--retry-timeout=1s", "bafkqaaa"), exitUnavailable, cause.Error(), expected)
		require.EqualValues(t, 1, callCount.Load())
	}
}

func TestPriorityFlagReachesNode(t *testing.T) {
	methods := make(chan string, 1)
	serveFakeNode(t, &apitest.Node{Intercept: func(method string) error { methods <- method; return nil }})
	for flag, expected := range map[string]string{"--priority": "ProvidePriority", "--priority=false": "Provide"} {
		requireResult(t, runCommand(t, "", "provide", flag, "bafkqaaa"), 0)
		require.Equal(t, expected, <-methods)
	}
}

func TestCARRootsHavePriorityAndCanBeProvidedAlone(t *testing.T) {
	keys, path := apitest.NewKeys(5), filepath.Join(t.TempDir(), "archive.car")
	apitest.WriteCAR(t, path, keys, 10, false)
	node, savedCounts := &apitest.Node{}, make(chan string, 10)
	node.Intercept = func(method string) error {
		savedCounts <- fmt.Sprint(method, " after ", len(node.GetSavedKeys()))
		return nil
	}
	serveFakeNode(t, node)
	requireResult(t, runCommand(t, "", "provide", path), 0, "provided 5 keys (5 new")
	require.Equal(t, []string{"ProvidePriority after 0", "Provide after 1"}, []string{<-savedCounts, <-savedCounts})
	requireResult(t, runCommand(t, "", "sync", "--roots-only", path), 0, "removed 4, unchanged 1")
	requireResult(t, runCommand(t, "", "provide", "--roots-only", path), 0, "provided 1 key (0 new")
	require.Equal(t, keys[:1], node.GetSavedKeys())
}

func TestCommandsTakePathsAndTables(t *testing.T) {
	serveFakeNode(t, apitest.StartAnnouncer(t, nil))
	keys := apitest.NewKeys(2)
	path, longIdentityCID := "/ipfs/"+keys[0].B58String(), "f01550060"+strings.Repeat("ab", 0x60)
	table := "name,cid\na," + keys[1].B58String() + "\nb," + longIdentityCID + "\n"
	requireResult(t, runCommand(t, table, "provide", path, "-"), 0, "2 new", "skipped 1 identity CID", "note: standard input: ignored 1 header line")
	requireResult(t, runCommand(t, "", "status", path, "ipfs://"+keys[1].B58String()), 0)
	requireResult(t, runCommand(t, "", "remove", path+"/a.txt"), exitUsage, "is a path below a CID")
	requireResult(t, runCommand(t, longIdentityCID, "verify", "-"), exitFailure, "skipped 1 identity CID", "no keys to verify")
}
