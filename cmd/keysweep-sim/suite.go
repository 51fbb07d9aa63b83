package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/generator"
	"github.com/keysweep/keysweep/internal/sim/report"
)

const (
	// seedPrefix and a seed name a generated scenario.
	seedPrefix = "seed-"
	// maxExpectedFailureRuns is how often in a row an expected failure must pass to count as fixed. Two runs of a scenario differ in their goroutines' order.
	maxExpectedFailureRuns = 3
)

// suite runs scenarios in child processes, because a process has only one virtual clock.
type suite struct {
	overrides, expectations    []string
	seedRange, outputDirectory string
	jobCount                   int
	// expectedFailures maps a scenario's name to the pattern of its failures.
	expectedFailures map[string]*regexp.Regexp

	// mutex guards the fields below.
	mutex   sync.Mutex
	output  io.Writer
	summary report.Summary
	// defects is the output of the runs whose result was not as expected.
	defects []string
}

func newSuiteCommand() *cobra.Command {
	s := &suite{}
	command := &cobra.Command{
		Use:   "suite [SCENARIO...]",
		Short: "Run written and generated scenarios in parallel, and pool their results",
		Example: `  keysweep-sim suite --seeds 1-100
  keysweep-sim suite virtual/small virtual/slow-link --set seed=7
  keysweep-sim suite seed-249 seed-10536 --expect-failure seed-10536=floor`,
		RunE: s.runAll,
	}
	flags := command.Flags()
	flags.StringVar(&s.seedRange, "seeds", "", "also run the generated scenarios of these seeds, as `FIRST-LAST` or one seed")
	flags.StringArrayVar(&s.overrides, "set", nil, "override a field of every scenario, as `PATH=VALUE`")
	flags.StringArrayVar(&s.expectations, "expect-failure", nil, "require that a named scenario fails, and that each failure matches a regular expression, as `NAME=PATTERN`")
	flags.StringVar(&s.outputDirectory, "output-dir", "failures", "keep the scenario file, the reports and the logs of each failing run in this `directory`")
	flags.IntVarP(&s.jobCount, "jobs", "j", runtime.GOMAXPROCS(0), "run this many scenarios at once")
	return command
}

// parseSeedRange returns the first seed and the number of seeds.
func parseSeedRange(text string) (first, count uint64, err error) {
	if text == "" {
		return 0, 0, nil
	}
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	if firstErr != nil || lastErr != nil || last < first {
		return 0, 0, fmt.Errorf("--seeds is %q, must be a seed or an ascending range such as 1-100", text)
	}
	return first, last - first + 1, nil
}

// parseExpectedFailures parses the values of --expect-failure, each of which must refer to one of names.
func parseExpectedFailures(expectations, names []string) (map[string]*regexp.Regexp, error) {
	patterns := map[string]*regexp.Regexp{}
	for _, expectation := range expectations {
		name, pattern, _ := strings.Cut(expectation, "=")
		if !slices.Contains(names, name) || pattern == "" {
			return nil, fmt.Errorf("--expect-failure is %q, must be NAME=PATTERN, with a NAME among the arguments", expectation)
		}
		var err error
		if patterns[name], err = regexp.Compile(pattern); err != nil {
			return nil, fmt.Errorf("--expect-failure is %q: %w", expectation, err)
		}
	}
	return patterns, nil
}

// parseSeedName returns the seed of a name such as "seed-7".
func parseSeedName(name string) (seed uint64, isGenerated bool) {
	text, hasPrefix := strings.CutPrefix(name, seedPrefix)
	seed, err := strconv.ParseUint(text, 10, 63)
	return seed, hasPrefix && err == nil
}

func (s *suite) runAll(command *cobra.Command, names []string) error {
	firstSeed, seedCount, err := parseSeedRange(s.seedRange)
	switch {
	case err != nil:
		return err
	case s.jobCount < 1:
		return fmt.Errorf("--jobs is %d, must be at least 1", s.jobCount)
	case seedCount == 0 && len(names) == 0:
		return errors.New("name at least one scenario, or set --seeds")
	}
	if s.expectedFailures, err = parseExpectedFailures(s.expectations, names); err != nil {
		return err
	}
	for _, name := range names {
		if _, isGenerated := parseSeedName(name); isGenerated {
			continue
		} else if _, err := loadScenario(name, s.overrides); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(s.outputDirectory, 0o700); err != nil {
		return err
	}
	ctx := command.Context()
	s.output = command.OutOrStdout()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(s.jobCount)
	for _, name := range names {
		group.Go(func() error { return s.judgeScenario(groupCtx, name) })
	}
	for seed := firstSeed; seed < firstSeed+seedCount && groupCtx.Err() == nil; seed++ {
		group.Go(func() error { return s.judgeScenario(groupCtx, fmt.Sprint(seedPrefix, seed)) })
	}
	err = group.Wait()
	if len(s.defects) > 0 {
		fmt.Fprintf(s.output, "\nFailed runs:\n%s\n", strings.Join(s.defects, "\n"))
	}
	fmt.Fprint(s.output, s.summary.String())
	if err = cmp.Or(ctx.Err(), err); err == nil && !s.summary.IsPassed() {
		return errFailed
	}
	return err
}

// judgeScenario runs the scenario name, and adds its result to the summary.
func (s *suite) judgeScenario(ctx context.Context, name string) error {
	pattern := s.expectedFailures[name]
	var cpuTime time.Duration
	for runCount := 1; ; runCount++ {
		directory, err := os.MkdirTemp(s.outputDirectory, filepath.Base(name)+"-")
		if err != nil {
			return err
		}
		result, runTime, err := s.runOne(ctx, name, directory)
		if result == nil {
			return errors.Join(err, os.RemoveAll(directory))
		}
		cpuTime += runTime
		isRepeated := pattern != nil && result.Passed && runCount < maxExpectedFailureRuns
		if isRepeated || s.recordResult(name, result, cpuTime, directory) {
			err = os.RemoveAll(directory)
		}
		if !isRepeated || err != nil {
			return err
		}
	}
}

// recordResult prints result, and directory unless the result is as expected.
func (s *suite) recordResult(name string, result *report.Report, cpuTime time.Duration, directory string) (isExpected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var line string
	if pattern := s.expectedFailures[name]; pattern != nil {
		line, isExpected = s.summary.AddExpectedFailure(name, result, cpuTime, pattern)
	} else {
		line, isExpected = s.summary.AddRun(name, result, cpuTime), result.Passed
	}
	if !isExpected {
		for _, example := range result.ListViolationExamples() {
			line += "\n      " + example
		}
		line += "\n    files: " + directory
		s.defects = append(s.defects, line)
	}
	fmt.Fprintln(s.output, line)
	return isExpected
}

// runOne runs the scenario name with its files in directory. result is nil if the run did not start or ctx has ended.
func (s *suite) runOne(ctx context.Context, name, directory string) (result *report.Report, cpuTime time.Duration, err error) {
	source, reportPath := name, filepath.Join(directory, "report.json")
	if seed, isGenerated := parseSeedName(name); isGenerated {
		content, err := generator.Generate(seed)
		if err != nil {
			return nil, 0, err
		}
		source = filepath.Join(directory, "scenario.yaml")
		if err := os.WriteFile(source, content, 0o600); err != nil {
			return nil, 0, err
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, 0, err
	}
	child := exec.CommandContext(ctx, executable, "run", source, "--quiet", "--json", reportPath, "--work-dir", directory)
	// The heaps are small, and collecting them less often saves a tenth of the CPU time.
	child.Env = append([]string{"GOGC=400"}, os.Environ()...)
	for _, override := range s.overrides {
		child.Args = append(child.Args, "--set", override)
	}
	text, runErr := child.CombinedOutput()
	if ctx.Err() != nil || child.ProcessState == nil {
		return nil, 0, runErr
	}
	if result, err = report.ReadJSON(reportPath); err != nil {
		result = &report.Report{Failures: []string{fmt.Sprint("the run wrote no report: ", runErr)}}
	}
	if err := os.WriteFile(filepath.Join(directory, "report.txt"), text, 0o600); err != nil {
		return nil, 0, err
	}
	return result, child.ProcessState.UserTime() + child.ProcessState.SystemTime(), nil
}
