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
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/generator"
	"github.com/keysweep/keysweep/internal/sim/report"
)

// suite runs scenarios in child processes, because a process has only one virtual clock.
type suite struct {
	overrides                  []string
	seedRange, outputDirectory string
	jobCount                   int

	// mutex guards output and summary.
	mutex   sync.Mutex
	output  io.Writer
	summary report.Summary
}

func newSuiteCommand() *cobra.Command {
	s := &suite{}
	command := &cobra.Command{
		Use:   "suite [SCENARIO...]",
		Short: "Run written and generated scenarios in parallel, and pool their results",
		Example: `  keysweep-sim suite --seeds 1-100
  keysweep-sim suite virtual/small virtual/slow-link --set seed=7`,
		RunE: s.runAll,
	}
	flags := command.Flags()
	flags.StringVar(&s.seedRange, "seeds", "", "also run the generated scenarios of these seeds, as `FIRST-LAST` or one seed")
	flags.StringArrayVar(&s.overrides, "set", nil, "override a field of every scenario, as `PATH=VALUE`")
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
	for _, name := range names {
		if _, err := loadScenario(name, s.overrides); err != nil {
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
		group.Go(func() error { return s.runOne(groupCtx, name, nil) })
	}
	for seed := firstSeed; seed < firstSeed+seedCount && groupCtx.Err() == nil; seed++ {
		group.Go(func() error {
			content, err := generator.Generate(seed)
			if err != nil {
				return err
			}
			return s.runOne(groupCtx, fmt.Sprint("seed-", seed), content)
		})
	}
	err = group.Wait()
	fmt.Fprint(s.output, s.summary.String())
	if err = cmp.Or(ctx.Err(), err); err == nil && !s.summary.IsPassed() {
		return errFailed
	}
	return err
}

// runOne runs the scenario file content or, if that is nil, the scenario name.
func (s *suite) runOne(ctx context.Context, name string, content []byte) error {
	directory, err := os.MkdirTemp(s.outputDirectory, filepath.Base(name)+"-")
	if err != nil {
		return err
	}
	source, reportPath := name, filepath.Join(directory, "report.json")
	if content != nil {
		source = filepath.Join(directory, "scenario.yaml")
		if err := os.WriteFile(source, content, 0o600); err != nil {
			return err
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.CommandContext(ctx, executable, "run", source, "--quiet", "--json", reportPath, "--work-dir", directory)
	for _, override := range s.overrides {
		child.Args = append(child.Args, "--set", override)
	}
	text, runErr := child.CombinedOutput()
	if ctx.Err() != nil || child.ProcessState == nil {
		return errors.Join(runErr, os.RemoveAll(directory))
	}
	result, err := report.ReadJSON(reportPath)
	if err != nil {
		result = &report.Report{Failures: []string{fmt.Sprint("the run wrote no report: ", runErr)}}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fmt.Fprintln(s.output, s.summary.AddRun(name, result, child.ProcessState.UserTime()+child.ProcessState.SystemTime()))
	if result.Passed {
		return os.RemoveAll(directory)
	}
	fmt.Fprintln(s.output, "    files:", directory)
	return os.WriteFile(filepath.Join(directory, "report.txt"), text, 0o600)
}
