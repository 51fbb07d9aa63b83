package s3

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeTellsWhetherAStalledUploadBlocksItsName(t *testing.T) {
	for name, locksName := range map[string]bool{"locking store": true, "other store": false} {
		t.Run(name, func(t *testing.T) {
			var lock sync.RWMutex
			var requestCount atomic.Int64
			startMock(t, func(w http.ResponseWriter, r *http.Request) {
				if requestCount.Add(1); r.Method == http.MethodGet {
					lock.RLock()
					defer lock.RUnlock()
					w.WriteHeader(http.StatusNotFound)
					return
				} else if locksName {
					lock.Lock()
					defer lock.Unlock()
				}
				_, _ = io.Copy(io.Discard, r.Body)
			}, staticKeys...)
			objects, err := New("http://127.0.0.1:9000/bucket/prefix")
			require.NoError(t, err)
			for range 2 {
				require.Equal(t, locksName, objects.MayBlockDuringUpload(t.Context()))
			}
			require.EqualValues(t, 3, requestCount.Load())
		})
	}
}
