package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/carsource"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	// maxBufferedKeys is the most keys of a file that are sent from memory. A larger file is streamed.
	maxBufferedKeys = 50_000
	// maxClusterWrites is how many datasets may wait for a cluster at once. Each takes several commit intervals, which all share.
	maxClusterWrites = 750
	// minGuardedRemovals is how many keys a file or the directory may lose without --allow-shrink.
	minGuardedRemovals = 1000
)

// directorySyncOptions is the flags of "dataset sync".
type directorySyncOptions struct {
	prefix                          string
	selection                       keyinput.Selection
	allowEmpty, allowShrink, dryRun bool
}

// directorySync is one pass of "dataset sync".
type directorySync struct {
	directorySyncOptions
	source carsource.Source
	client *apiclient.Client
	// workerCount files are in progress at once. keyBudget bounds their keys in memory, of which one that is being read counts maxBufferedKeys.
	workerCount int
	keyBudget   *semaphore.Weighted
	progress    *progress

	mutex sync.Mutex
	// total sums the results.
	total                                   node.DatasetResult
	writtenCount, removedCount, failedCount int
	pendingRoots                            keyinput.RootList
	isSendingRoots                          bool
}

func newDatasetSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync DIRECTORY|s3://BUCKET/PREFIX",
		Short: "Make each CAR file of a directory or a bucket a dataset",
		Long: `Make each CAR file below a directory or a prefix a dataset, named by its absolute
path or its URL. Only files whose size, modification time or ETag has changed are
read. Then remove the datasets below that path that have no file, unless a file
could not be read. The AWS_* variables select the object store and its credentials.`,
		Example: `  keysweep dataset sync /srv/cars
  keysweep dataset sync --prefix cars/ /mnt/today
  keysweep dataset sync --select entities --watch 1m s3://uploads/cars`,
		Args: cobra.ExactArgs(1),
	}
	var options directorySyncOptions
	flags := command.Flags()
	flags.StringVar(&options.prefix, "prefix", "", "`text` that replaces the directory's path in the names; every dataset that starts with it needs a file")
	addSelectionFlags(command)
	flags.BoolVar(&options.allowEmpty, "allow-empty", false, "accept a directory without CAR files, which removes all of its datasets")
	flags.BoolVar(&options.allowShrink, "allow-shrink", false, "accept that a file or the directory loses most of its keys")
	flags.BoolVar(&options.dryRun, "dry-run", false, "check the files, list what would be written and removed, and change nothing")
	watchDelay := flags.Duration("watch", 0, "repeat the sync this `duration` after each pass, also after a failed one, until interrupted")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		if *watchDelay < 0 {
			return newExitError(exitUsage, "--watch is %v, must be positive", *watchDelay)
		}
		source, err := carsource.Open(args[0])
		if err != nil {
			return exitError{err, exitUsage}
		}
		options.prefix, options.selection = cmp.Or(options.prefix, escapeName(source.GetRoot())), getSelection(command)
		for {
			err := (&directorySync{directorySyncOptions: options, source: source, client: client}).syncDirectory(command, args[0])
			if *watchDelay == 0 || command.Context().Err() != nil {
				return err
			} else if err != nil {
				command.PrintErrln("error:", addClientHint(err))
			}
			select {
			case <-time.After(*watchDelay):
			case <-command.Context().Done():
				return context.Cause(command.Context())
			}
		}
	})
}

func (s *directorySync) syncDirectory(command *cobra.Command, directory string) error {
	ctx := command.Context()
	// A worker that waits for the node reads nothing, so the source stays busy only with more workers than reads.
	s.workerCount = 2 * s.source.GetConcurrency()
	s.keyBudget = semaphore.NewWeighted(int64(s.source.GetConcurrency()+1) * maxBufferedKeys)
	// The datasets are listed first, so that one that is written during the walk is not taken for one without a file.
	datasets, err := s.listDatasets(ctx)
	if err != nil {
		return err
	}
	files, obsolete, err := s.listFiles(ctx, datasets, command.ErrOrStderr())
	if err != nil {
		return exitError{err, exitUsage}
	} else if len(files) == 0 && s.failedCount == 0 && !s.allowEmpty {
		return fmt.Errorf("%s has no CAR file: %w", directory, exitError{node.ErrSyncEmpty, exitUsage})
	}
	var changed []*carFile
	for _, file := range files {
		if file.dataset.Version != s.getDatasetVersion(file) || file.dataset.Damaged {
			changed = append(changed, file)
		}
	}
	if len(changed)+len(obsolete) > s.workerCount && s.isCluster(ctx) {
		s.workerCount = maxClusterWrites
	}
	s.progress = newProgress(command, int64(max(1, len(changed)+len(obsolete))), unitKeys)
	err = s.applyChanges(ctx, files, changed, obsolete)
	s.progress.clearLine()
	if s.dryRun {
		return errors.Join(err, printDirectoryPlan(command.OutOrStdout(), selectFiles(changed, func(file *carFile) bool { return !file.hasFailed }), obsolete, len(files)-len(changed)))
	}
	_, printErr := fmt.Fprintf(command.OutOrStdout(), "datasets: %s written, %s removed, %s unchanged; %s\n",
		formatNumber(s.writtenCount), formatNumber(s.removedCount), formatNumber(len(files)-len(changed)), formatDatasetChanges(s.total))
	return errors.Join(err, printErr)
}

// isCluster returns false after an error, which the next request reports.
func (s *directorySync) isCluster(ctx context.Context) bool {
	stats, _ := s.client.Stats(ctx)
	return stats.Cluster != nil
}

// listDatasets returns the datasets that have s.prefix, by name.
func (s *directorySync) listDatasets(ctx context.Context) (map[string]node.Dataset, error) {
	datasets := map[string]node.Dataset{}
	for dataset, err := range s.client.Datasets(ctx, s.prefix) {
		if err != nil {
			return nil, err
		}
		datasets[dataset.Name] = dataset
	}
	return datasets, nil
}

// applyChanges writes the new files, and then the changed ones that do not shrink their dataset.
// If the guards pass, it then writes the others and removes obsolete, so that a key which has moved between files stays saved.
// Last it repeats the writes for which the node had no room, and writes the deferred new files.
func (s *directorySync) applyChanges(ctx context.Context, files, changed []*carFile, obsolete []node.Dataset) error {
	isShrunk := func(file *carFile) bool { return file.keyCount < file.dataset.Keys }
	isRefused := (*carFile).isRefused
	if err := runConcurrently(ctx, s, selectFiles(changed, func(file *carFile) bool { return file.dataset.Keys > 0 || s.dryRun }), s.countKeys); err != nil {
		return err
	}
	if s.dryRun {
		return errors.Join(s.checkShrinkage(files, obsolete), s.checkFailures())
	}
	isNew := func(file *carFile) bool { return file.dataset.Keys == 0 }
	replaced := slices.DeleteFunc(slices.Clone(changed), isNew)
	deferred, err := s.prepareReplacements(ctx, selectFiles(changed, isNew), replaced)
	if err != nil {
		return err
	}
	shrunk := selectFiles(replaced, isShrunk)
	if err := runConcurrently(ctx, s, slices.DeleteFunc(replaced, isShrunk), s.writeDataset); err != nil {
		return err
	}
	if len(obsolete) > 0 || len(shrunk) > 0 {
		refused := selectFiles(changed, isRefused)
		for _, step := range []func() error{
			func() error { return runConcurrently(ctx, s, refused, s.countKeys) },
			func() error { return s.checkShrinkage(files, obsolete) },
			func() error { return runConcurrently(ctx, s, refused, s.holdSavedKeys) },
			func() error { return runConcurrently(ctx, s, shrunk, s.writeDataset) },
			func() error {
				return runConcurrently(ctx, s, selectFiles(shrunk, isRefused), s.holdSavedKeys)
			},
			func() error { return s.removeDatasets(ctx, obsolete) },
			func() error { return runConcurrently(ctx, s, selectFiles(changed, isRefused), s.writeDataset) },
		} {
			if err := step(); err != nil {
				return errors.Join(err, s.checkFailures())
			}
		}
	}
	if err := runConcurrently(ctx, s, deferred, s.writeDataset); err != nil {
		return err
	}
	if refused := selectFiles(changed, isRefused); len(refused) > 0 {
		return errors.Join(refused[0].refusal, s.checkFailures())
	}
	return s.checkFailures()
}

func selectFiles(files []*carFile, isSelected func(*carFile) bool) []*carFile {
	return slices.DeleteFunc(slices.Clone(files), func(file *carFile) bool { return !isSelected(file) })
}

func printDirectoryPlan(output io.Writer, changed []*carFile, obsolete []node.Dataset, unchangedCount int) error {
	var plan strings.Builder
	for _, file := range changed {
		fmt.Fprintln(&plan, "write", file.name)
	}
	for _, dataset := range obsolete {
		fmt.Fprintln(&plan, "remove", dataset.Name)
	}
	_, err := fmt.Fprintf(output, "%sdry run: would write %s, remove %s, leave unchanged %s\n",
		&plan, formatCount(len(changed), "dataset"), formatNumber(len(obsolete)), formatNumber(unchangedCount))
	return err
}

func (s *directorySync) checkFailures() error {
	if s.failedCount > 0 {
		return newExitError(exitUsage, "%s could not be read, so no dataset was removed", formatCount(s.failedCount, "file"))
	}
	return nil
}

// checkShrinkage fails if the removals and the replacements together drop most keys of the directory.
func (s *directorySync) checkShrinkage(files []*carFile, obsolete []node.Dataset) error {
	var droppedCount, keptCount int64
	for _, file := range files {
		if keptCount += file.keyCount; !s.narrowsSelection(file) {
			droppedCount += max(file.dataset.Keys-file.keyCount, 0)
		}
	}
	if s.failedCount == 0 {
		for _, dataset := range obsolete {
			droppedCount += dataset.Keys
		}
	}
	if len(files) > 0 && !s.allowShrink && droppedCount > getMaxDroppedKeys(keptCount) {
		return fmt.Errorf("%w: the missing files and blocks have %s, and the others %s",
			exitError{node.ErrSyncShrink, exitUsage}, formatCount(droppedCount, "key"), formatNumber(keptCount))
	}
	return nil
}

// getMaxDroppedKeys returns how many keys a file or the directory may lose without --allow-shrink, if keptCount stay.
func getMaxDroppedKeys(keptCount int64) int64 { return max(keptCount, minGuardedRemovals) }

func runConcurrently[T any](ctx context.Context, s *directorySync, items []T, run func(context.Context, T) error) error {
	workers, workerCtx := errgroup.WithContext(ctx)
	var takenCount atomic.Int64
	// A goroutine for each item would grow a new stack for each request.
	for range min(s.workerCount, len(items)) {
		workers.Go(func() (err error) {
			for index := takenCount.Add(1) - 1; err == nil && workerCtx.Err() == nil && index < int64(len(items)); index = takenCount.Add(1) - 1 {
				err = run(workerCtx, items[index])
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// removeDatasets removes those of obsolete that nothing has written since they were listed, unless a file has failed.
func (s *directorySync) removeDatasets(ctx context.Context, obsolete []node.Dataset) error {
	if len(obsolete) == 0 || s.failedCount > 0 {
		return nil
	}
	current, err := s.listDatasets(ctx)
	if err != nil {
		return err
	}
	return runConcurrently(ctx, s, obsolete, func(ctx context.Context, dataset node.Dataset) error {
		defer s.progress.addCompleted(1)
		if file, err := s.findFile(ctx, dataset); file != nil || err != nil || current[dataset.Name] != dataset {
			return err
		}
		return s.removeDataset(ctx, dataset)
	})
}

func (s *directorySync) removeDataset(ctx context.Context, dataset node.Dataset) error {
	result, err := s.client.RemoveDataset(ctx, dataset.Name)
	if err != nil && !errors.Is(err, node.ErrNoDataset) {
		return fmt.Errorf("%s: %w", dataset.Name, err)
	}
	s.mutex.Lock()
	s.removedCount++
	s.addResult(result)
	s.mutex.Unlock()
	// A file that has returned during the request may have been synced by another run, which the removal then undid.
	file, err := s.findFile(ctx, node.Dataset{Name: dataset.Name})
	if file == nil || !keyinput.HasCARExtension(file.Path) {
		return err
	}
	if err := s.writeDataset(ctx, file); err != nil {
		return err
	}
	return file.refusal
}

// addResult adds result to s.total. The caller holds s.mutex.
func (s *directorySync) addResult(result node.DatasetResult) {
	s.total.Added += result.Added
	s.total.Removed += result.Removed
	s.total.Denied += result.Denied
	s.total.Skipped += result.Skipped
}
