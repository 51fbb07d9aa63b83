package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/sim/node"
)

// InterfaceOptions configures TimeInterfaces.
type InterfaceOptions struct {
	// Cores is how many cores the announcer is pinned to. 0 does not pin it.
	Cores int
	// SavedKeys is the size of the store that all timings share. With 0, each starts on an empty store.
	SavedKeys                int
	BatchSizes, CallerCounts []int
	// Duration is how long the callers of one timing start new calls.
	Duration time.Duration
}

// Workload is callers that each provide batches of new keys, one call after the other.
type Workload struct {
	BatchSize   int           `json:"keys_per_call"`
	CallerCount int           `json:"callers"`
	Duration    time.Duration `json:"duration_ns"`
}

// Timing is the result of a Workload on one interface.
type Timing struct {
	Interface string `json:"interface"`
	Workload
	CallCount     int           `json:"calls"`
	KeysPerSecond float64       `json:"keys_per_second"`
	P50           time.Duration `json:"p50_ns"`
	P99           time.Duration `json:"p99_ns"`
	P999          time.Duration `json:"p999_ns"`
}

// TimeInterfaces times durable provides through the library, HTTP and the CLI, on a node that has no peer.
func TimeInterfaces(ctx context.Context, options InterfaceOptions) (timings []Timing, err error) {
	if options.SavedKeys < 0 || slices.Min(slices.Concat([]int{1}, options.BatchSizes, options.CallerCounts)) < 1 {
		return nil, errors.New("keys per call and callers must be positive, and saved keys must not be negative")
	}
	space, err := newWorkspace(options.Cores)
	if err != nil {
		return nil, err
	}
	defer space.Close()
	if err := space.preloadKeys(ctx, options.SavedKeys, func([]multihash.Multihash) {}); err != nil {
		return nil, err
	}
	for _, batchSize := range options.BatchSizes {
		for _, callerCount := range options.CallerCounts {
			for _, name := range []string{"library", "http", "cli"} {
				if options.SavedKeys == 0 {
					_ = os.RemoveAll(space.getDataDir(Keysweep))
				}
				timing, err := space.timeInterface(ctx, name, Workload{batchSize, callerCount, options.Duration})
				if err != nil {
					return nil, fmt.Errorf("time %s with %d callers and %d keys a call: %w", name, callerCount, batchSize, err)
				}
				timing.Interface = name
				timings = append(timings, timing)
			}
		}
	}
	return timings, nil
}

func (w *workspace) timeInterface(ctx context.Context, name string, workload Workload) (timing Timing, err error) {
	if name == "library" {
		process, err := w.startWorker(ctx, name, workerRequest{Library: &libraryConfig{w.getDataDir(Keysweep), workload}})
		if err != nil {
			return timing, err
		}
		<-process.Done()
		return timing, json.Unmarshal([]byte(process.ReadyLine), &timing)
	}
	daemon, err := w.startOfflineDaemon(ctx)
	if err != nil {
		return timing, err
	}
	defer daemon.Terminate(syscall.SIGTERM)
	// A restarted daemon without peers confirms no key until it takes over.
	if _, err := daemon.client.Resume(ctx, keysweep.ResumeOptions{TakeOver: true}); err != nil {
		return timing, err
	}
	if name == "cli" {
		return workload.timeCalls(ctx, daemon.provideWithCLI)
	}
	return workload.timeCalls(ctx, daemon.client.Provide)
}

func (a *announcer) provideWithCLI(ctx context.Context, keys []multihash.Multihash) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	file, err := os.CreateTemp("", "keysweep-bench-keys-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, writeErr := keyinput.WriteLines(file, keyinput.NewStream(keys...))
	command := exec.CommandContext(ctx, executable, node.ProgramCommand, "provide", "--api="+a.apiURL, file.Name())
	_, pipeErr := command.StdinPipe() // A child exits when its standard input closes.
	if err := errors.Join(writeErr, pipeErr, file.Close()); err != nil {
		return err
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

type libraryConfig struct {
	DataDir  string
	Workload Workload
}

// timeLibrary prints the Timing of an Announcer in this process.
func timeLibrary(ctx context.Context, library libraryConfig) error {
	h, err := libp2p.New(libp2p.NoListenAddrs)
	if err != nil {
		return err
	}
	config := keysweep.DefaultConfig()
	config.DataDir, config.BootstrapFunc = library.DataDir, func() []peer.AddrInfo { return nil }
	announcer, err := keysweep.New(h, config)
	if err != nil {
		return err
	}
	timing, err := library.Workload.timeCalls(ctx, func(ctx context.Context, keys []multihash.Multihash) error {
		return announcer.Provide(ctx, keys...)
	})
	if err = errors.Join(err, announcer.Close()); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(timing)
}

func (w Workload) timeCalls(ctx context.Context, provide provideFunc) (Timing, error) {
	latenciesByCaller := make([][]time.Duration, w.CallerCount)
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for caller := range latenciesByCaller {
		group.Go(func() error {
			for {
				keys, callStart := generateKeys(w.BatchSize), time.Now()
				err := provide(ctx, keys)
				latenciesByCaller[caller] = append(latenciesByCaller[caller], time.Since(callStart))
				if err != nil || time.Since(start) >= w.Duration {
					return err
				}
			}
		})
	}
	err := group.Wait()
	elapsed := time.Since(start)
	latencies := slices.Concat(latenciesByCaller...)
	slices.Sort(latencies)
	count := len(latencies)
	return Timing{
		Workload: w, CallCount: count, KeysPerSecond: float64(count*w.BatchSize) / elapsed.Seconds(),
		P50: latencies[count/2], P99: latencies[count*99/100], P999: latencies[count*999/1000],
	}, err
}
