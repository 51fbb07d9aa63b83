package localcluster_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/cli"
	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
	"github.com/keysweep/keysweep/internal/sim/runner"
)

const (
	// clientCommand makes the test binary run the keysweep program with its own standard input.
	clientCommand = "client"
	apiToken      = "test-token"
	waitTimeout   = 2 * time.Minute
)

func TestMain(m *testing.M) {
	if runner.ExitIfChild(); len(os.Args) > 1 && os.Args[1] == clientCommand {
		os.Exit(cli.Main(os.Args[2:], vfs.Default, daemon.DialMember))
	}
	os.Exit(m.Run())
}

type testCluster struct {
	*localcluster.Cluster
	t *testing.T
}

// startCluster starts memberCount members of "keysweep serve arguments", and waits until they have settled.
func startCluster(t *testing.T, bucket localcluster.Bucket, memberCount int, arguments ...string) *testCluster {
	c := &testCluster{&localcluster.Cluster{
		Directory: t.TempDir(), Bucket: bucket, APIToken: apiToken, Arguments: append([]string{"keysweep", "serve", "--gateway-check-period=0"}, arguments...),
	}, t}
	t.Cleanup(func() {
		c.Close()
		logPaths, _ := filepath.Glob(filepath.Join(c.Directory, "*.log"))
		for _, path := range logPaths {
			if content, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s ends with:\n%s", path, content[max(len(content)-20_000, 0):])
			}
		}
	})
	for range memberCount {
		_, err := c.AddMember(t.Context())
		require.NoError(t, err)
	}
	c.waitUntilSettled()
	return c
}

func (c *testCluster) waitUntilSettled() member.ClusterStatus {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	status, err := c.WaitUntilSettled(ctx)
	require.NoError(c.t, err)
	return status
}

func (c *testCluster) listClientVariables() []string {
	return append(append(os.Environ(), c.Bucket.ListVariables()...), "KEYSWEEP_API_TOKEN="+apiToken, "KEYSWEEP_API="+strings.Join(c.ListAPIAddresses(), ","))
}

// runCommand returns the output of a keysweep command, which must have the exit code expectedCode. Its --api is all members.
func (c *testCluster) runCommand(expectedCode int, input string, arguments ...string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], append([]string{clientCommand}, arguments...)...)
	command.Stdin = strings.NewReader(input)
	command.Env = c.listClientVariables()
	output, _ := command.CombinedOutput()
	require.Equal(c.t, expectedCode, command.ProcessState.ExitCode(), "%s", output)
	return string(output)
}
