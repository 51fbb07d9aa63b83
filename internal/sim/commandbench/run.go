// Package commandbench times the bulk commands of any keysweep executable against its daemon, and checks the keys that they leave.
// It needs Linux, taskset and dd.
package commandbench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// Options configures Run.
type Options struct {
	Executable  string
	DaemonFlags []string
	// Cores and CommandCores are the cores of the daemon and of the commands, as taskset takes them. Without CommandCores both share Cores.
	Cores, CommandCores string
	Workload            string
	// SavedKeys is how many keys the workload "load" saves, and the others expect.
	SavedKeys int64
	// Keys is the size of the other workloads' inputs.
	Keys            int64
	HasMixedLengths bool
}

// Step is the measurement of one command.
type Step struct {
	Name          string  `json:"step"`
	Seconds       float64 `json:"seconds"`
	KeysPerSecond int64   `json:"keys_per_second"`
	// The CPU times and the device writes are per key.
	DaemonMicros  float64 `json:"daemon_cpu_us"`
	CommandMicros float64 `json:"command_cpu_us"`
	WrittenBytes  int64   `json:"written_bytes"`
	// PeakRSSMiB is since the daemon's start, and DiskBytes is per saved key.
	PeakRSSMiB uint64  `json:"peak_rss_mib"`
	DiskBytes  float64 `json:"disk_bytes"`
}

// runner runs the steps of a workload. After an error, its methods do nothing.
type runner struct {
	ctx context.Context
	generator
	daemon   *daemon
	inputDir string
	report   func(Step)
	// saved is the keys that the daemon must have after the current step.
	saved []span
	err   error
}

// Run reports each step of options.Workload in dataDir. It then kills and restarts the daemon, and fails unless that lists exactly the expected keys.
func Run(ctx context.Context, dataDir string, options Options, report func(Step)) error {
	workload, found := workloads[options.Workload]
	if !found {
		return fmt.Errorf("workload is %q, must be one of %s", options.Workload, strings.Join(ListWorkloads(), ", "))
	} else if options.Keys < 100 || options.SavedKeys < 2*options.Keys {
		return fmt.Errorf("keys is %d, must be from 100 to half of the saved keys (%d)", options.Keys, options.SavedKeys)
	}
	daemon, err := newDaemon(dataDir, options)
	if err != nil {
		return err
	}
	defer daemon.bootstrap.Close()
	if err := daemon.start(ctx); err != nil {
		return err
	}
	defer daemon.kill()
	inputDir, err := os.MkdirTemp("", "keysweep-input")
	if err != nil {
		return err
	}
	defer os.RemoveAll(inputDir)
	r := &runner{ctx: ctx, generator: generator{options.HasMixedLengths}, daemon: daemon, inputDir: inputDir, report: report, saved: []span{{0, options.SavedKeys}}}
	workload(r, options.SavedKeys, options.Keys)
	r.restartDaemon()
	r.checkKeys()
	return r.err
}

// writeList returns the path of a new list of the keys at indexes.
func (r *runner) writeList(name string, indexes iter.Seq[int64]) string {
	path := filepath.Join(r.inputDir, name)
	r.err = errors.Join(r.err, writeFile(path, r.listLines(indexes)))
	return path
}

// writeCARs returns the path of a new directory with a CAR file for each keysPerFile of keys.
func (r *runner) writeCARs(name string, keys span, keysPerFile int64) string {
	directory := filepath.Join(r.inputDir, name)
	for first := keys.first; first < keys.end && r.err == nil; first += keysPerFile {
		r.err = writeFile(filepath.Join(directory, fmt.Sprint(first, ".car")), r.listCARSections(span{first, min(keys.end, first+keysPerFile)}))
	}
	return directory
}

// measureCommand reports the command with arguments, which handles keyCount keys.
func (r *runner) measureCommand(name string, keyCount int64, arguments ...string) {
	command := r.daemon.newCommand(r.ctx, arguments...)
	r.measureStep(name, keyCount, command, func() error {
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

func (r *runner) measureStep(name string, keyCount int64, command *exec.Cmd, run func() error) {
	if r.err != nil {
		return
	}
	before, beforeErr := r.daemon.readUsage()
	start := time.Now()
	runErr := run()
	duration := time.Since(start)
	after, afterErr := r.daemon.readUsage()
	if err := errors.Join(runErr, beforeErr, afterErr); err != nil {
		r.err = fmt.Errorf("%s: %w", name, err)
		return
	}
	var diskBytes, savedCount int64
	r.daemon.visitFiles(func(_ string, size int64) { diskBytes += size })
	for _, keys := range r.saved {
		savedCount += keys.countKeys()
	}
	getMicros := func(cpuTime time.Duration) float64 { return float64(cpuTime.Nanoseconds()/keyCount) / 1000 }
	r.report(Step{
		Name: name, Seconds: roundSeconds(duration), KeysPerSecond: int64(float64(keyCount) / duration.Seconds()),
		DaemonMicros: getMicros(after.cpuTime - before.cpuTime), CommandMicros: getMicros(command.ProcessState.UserTime() + command.ProcessState.SystemTime()),
		WrittenBytes: int64(after.writtenBytes-before.writtenBytes) / keyCount, PeakRSSMiB: after.peakRSSBytes >> 20, DiskBytes: float64(10*diskBytes/savedCount) / 10,
	})
}

func roundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

func (r *runner) restartDaemon() {
	if r.err != nil {
		return
	}
	r.daemon.kill()
	start := time.Now()
	if r.err = r.daemon.start(r.ctx); r.err == nil {
		r.report(Step{Name: "restart", Seconds: roundSeconds(time.Since(start))})
	}
}

// restartCold restarts the daemon with none of its files in the page cache.
func (r *runner) restartCold() {
	r.daemon.kill()
	r.daemon.visitFiles(func(path string, _ int64) {
		r.err = errors.Join(r.err, exec.CommandContext(r.ctx, "dd", "of="+path, "oflag=nocache", "conv=notrunc,fdatasync", "count=0").Run())
	})
	r.restartDaemon()
}

// checkKeys reports "keysweep keys", and fails unless it lists exactly r.saved.
func (r *runner) checkKeys() {
	var expected, listed digest
	for _, keys := range r.saved {
		for line := range r.listLines(keys.listIndexes()) {
			expected.addLine(line[:len(line)-1])
		}
	}
	command := r.daemon.newCommand(r.ctx, "keys")
	r.measureStep("keys", expected.LineCount, command, func() error {
		output, err := command.StdoutPipe()
		if err != nil {
			return err
		} else if err := command.Start(); err != nil {
			return err
		}
		lines := bufio.NewScanner(output)
		for lines.Buffer(make([]byte, 1<<16), 1<<16); lines.Scan(); {
			listed.addLine(lines.Bytes())
		}
		if err := errors.Join(lines.Err(), command.Wait()); err != nil || listed == expected {
			return err
		}
		return fmt.Errorf("the listed keys have the digest %+v, expected %+v", listed, expected)
	})
}
