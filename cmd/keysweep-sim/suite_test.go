package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// smallSuite runs a scenario that passes with a wide margin.
const smallSuite = "suite static --set mode=virtual --set network.peers=5 --set traffic.0.keys=9 "

func requireSuiteResult(t *testing.T, arguments string, expectedExitCode int, expectedOutput string) {
	t.Helper()
	command := newProgram(t, strings.Fields(arguments)...)
	output, _ := command.CombinedOutput()
	require.Contains(t, string(output), expectedOutput)
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s", output)
}

func TestExpectedFailureMustFailAsNamed(t *testing.T) {
	const unmetBound = "--set expect.min_holders.min=21 "
	requireSuiteResult(t, smallSuite+unmetBound+"--expect-failure static=min_holders", 0, "0 defect, 1 known")
	requireSuiteResult(t, smallSuite+unmetBound+"--set duration=1h --expect-failure static=min_holders", exitFailed, "expected only failures that match")
	requireSuiteResult(t, smallSuite+"--expect-failure static=min_holders", exitFailed, "the expected failure passed")
	requireSuiteResult(t, smallSuite+"--expect-failure seed-1=floor", exitError, "with a NAME among the arguments")
	requireSuiteResult(t, "suite seed-2 --set network.peers=5 "+unmetBound+"--expect-failure seed-2=.", 0, "known    seed-2")
}

func TestSkippedIdentityKeysAreNotLost(t *testing.T) {
	requireSuiteResult(t, smallSuite+"--set traffic.0.hashes=[sha2-256,identity]", 0, "1 pass")
}

func TestFailedRunIsPrintedAgainWithItsMargin(t *testing.T) {
	output, _ := newProgram(t, strings.Fields(smallSuite+"--set expect.min_holders.min=10")...).CombinedOutput()
	require.Regexp(t, `\nFailed runs:\ndefect +static .* margin of min_holders -50.0%\n +min_holders is 5, `, string(output))
}
