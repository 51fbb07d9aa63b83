package cli

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loadServeSettings returns the settings that serve would take from a config file with content.
func loadServeSettings(t *testing.T, content string) (*serveOptions, error) {
	command, options := buildServeCommand(nil)
	require.NoError(t, command.ParseFlags([]string{"--config", writeFile(t, "config.yaml", content)}))
	if err := applySettings(command); err != nil {
		return nil, err
	}
	return options, completeTokens(command.Flags(), &options.config)
}

func TestTokenInConfigFileIsUsedVerbatimOrRefusedWithoutPrintingIt(t *testing.T) {
	const secret = "Zq9xw"
	tokens := []string{"!!int Zq9xw", "!Zq9xw tail", "&Zq9xw tail", "[Zq9xw]", "{Zq9xw}", "{Zq9xw: a}", "Zq9xw: a", "- Zq9xw", "? Zq9xw", "!<Zq9xw>", "~", "null", ""}
	for character := '!'; character <= '~'; character++ {
		tokens = append(tokens, string(character)+secret, secret+string(character), secret+string(character)+secret)
	}
	for _, token := range tokens {
		for _, content := range []string{"api-token: " + token + "\n", "log-level: info\napi-token: " + token + "\ninterval: 1h\n"} {
			if options, err := loadServeSettings(t, content); err != nil {
				require.NotContains(t, err.Error(), secret, content)
			} else {
				require.Equal(t, token, options.config.APIToken)
				require.NotEmpty(t, token)
			}
		}
	}
	for _, content := range []string{"api-token:Zq9xw", "api-token=Zq9xw", "{api-token:Zq9xw}", `api-token: " "`, "api-token: |\n  Zq9xw\n  tail", "api-read-token: *Zq9xw"} {
		_, err := loadServeSettings(t, content)
		require.Error(t, err, content)
		require.NotContains(t, err.Error(), secret[:3], content)
	}
	for text, expected := range map[string]string{`"*abc"`: "*abc", `'#abc'`: "#abc", `""`: "", "abc # comment": "abc"} {
		options, err := loadServeSettings(t, "api-token: "+text)
		require.NoError(t, err)
		require.Equal(t, expected, options.config.APIToken)
	}
}

func TestNoContentOfConfigFileIsIgnored(t *testing.T) {
	for content, expected := range map[string]string{
		"interval: 1h\n---\ninterval: 2h": "is already set on line 1",
		"interval: 1h\ninterval: 2h":      "is already set on line 1",
		"interval: 1h\n---\ntext":         `line 3: expected "name: value"`,
		"data-dir: #data":                 "is blank",
		"announce-addr: !address":         "is blank",
		"listen: [[first]]":               "is not a plain value",
		"api-read-token: reader":          "--api-token must be set",
	} {
		_, err := loadServeSettings(t, content)
		require.ErrorContains(t, err, expected, content)
	}
	options, err := loadServeSettings(t, "---\nlisten: &addrs [first]\nannounce-addr: *addrs\nbootstrap:\n---\nmax-bandwidth: 500Mbit\nmax-dial-rate: 600/min\n---\n")
	require.NoError(t, err)
	require.Equal(t, []string{"first"}, options.announceAddrs)
	require.EqualValues(t, 62_500_000, options.config.Announcer.MaxBandwidth)
	require.EqualValues(t, 10, options.config.Announcer.MaxDialRate)
}

func TestInvalidNumbersAreExplained(t *testing.T) {
	setServeEnvironment(t)
	for setting, expected := range map[string]string{
		"max-connections=many":                 "expected an integer",
		"max-connections=99999999999999999999": "out of range",
		"max-bandwidth=60Mb":                   "60MB, 57MiB or 500Mbit",
		"max-dial-rate=fast":                   "200/s",
		"interval=1d":                          "expected a duration",
		"allow-new-identity=perhaps":           "expected true or false",
		"listen=/ip4/127.0.0.1/tcp/http":       "invalid port",
	} {
		t.Run(setting, func(t *testing.T) {
			t.Setenv("KEYSWEEP_LISTEN", "")
			for _, argument := range []string{"--" + setting, "--config=" + writeFile(t, "config.yaml", strings.Replace(setting, "=", ": ", 1))} {
				result := runCommand(t, "", "serve", argument)
				requireResult(t, result, exitUsage, expected)
				require.NotContains(t, result.stderr, "strconv")
			}
		})
	}
}

func TestServeLogsSourcesOfSettingsAndNewIdentity(t *testing.T) {
	setServeEnvironment(t)
	path := writeFile(t, "config.yaml", "api: 127.0.0.1:1\napi-token: Zq9xw-write\napi-read-token: Zq9xw-read\n")
	node := startNode(t, "--config", path, "--interval=1h")
	requireResult(t, runCommand(t, "", "keys", "--api", node.api, "--api-token=Zq9xw-read"), 0)
	requireResult(t, runCommand(t, "bafkqaaa", "remove", "--api", node.api, "--api-token=Zq9xw-read"), exitUsage, "read-only")
	requireResult(t, node.stop(), 0, "name=api value=127.0.0.1:0 source=KEYSWEEP_API", "name=interval value=1h0m0s source=--interval",
		`ignored="api (`+path+`:1)" by=KEYSWEEP_API`, "generated a new identity")
	require.NotContains(t, node.log.String(), "Zq9xw")
	require.NotContains(t, node.log.String(), "can read a command line")
	restarted := startNode(t, "--api-token=Zq9xw").stop()
	require.NotContains(t, restarted.stderr, "new identity")
	require.Contains(t, restarted.stderr, "can read a command line")
}

// reloadSettings replaces the config file at path, sends SIGHUP, and waits until log has expected.
func reloadSettings(t *testing.T, log *lockedBuffer, path, content, expected string) {
	t.Helper()
	offset := len(log.String())
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
	require.Eventually(t, func() bool { return strings.Contains(log.String()[offset:], expected) }, time.Minute, time.Millisecond)
}

func TestSIGHUPReloadsValidFileOnly(t *testing.T) {
	setServeEnvironment(t)
	path := writeFile(t, "config.yaml", "")
	node := startNode(t, "--config", path, "--announce-addr", loopbackMultiaddr+"1", "--max-dial-rate=600/min")
	isDebugLogged := func() bool {
		offset := len(node.log.String())
		requireResult(t, runCommand(t, "", "backup", "--api", node.api, t.TempDir()), exitUsage)
		return strings.Contains(node.log.String()[offset:], "request failed")
	}
	reloadSettings(t, node.log, path, "log-level: debug\nmax-connections: 0", "max-connections ("+path+":2) is 0")
	require.False(t, isDebugLogged())
	reloadSettings(t, node.log, path, "log-level: debug\ninterval: 1h\nmax-connections: 64\nmax-bandwidth: 1MB\nmax-dial-rate: 1", "settings reloaded")
	require.Contains(t, node.log.String(), "max-dial-rate=10 ", "the flag still overrides the file")
	stats := runCommand(t, "", "stats", "--json", "--api", node.api)
	requireResult(t, stats, 0, `"max_connections":64,`)
	require.NotContains(t, stats.stdout, `"capacity_keys":-1`)
	require.True(t, isDebugLogged())
	require.Equal(t, 1, strings.Count(node.log.String(), "only after a restart"))
	require.Contains(t, node.log.String(), `setting="interval (`+path)
	reloadSettings(t, node.log, path, "", "settings reloaded")
	requireResult(t, runCommand(t, "", "stats", "--json", "--api", node.api), 0, `"max_connections":512,`)
}

func TestPeerReloadsLogLevelOnSIGHUP(t *testing.T) {
	path := writeFile(t, "config.yaml", "log-level: error")
	running := startPeer(t, t.TempDir(), loopbackMultiaddr, "--config", path)
	reloadSettings(t, running.log, path, "log-level: loud", "reload failed")
	reloadSettings(t, running.log, path, "log-level: info", "settings reloaded")
}
