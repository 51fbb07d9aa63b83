package cli

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

const bucketURL = "s3://" + apitest.BucketName + "/cars"

func newBucketFixture(t *testing.T) (*directoryFixture, *apitest.ObjectStore) {
	f, store := newDirectoryFixture(t), apitest.StartObjectStore(t)
	f.directory = store.Directory
	return f, store
}

func TestBucketSyncReadsOnlyChangedObjects(t *testing.T) {
	f, store := newBucketFixture(t)
	keys := apitest.NewKeys(40)
	f.writeCAR("cars/a b+ü.car", keys[:10])
	removedPath := f.writeCAR("cars/2027/b.car", keys[10:20])
	f.writeCAR("cars-old/c.car", keys[30:])
	requireResult(t, runCommand(t, "", "dataset", "sync", bucketURL), 0, "2 written")
	requireResult(t, runCommand(t, "", "dataset", "list"), 0, "10\t"+bucketURL+"/a b+ü.car")

	readCount := store.ReadCount.Load()
	require.EqualValues(t, 2, readCount+store.LookupCount.Load(), "a new object costs one request")
	requireResult(t, runCommand(t, "", "dataset", "sync", bucketURL+"/"), 0, "2 unchanged")
	require.Equal(t, readCount, store.ReadCount.Load())

	f.writeCAR("cars/a b+ü.car", keys[20:30])
	require.NoError(t, os.Remove(removedPath))
	requireResult(t, runCommand(t, "", "dataset", "sync", bucketURL), 0, "1 written, 1 removed")
	requireSavedKeys(t, keys[20:30])
}

func TestIncompleteBucketListingRemovesNothing(t *testing.T) {
	f, store := newBucketFixture(t)
	keys := apitest.NewKeys(20)
	f.writeCAR("cars/a.car", keys[:10])
	f.writeCAR("cars/b.car", keys[10:])
	requireResult(t, runCommand(t, "", "dataset", "sync", bucketURL), 0)

	store.IsListingCutShort.Store(true)
	requireResult(t, runCommand(t, "", "dataset", "sync", bucketURL), 0, "0 removed, 2 unchanged")
	store.IsListingCutShort.Store(false)
	store.IsListingRefused.Store(true)
	requireResult(t, runCommand(t, "", "dataset", "sync", bucketURL), exitUsage, "list "+bucketURL)
	requireSavedKeys(t, keys)
}

func TestWatchContinuesAfterAFailedPass(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(10)
	staged := f.writeCAR("a.staged", keys)
	// The first pass finds no file, and the second finds this one.
	f.hooks.Store(http.MethodGet, func() {
		f.hooks.Store(http.MethodGet, func() { _ = os.Rename(staged, filepath.Join(f.directory, "a.car")) })
	})
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan commandResult)
	go func() {
		results <- runWithStreams(ctx, strings.NewReader(""), io.Discard, "dataset", "sync", "--watch", "10ms", f.directory)
	}()
	require.Eventually(t, func() bool { return f.Stats().Datasets == 1 }, time.Minute, time.Millisecond)
	cancel()
	requireResult(t, <-results, exitInterrupted, "has no CAR file")
}

func TestShardWithoutRootsBlocksNoRemoval(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(20)
	f.writeCAR("last.car", keys[:5])
	removedPath := f.writeCAR("removed.car", keys[5:10])
	var shard bytes.Buffer
	writer, err := storage.NewWritable(&shard, nil, car.WriteAsCarV1(true))
	require.NoError(t, err)
	require.NoError(t, writer.Put(t.Context(), string(keys[10]), []byte("block")))
	shardPath := filepath.Join(f.directory, "shard.car")
	require.NoError(t, os.WriteFile(shardPath, shard.Bytes(), 0o600))
	requireResult(t, f.syncDirectory("--select", "roots"), 0, "3 written")

	require.NoError(t, os.Remove(removedPath))
	requireResult(t, f.syncDirectory("--select", "roots"), 0, "0 written, 1 removed")
	requireResult(t, runCommand(t, "", "sync", "--select", "roots", shardPath, filepath.Join(f.directory, "last.car")), 0)
	requireSavedKeys(t, keys[:1])
}

func TestDatasetRouteTakesACARBody(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(10)
	putFile := func(query string, content []byte) int {
		request, err := http.NewRequest(http.MethodPut, os.Getenv("KEYSWEEP_API")+"/v1/dataset?name=a"+query, bytes.NewReader(content))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	content, err := os.ReadFile(f.writeCAR("a.car", keys))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, putFile("", content))

	// The root is the first block, and each block has 38 bytes.
	withoutRoot := append(bytes.Clone(content[:len(content)-10*38]), content[len(content)-9*38:]...)
	require.Equal(t, http.StatusBadRequest, putFile("", content[:len(content)-1]))
	require.Equal(t, http.StatusBadRequest, putFile("&select=some", content))
	require.Equal(t, http.StatusUnprocessableEntity, putFile("", withoutRoot))
	requireSavedKeys(t, keys)

	require.Equal(t, http.StatusOK, putFile("&allow_shrink=true", withoutRoot))
	requireSavedKeys(t, keys[1:])
	require.Equal(t, http.StatusOK, putFile("&select=roots", content))
	requireSavedKeys(t, keys[:1])
}
