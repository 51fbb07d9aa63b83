//go:build minio

package failover

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/s3"
)

const (
	accessKey   = "keysweep-test"
	secretKey   = "keysweep-test-secret"
	waitTimeout = 2 * time.Minute
	pollPeriod  = 100 * time.Millisecond
)

var roundCount = flag.Int("rounds", 1, "repetitions of the six failovers and the bucket outage")

func reserveAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startProcess starts a program that ends with the test, which prints its output after a failure.
func startProcess(t *testing.T, name string, args ...string) *exec.Cmd {
	var output bytes.Buffer
	command := exec.Command(name, args...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if stopProcess(command, syscall.SIGKILL); t.Failed() {
			t.Logf("%v:\n%s", command.Args, &output)
		}
	})
	return command
}

func stopProcess(command *exec.Cmd, signal syscall.Signal) {
	_ = command.Process.Signal(signal)
	_ = command.Wait()
}

// cluster is MinIO, an unmodified DHT server and two daemons with one identity.
type cluster struct {
	t                                    *testing.T
	binary, minioDirectory, identityFile string
	minio                                *exec.Cmd
	daemons                              [2]*exec.Cmd
	addresses, directories               [2]string
	records                              *RecordLog
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{t: t, binary: filepath.Join(t.TempDir(), "keysweep"), minioDirectory: t.TempDir(), identityFile: filepath.Join(t.TempDir(), "identity")}
	output, err := exec.Command("go", "build", "-o", c.binary, "../../../cmd/keysweep").CombinedOutput()
	require.NoError(t, err, "%s", output)
	host, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	require.NoError(t, err)
	t.Cleanup(func() { host.Close() })
	c.records = &RecordLog{AnnounceTimeout: waitTimeout, MaxStreamDuration: 20 * time.Second}
	server, err := dht.New(host, dht.Mode(dht.ModeServer), dht.OnRequestHook(c.records.ObserveRequest))
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })

	minioAddress := reserveAddress(t)
	for name, value := range map[string]string{
		"MINIO_ROOT_USER": accessKey, "MINIO_ROOT_PASSWORD": secretKey, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_REGION": "",
		"KEYSWEEP_BUCKET": "http://" + minioAddress + "/test/node", "KEYSWEEP_LEASE": "3s", "KEYSWEEP_IDENTITY_FILE": c.identityFile,
		"KEYSWEEP_BOOTSTRAP": fmt.Sprintf("%s/p2p/%s", host.Addrs()[0], host.ID()), "KEYSWEEP_LISTEN": "/ip4/127.0.0.1/tcp/0",
	} {
		t.Setenv(name, value)
	}
	c.minio = startProcess(t, "minio", "server", "--quiet", "--address", minioAddress, "--certs-dir", t.TempDir(), c.minioDirectory)
	client, err := minio.New(minioAddress, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, "")})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.MakeBucket(t.Context(), "test", minio.MakeBucketOptions{}) == nil }, waitTimeout, pollPeriod)
	for index := range c.daemons {
		c.addresses[index], c.directories[index] = reserveAddress(t), t.TempDir()
	}
	c.startDaemon(0)
	c.waitForRole(0, "owner")
	c.startDaemon(1)
	c.waitForRole(1, "standby")
	return c
}

func (c *cluster) startDaemon(index int, args ...string) {
	c.daemons[index] = startProcess(c.t, c.binary, append([]string{"serve", "--api", c.addresses[index], "--data-dir", c.directories[index]}, args...)...)
}

// runCommand returns the output of a keysweep command, which must have the exit code expectedCode.
func (c *cluster) runCommand(expectedCode int, input string, args ...string) string {
	c.t.Helper()
	command := exec.CommandContext(c.t.Context(), c.binary, args...)
	command.Stdin = strings.NewReader(input)
	output, _ := command.CombinedOutput()
	require.Equal(c.t, expectedCode, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}

func (c *cluster) getStats(index int) keysweep.Stats {
	client, _ := apiclient.New(c.addresses[index], "")
	stats, _ := client.Stats(c.t.Context())
	return stats
}

func (c *cluster) hasRole(index int, role string) bool {
	replication := c.getStats(index).Replication
	return replication != nil && replication.Role == role
}

func (c *cluster) waitForRole(index int, role string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return c.hasRole(index, role) }, waitTimeout, pollPeriod, "node %d is not %s", index, role)
}

// waitForOwner returns the index of the owner, once the other daemon is its standby.
func (c *cluster) waitForOwner() (index int) {
	require.Eventually(c.t, func() bool {
		index = 1 - index
		return c.hasRole(index, "owner") && c.hasRole(1-index, "standby")
	}, waitTimeout, pollPeriod)
	return index
}

func TestMinIOFailoverLosesNoAcknowledgedCall(t *testing.T) {
	c := startCluster(t)
	client, err := apiclient.NewFailover(c.addresses[:], "")
	require.NoError(t, err)
	stop, errs := make(chan struct{}), make(chan error, 1)
	var result Result
	go func() {
		var err error
		result, err = Run(t.Context(), Options{Client: client, Callers: 8, KeysPerCall: 20, KeysPerSecond: 2000, Records: c.records}, stop)
		errs <- err
	}()
	for _, fault := range slices.Repeat([]string{"kill", "pause", "destroy", "stop", "bucket outage", "pause", "kill"}, *roundCount) {
		time.Sleep(time.Second)
		owner := c.waitForOwner()
		switch process := c.daemons[owner]; fault {
		case "pause":
			require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
			c.waitForRole(1-owner, "owner")
			time.Sleep(2 * time.Second)
			require.NoError(t, process.Process.Signal(syscall.SIGCONT))
		case "bucket outage":
			require.NoError(t, c.minio.Process.Signal(syscall.SIGSTOP))
			c.waitForRole(owner, "waiting")
			require.Contains(t, c.runCommand(4, "", "status", "--api", c.addresses[owner], strings.TrimSpace(apitest.FormatLines(apitest.NewKeys(1)))), "lease")
			require.NoError(t, c.minio.Process.Signal(syscall.SIGCONT))
		case "stop":
			stopProcess(process, syscall.SIGTERM)
			require.True(t, process.ProcessState.Success())
			c.startDaemon(owner)
		default:
			if stopProcess(process, syscall.SIGKILL); fault == "destroy" {
				c.directories[owner] = t.TempDir()
			}
			c.waitForRole(1-owner, "owner")
			c.startDaemon(owner)
		}
	}
	owner := c.waitForOwner()
	close(stop)
	require.NoError(t, <-errs)
	t.Logf("%+v", result)
	require.Empty(t, result.Violations)
	require.Zero(t, result.FailedCalls)
	require.Nil(t, c.getStats(owner).Stale)

	identity, err := os.ReadFile(c.identityFile)
	require.NoError(t, err)
	require.NoError(t, fs.WalkDir(os.DirFS(c.minioDirectory), "test", func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(filepath.Join(c.minioDirectory, path))
		require.False(t, bytes.Contains(content, identity[4:36]), "%s holds the private key", path)
		return nil
	}))
}

func TestMinIOOutageRunbook(t *testing.T) {
	c, keys := startCluster(t), apitest.NewKeys(300)
	addresses := strings.Join(c.addresses[:], ",")
	c.runCommand(0, apitest.FormatLines(keys[:200]), "provide", "--api", addresses, "--wait", "1m")
	// The standby gets the ledger, so a failover sends nothing again.
	stopProcess(c.daemons[0], syscall.SIGTERM)
	c.runCommand(0, apitest.FormatLines(keys[:200]), "provide", "--api", addresses, "--wait", "1m")
	require.Less(t, c.getStats(1).Totals.Records, uint64(10))

	stopProcess(c.daemons[1], syscall.SIGKILL)
	c.startDaemon(1, "--bucket", "")
	require.Eventually(t, func() bool { return c.getStats(1).Keys == 200 }, waitTimeout, pollPeriod)
	c.runCommand(0, apitest.FormatLines(keys[200:]), "provide", "--api", c.addresses[1], "--wait", "1m")
	stopProcess(c.daemons[1], syscall.SIGTERM)
	require.Contains(t, c.runCommand(1, "", "serve", "--api", c.addresses[1], "--data-dir", c.directories[1]), "keysweep reseed")
	require.Contains(t, c.runCommand(0, "", "reseed", "--data-dir", c.directories[1]), "300 keys")

	c.startDaemon(0)
	c.runCommand(0, apitest.FormatLines(keys), "provide", "--api", addresses, "--wait", "1m")
	require.EqualValues(t, 300, c.getStats(0).Keys)
	require.Less(t, c.getStats(0).Totals.Records, uint64(10))

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret-key")
	require.Contains(t, c.runCommand(1, "", "serve", "--api", c.addresses[1], "--data-dir", c.directories[1]), "rejects the request")
}

func TestMinIOKeepsTheBucketContract(t *testing.T) {
	startCluster(t)
	objects, err := s3.New(os.Getenv("KEYSWEEP_BUCKET") + "-contract")
	require.NoError(t, err)
	var names []string
	for index := range 20 {
		name := fmt.Sprintf("log/%02d", index)
		var winnerCount atomic.Int64
		var writers sync.WaitGroup
		for writer := range 8 {
			writers.Go(func() {
				// MinIO closes the connection after a refusal, so the next request on it may get no answer.
				assert.Eventually(t, func() bool {
					err := objects.Create(t.Context(), name, []byte{byte(writer)})
					if err == nil {
						winnerCount.Add(1)
					}
					return err == nil || errors.Is(err, bucket.ErrExists)
				}, waitTimeout, time.Millisecond)
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, winnerCount.Load())
		names = append(names, name)
	}
	// A new client has none of the connections that MinIO has closed.
	objects, err = s3.New(os.Getenv("KEYSWEEP_BUCKET") + "-contract")
	require.NoError(t, err)
	require.NoError(t, objects.Delete(t.Context(), append(names[:10:10], "absent")))
	_, err = objects.Get(t.Context(), names[0])
	require.ErrorIs(t, err, bucket.ErrNotFound)
	for after, expected := range map[string][]string{"": names[10:13], names[4]: names[10:13], names[17]: names[18:], names[19]: nil} {
		listed, err := objects.List(t.Context(), "log/", after, 3)
		require.NoError(t, err)
		require.Equal(t, expected, listed)
	}
}

func TestMinIOStalledUploadBlocksItsName(t *testing.T) {
	startCluster(t)
	objects, err := s3.New(os.Getenv("KEYSWEEP_BUCKET") + "-stalled")
	require.NoError(t, err)
	startedAt := time.Now()
	require.True(t, objects.MayBlockDuringUpload(t.Context()))
	require.Greater(t, time.Since(startedAt), 400*time.Millisecond, "the probe has failed before its read timed out")
	names, err := objects.List(t.Context(), "", "", 1)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestMinIOStagedWritesHaveOneWinner(t *testing.T) {
	startCluster(t)
	objects, err := s3.New(os.Getenv("KEYSWEEP_BUCKET") + "-staged")
	require.NoError(t, err)
	createLater := func(ctx context.Context, name string, content []byte) error {
		// These requests make the write coincide with the last request of a staged one.
		for range 3 {
			_, _ = objects.Get(ctx, name)
		}
		return objects.Create(ctx, name, content)
	}
	for index := range 20 {
		name, winners := fmt.Sprintf("log/%02d", index), make(chan byte, 4)
		var writers sync.WaitGroup
		for writer, create := range []func(context.Context, string, []byte) error{objects.CreateStaged, objects.CreateStaged, objects.CreateStaged, createLater} {
			writers.Go(func() {
				assert.Eventually(t, func() bool {
					err := create(t.Context(), name, []byte{byte(writer)})
					if err == nil {
						winners <- byte(writer)
					}
					return err == nil || errors.Is(err, bucket.ErrExists)
				}, waitTimeout, time.Millisecond)
			})
		}
		writers.Wait()
		require.Len(t, winners, 1)
		var content []byte
		require.Eventually(t, func() bool { content, err = objects.Get(t.Context(), name); return err == nil }, waitTimeout, time.Millisecond)
		require.Equal(t, []byte{<-winners}, content)
	}
}
