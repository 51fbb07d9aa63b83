package cli

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/apitest"
	"github.com/keysweep/keysweep/internal/keyinput"
)

func TestProvideReadsArgumentsFilesAndStandardInput(t *testing.T) {
	node, keys := &apitest.Node{}, apitest.NewKeys(batchSize+3)
	serveFakeNode(t, node)
	file := writeFile(t, "cids.txt", apitest.FormatLines(keys[2:]))
	result := runCommand(t, apitest.FormatLines(keys[1:2]), "provide", keys[0].B58String(), "-", file)
	require.Equal(t, commandResult{stdout: "provided 50,003 keys\n"}, result)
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
	node := &apitest.Node{Intercept: func(string) error {
		if callCount.Add(1) <= 2 {
			return keysweep.ErrOverloaded
		}
		return nil
	}}
	serveFakeNode(t, node)
	requireResult(t, runCommand(t, "", "provide", "--retry-timeout=0", "bafkqaaa"), exitUnavailable, "HTTP 429")
	start := time.Now()
	requireResult(t, runCommand(t, "", "provide", "bafkqaaa"), 0, "retrying", "provided 1 key\n")
	require.GreaterOrEqual(t, time.Since(start), time.Second, "Retry-After")
	require.Len(t, node.GetSavedKeys(), 1)
}

func TestPartialBatchIsSentWhileInputIsOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := apitest.NewKeys(2)
		input, inputWriter := io.Pipe()
		go func() { _, _ = io.WriteString(inputWriter, apitest.FormatLines(keys)) }()
		var batches [][]multihash.Multihash
		require.NoError(t, visitBatches(t.Context(), keyinput.Read(input), func(batch []multihash.Multihash) error {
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
			require.Equal(t, 2*batchSize, readCount)
			return context.Canceled
		}), context.Canceled)
	})
}
