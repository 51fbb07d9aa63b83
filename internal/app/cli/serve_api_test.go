package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func TestCommandsCallANodeOverTLS(t *testing.T) {
	setServeEnvironment(t)
	certificateFile, keyFile := apitest.WriteCertificate(t, t.TempDir())
	otherCertificateFile, _ := apitest.WriteCertificate(t, t.TempDir())
	t.Setenv("KEYSWEEP_API_TOKEN", "secret")
	node, lines := startNode(t, "--api-tls-cert", certificateFile, "--api-tls-key", keyFile, "--api-add-token", "adder"), apitest.FormatLines(apitest.NewKeys(1))
	hostPort, isHTTPS := strings.CutPrefix(node.api, "https://")
	require.True(t, isHTTPS, node.api)

	requireResult(t, runCommand(t, "", "keys", "--api", node.api), exitUnavailable, "--api-ca")
	requireResult(t, runCommand(t, "", "keys", "--api", node.api, "--api-ca", otherCertificateFile), exitUnavailable, "certificate")
	require.NotZero(t, runCommand(t, "", "keys", "--api", hostPort).exitCode)

	t.Setenv("KEYSWEEP_API", hostPort)
	t.Setenv("KEYSWEEP_API_CA", certificateFile)
	requireResult(t, runCommand(t, lines, "provide", "--wait=1m", "--api-token", "adder"), 0)
	requireResult(t, runCommand(t, lines, "dataset", "add", "a", "-", "--api-token", "adder"), 0)
	requireResult(t, runCommand(t, lines, "remove", "--api-token", "adder"), exitUsage, "can only add keys")
	requireResult(t, runCommand(t, lines, "sync"), 0, "unchanged 1")
	requireResult(t, runCommand(t, "", "keys"), 0, lines)
}

func TestUnusableAccessSettingsAreRefused(t *testing.T) {
	setServeEnvironment(t)
	for commandLine, expected := range map[string]string{
		"serve --api-add-token a":                                  "--api-token must be set",
		"serve --api-add-token a --api-token a":                    "must differ",
		"serve --api-add-token a --api-read-token a --api-token b": "must differ",
		"serve --api-tls-cert absent.pem":                          "must be set together",
		"serve --api-tls-cert absent.pem --api-tls-key absent.pem": "no such file",
		"serve --api https://127.0.0.1:0":                          "requires --api-tls-cert",
		"keys --api-ca /dev/null":                                  "no PEM certificate",
	} {
		requireResult(t, runCommand(t, "", strings.Fields(commandLine)...), exitUsage, expected)
	}
}
