package filecache

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

type countingFS struct {
	vfs.FS
	openCount atomic.Int64
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := fs.FS.Open(name, options...)
	fs.openCount.Add(1)
	return countedFile{opened, fs}, err
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func TestReadsOutlastEvictions(t *testing.T) {
	const capacity, readerCount, fileCount = 3, 4, 20
	disk := &countingFS{FS: vfs.NewMem()}
	directory := durable.Directory{FS: New(capacity).WrapFS(disk), Path: "/"}
	var files []vfs.File
	for index := range byte(fileCount) {
		require.NoError(t, directory.WriteFile(fmt.Sprint(index), []byte{index}))
		opened, err := directory.FS.Open(directory.Join(fmt.Sprint(index)), vfs.RandomReadsOption)
		require.NoError(t, err)
		files = append(files, opened)
	}
	require.EqualValues(t, capacity, disk.openCount.Load())
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			for step := range 50 * fileCount {
				content := make([]byte, 1)
				_, err := files[step%fileCount].ReadAt(content, 0)
				assert.True(t, err == nil && int(content[0]) == step%fileCount, "step %d read %v: %v", step, content, err)
			}
		})
	}
	readers.Wait()
	require.LessOrEqual(t, disk.openCount.Load(), int64(capacity+readerCount))
	for _, opened := range files {
		require.NoError(t, opened.Close())
	}
	_, err := files[0].Stat()
	require.ErrorIs(t, err, os.ErrClosed)
	require.Zero(t, disk.openCount.Load())
}
