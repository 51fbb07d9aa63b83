package cli

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnitRestartsAfterCrashOfTheRuntime(t *testing.T) {
	const crashVariable = "TEST_CRASH"
	if os.Getenv(crashVariable) != "" {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}))
		panic("injected crash")
	}
	unit, err := os.ReadFile("../../../deploy/keysweep.service")
	require.NoError(t, err)
	listValues := func(setting string) (values []string) {
		for _, match := range regexp.MustCompile(`(?m)^`+setting+`=(.*)$`).FindAllStringSubmatch(string(unit), -1) {
			values = append(values, strings.Fields(match[1])...)
		}
		return values
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(listValues("Environment"), crashVariable+"=1")
	output, _ := command.CombinedOutput()
	require.Contains(t, string(output), "injected crash")
	require.NotContains(t, listValues("RestartPreventExitStatus"), strconv.Itoa(command.ProcessState.ExitCode()))
}
