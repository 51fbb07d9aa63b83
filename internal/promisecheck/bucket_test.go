//go:build promisecheck

package promisecheck

import (
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const bucketUser, bucketPassword = "promisecheck", "promisecheck-secret"

// startBucket starts MinIO, and returns its process and the URL of a prefix.
func startBucket(t *testing.T) (*os.Process, string) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on PATH")
	}
	listener, err := net.Listen("tcp", "127.3.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	directory, url := t.TempDir(), "http://"+listener.Addr().String()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "test"), 0o700))
	command := exec.Command("minio", "server", "--address", listener.Addr().String(), directory)
	command.Env = append(os.Environ(), "MINIO_ROOT_USER="+bucketUser, "MINIO_ROOT_PASSWORD="+bucketPassword, "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
	})
	waitUntil(t, time.Minute, "MinIO", func() bool {
		response, err := httpClient.Get(url + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return command.Process, url + "/test/node"
}

func waitForOwner(t *testing.T, daemons []*daemon) (owner *daemon) {
	waitUntil(t, 2*time.Minute, "an owner", func() bool {
		for _, owner = range daemons {
			if status, _ := owner.sendRequest(http.MethodGet, "/readyz"); status == http.StatusOK {
				return true
			}
		}
		return false
	})
	return owner
}

func TestBucketLosesNoAcknowledgedCall(t *testing.T) {
	t.Parallel()
	const lease = 5 * time.Second
	bucket, url := startBucket(t)
	n := startNetwork(t, 22, defaultTTL, false)
	flags := []string{"--bucket", url, "--lease", lease.String(), "--identity-file", filepath.Join(t.TempDir(), "identity")}
	daemons := []*daemon{startDaemon(t, n, flags...)}
	waitForOwner(t, daemons)
	daemons = append(daemons, startDaemon(t, n, flags...))
	oldDisk := filepath.Join(t.TempDir(), "old")
	replaceDisk := func(d *daemon, source string) {
		d.stop(syscall.SIGKILL)
		if require.NoError(t, os.RemoveAll(d.dataDir)); source != "" {
			require.NoError(t, os.CopyFS(d.dataDir, os.DirFS(source)))
		}
	}
	faults := []func(owner *daemon){
		func(owner *daemon) {
			owner.stop(syscall.SIGKILL)
			require.NoError(t, os.RemoveAll(oldDisk))
			require.NoError(t, os.CopyFS(oldDisk, os.DirFS(owner.dataDir)))
		},
		func(owner *daemon) { owner.pause(2 * lease) },
		func(owner *daemon) { replaceDisk(owner, "") },
		func(owner *daemon) { owner.stop(syscall.SIGTERM) },
		func(*daemon) {
			require.NoError(t, bucket.Signal(syscall.SIGSTOP))
			time.Sleep(2 * lease)
			require.NoError(t, bucket.Signal(syscall.SIGCONT))
		},
		func(*daemon) {
			replaceDisk(daemons[0], oldDisk)
			replaceDisk(daemons[1], "")
		},
	}
	checkHolds(t, n, daemons, func() {
		for index := range 2 * len(faults) {
			waitForOwner(t, daemons)
			time.Sleep(3 * time.Second)
			faults[index%len(faults)](waitForOwner(t, daemons))
			for _, d := range daemons {
				if d.pid.Load() == 0 {
					d.start()
				}
			}
		}
		waitForOwner(t, daemons)
		time.Sleep(lease)
	})
}
