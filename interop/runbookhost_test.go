//go:build deploy

package interop

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const fleetToken = "fleet-token"

// runbookHost is a directory that stands in for a machine with the systemd installation.
type runbookHost struct {
	t                     *testing.T
	rootPath, releasePath string
	// variables are exported to every script.
	variables map[string]string
}

// installHost installs and starts the release with its own unit and config file. settings replace the file's empty bootstrap list.
func installHost(t *testing.T, releasePath, executablePath, settings string) *runbookHost {
	host := &runbookHost{t: t, rootPath: t.TempDir(), releasePath: releasePath, variables: map[string]string{}}
	host.variables["HOST_ROOT"], host.variables["RELEASE"], host.variables["KEYSWEEP_API_TOKEN"] = host.rootPath, releasePath, fleetToken
	unit := readFile(t, filepath.Join(releasePath, "deploy/keysweep.service"))
	host.variables["SERVICE_COMMAND"] = host.relocatePaths(regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(unit)[1])
	host.runScript("mkdir -p /usr/local/bin /etc/keysweep /srv/cars /var/lib/keysweep{,-backups}; install " + executablePath + " /usr/local/bin/keysweep")
	config := readFile(t, filepath.Join(releasePath, "deploy/config.yaml"))
	require.Contains(t, config, "bootstrap: []")
	settings += fmt.Sprintf("\nlisten: %s\napi: 127.0.0.1:0\napi-token: %s", loopbackAddr, fleetToken)
	config = host.relocatePaths(strings.Replace(config, "bootstrap: []", settings, 1))
	require.NoError(t, os.WriteFile(host.relocatePaths("/etc/keysweep/config.yaml"), []byte(config), 0o600))
	t.Cleanup(func() {
		assert.NoError(t, host.newScript(context.Background(), "stop_service KILL").Run())
		if t.Failed() {
			t.Logf("log of the node in %s:\n%s", host.rootPath, readFile(t, filepath.Join(host.rootPath, "stderr")))
		}
	})
	host.runScript("systemctl start keysweep")
	return host
}

func (h *runbookHost) relocatePaths(text string) string {
	return regexp.MustCompile(`/var/lib/|/usr/local/|/etc/keysweep|/srv/|/mnt/`).ReplaceAllString(text, h.rootPath+"$0")
}

func (h *runbookHost) newScript(ctx context.Context, script string) *exec.Cmd {
	prelude, err := filepath.Abs("testdata/host.sh")
	require.NoError(h.t, err)
	command := newCommand(ctx, "bash", "-c", `source "$0"`+"\n"+h.relocatePaths(script), prelude)
	command.Dir, command.WaitDelay = h.rootPath, time.Second
	for name, value := range h.variables {
		command.Env = append(command.Env, name+"="+value)
	}
	return command
}

// checkScript requires that script exits with expectedCode, and returns its output.
func (h *runbookHost) checkScript(t require.TestingT, script string, expectedCode int) string {
	ctx, cancel := context.WithTimeout(h.t.Context(), 3*stepTimeout)
	defer cancel()
	command := h.newScript(ctx, script)
	output, _ := command.CombinedOutput() // The exit code is -1 after any other error.
	require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%s\n%s", script, output)
	h.t.Logf("$ %s\n%s", script, output)
	return strings.TrimSpace(string(output))
}

func (h *runbookHost) runScript(script string) string {
	h.t.Helper()
	return h.checkScript(h.t, script, 0)
}

// waitForOutput repeats script until it exits with expectedCode and its output matches pattern.
func (h *runbookHost) waitForOutput(script string, expectedCode int, pattern string) {
	h.t.Helper()
	waitUntil(h.t, func(c *assert.CollectT) { require.Regexp(c, pattern, h.checkScript(c, script, expectedCode)) })
}

func (h *runbookHost) getAPIAddress() string { return h.runScript(`echo "$KEYSWEEP_API"`) }

func (h *runbookHost) getPeerID() peer.ID {
	id, err := peer.Decode(regexp.MustCompile(` peer=(\S+)`).FindStringSubmatch(readFile(h.t, filepath.Join(h.rootPath, "stdout")))[1])
	require.NoError(h.t, err)
	return id
}

// readRunbook returns the shell blocks of the released runbook with the given heading, which must have blockCount of them.
func (h *runbookHost) readRunbook(heading string, blockCount int) []string {
	return h.readShellBlocks("docs/runbooks.md", heading, blockCount)
}

// readShellBlocks is readRunbook for any page of the release.
func (h *runbookHost) readShellBlocks(page, heading string, blockCount int) (blocks []string) {
	_, section, _ := strings.Cut(readFile(h.t, filepath.Join(h.releasePath, page)), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	require.Len(h.t, blocks, blockCount, heading)
	return blocks
}
