package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/apiclient"
	"github.com/keysweep/keysweep/internal/keyinput"
)

const (
	// directoryConcurrency is how many files are sent at once, so that they share the node's fsyncs.
	directoryConcurrency = 16
	// maxBufferedKeys is the most keys of a file that are sent from memory. A larger file is streamed.
	maxBufferedKeys = 50_000
	// minGuardedRemovals is how many keys the removed datasets may have without --allow-shrink.
	minGuardedRemovals = 1000
)

// directorySync is one run of "dataset sync".
type directorySync struct {
	prefix                                     string
	rootsOnly, allowEmpty, allowShrink, dryRun bool
	client                                     *apiclient.Client
	progress                                   *progress

	mutex sync.Mutex
	// total sums the results. Its Keys is those of the datasets that have a file.
	total                                   keysweep.DatasetResult
	writtenCount, removedCount, failedCount int
}

// carFile is a file with the name and the version of its dataset.
type carFile struct{ path, name, version string }

func newDatasetSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync DIRECTORY",
		Short: "Make each CAR file below a directory a dataset",
		Long: `Make each *.car and *.car.gz file below DIRECTORY a dataset, named by its absolute
path. Only files whose size or modification time has changed are read. Then remove
the datasets below that path that have no file, unless a file could not be read.`,
		Example: `  keysweep dataset sync /srv/cars
  keysweep dataset sync --prefix cars/ /mnt/today`,
		Args: cobra.ExactArgs(1),
	}
	s, flags := new(directorySync), command.Flags()
	flags.StringVar(&s.prefix, "prefix", "", "`text` that replaces the directory's path in the names; every dataset that starts with it needs a file")
	flags.BoolVar(&s.rootsOnly, rootsOnlyFlag, false, "take only the roots of each file, instead of all its blocks")
	flags.BoolVar(&s.allowEmpty, "allow-empty", false, "accept a directory without CAR files, which removes all of its datasets")
	flags.BoolVar(&s.allowShrink, "allow-shrink", false, "accept that the removed datasets have more keys than the others")
	flags.BoolVar(&s.dryRun, "dry-run", false, "list what would be read and removed, and change nothing")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		s.client = client
		return s.syncDirectory(command, args[0])
	})
}

func (s *directorySync) syncDirectory(command *cobra.Command, directory string) error {
	ctx := command.Context()
	files, err := s.listFiles(directory, command.ErrOrStderr())
	if err != nil {
		return exitError{err, exitUsage}
	} else if len(files) == 0 && !s.allowEmpty {
		return fmt.Errorf("%s has no CAR file: %w", directory, exitError{keysweep.ErrSyncEmpty, exitUsage})
	}
	changed, obsolete, err := s.compareDatasets(ctx, files)
	if err != nil {
		return err
	}
	if s.dryRun {
		return printDirectoryPlan(command.OutOrStdout(), changed, obsolete, len(files)-len(changed))
	}
	s.progress = newProgress(command, int64(max(1, len(changed)+len(obsolete))), unitKeys)
	if err = runConcurrently(ctx, changed, s.writeDataset); err == nil {
		err = s.checkRemovals(obsolete, len(files))
	}
	if err == nil {
		err = runConcurrently(ctx, obsolete, s.removeDataset)
	}
	s.progress.clearLine()
	_, printErr := fmt.Fprintf(command.OutOrStdout(), "datasets: %s written, %s removed, %s unchanged; %s\n",
		formatNumber(s.writtenCount), formatNumber(s.removedCount), formatNumber(len(files)-len(changed)), formatDatasetChanges(s.total))
	return errors.Join(err, printErr)
}

// listFiles returns the CAR files below directory, and sets s.prefix unless it is given. It notes other files on notes.
func (s *directorySync) listFiles(directory string, notes io.Writer) (files []carFile, err error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if s.prefix == "" {
		s.prefix = escapeName(strings.TrimSuffix(filepath.ToSlash(absolute), "/") + "/")
	}
	ignoredCount := 0
	// The trailing separator makes the walk follow a link to the directory, and refuse a file.
	root := strings.TrimSuffix(absolute, string(filepath.Separator)) + string(filepath.Separator)
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if !strings.HasSuffix(strings.TrimSuffix(strings.ToLower(path), ".gz"), ".car") {
			ignoredCount++
			return nil
		}
		info, err := os.Stat(path)
		if err != nil {
			return err
		} else if !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file", path)
		}
		version := fmt.Sprintf("%d %s", info.Size(), strconv.FormatInt(info.ModTime().UnixNano(), 36))
		if s.rootsOnly {
			version += " roots"
		}
		files = append(files, carFile{path, s.prefix + escapeName(filepath.ToSlash(strings.TrimPrefix(path, root))), version})
		return nil
	})
	if err == nil && ignoredCount > 0 {
		fmt.Fprintf(notes, "note: ignored %s not named *.car or *.car.gz; links to directories are not followed\n", formatCount(ignoredCount, "file"))
	}
	return files, err
}

// escapeName returns path in Go's escapes, if a dataset's name cannot hold it or it could be mistaken for an escaped one.
func escapeName(path string) string {
	if utf8.ValidString(path) && !strings.ContainsFunc(path, unicode.IsControl) && !strings.Contains(path, `\`) {
		return path
	}
	quoted := strconv.Quote(path)
	return quoted[1 : len(quoted)-1]
}

// compareDatasets returns the files that must be read, and the datasets that have no file.
func (s *directorySync) compareDatasets(ctx context.Context, files []carFile) (changed []carFile, obsolete []keysweep.Dataset, err error) {
	datasets := map[string]keysweep.Dataset{}
	for dataset, err := range s.client.Datasets(ctx, s.prefix) {
		if err != nil {
			return nil, nil, err
		}
		datasets[dataset.Name] = dataset
	}
	for _, file := range files {
		if dataset := datasets[file.name]; dataset.Version != file.version || dataset.Damaged {
			changed = append(changed, file)
		} else {
			s.total.Keys += dataset.Keys
		}
		delete(datasets, file.name)
	}
	return changed, slices.SortedFunc(maps.Values(datasets), func(a, b keysweep.Dataset) int { return strings.Compare(a.Name, b.Name) }), nil
}

func printDirectoryPlan(output io.Writer, changed []carFile, obsolete []keysweep.Dataset, unchangedCount int) error {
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

// checkRemovals returns the reason why the directory may be incomplete.
func (s *directorySync) checkRemovals(obsolete []keysweep.Dataset, fileCount int) error {
	if s.failedCount > 0 {
		return newExitError(exitUsage, "%s could not be read, so no dataset was removed", formatCount(s.failedCount, "file"))
	}
	var keyCount int64
	for _, dataset := range obsolete {
		keyCount += dataset.Keys
	}
	if fileCount > 0 && !s.allowShrink && keyCount > max(s.total.Keys, minGuardedRemovals) {
		return fmt.Errorf("%w: the datasets without a file have %s, and the others %s",
			exitError{keysweep.ErrSyncShrink, exitUsage}, formatCount(keyCount, "key"), formatNumber(s.total.Keys))
	}
	return nil
}

func runConcurrently[T any](ctx context.Context, items []T, run func(context.Context, T) error) error {
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(directoryConcurrency)
	for _, item := range items {
		if workerCtx.Err() != nil {
			break
		}
		workers.Go(func() error { return run(workerCtx, item) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// fileError is an error of one file, which does not end the sync.
type fileError struct{ error }

// writeDataset replaces the dataset of file. If the file cannot be read, it reports that and leaves the dataset as it is.
func (s *directorySync) writeDataset(ctx context.Context, file carFile) error {
	var result keysweep.DatasetResult
	err := retryOverloaded(ctx, time.Hour, s.progress.reportRetry, func() (err error) {
		result, err = s.sendFile(ctx, file)
		return err
	})
	s.progress.addCompleted(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isFileError := errors.AsType[fileError](err); isFileError || errors.Is(err, keysweep.ErrSyncEmpty) || errors.Is(err, keysweep.ErrInvalidName) {
		s.failedCount++
		s.progress.printLine(fmt.Sprintf("error: %s: %v", escapeName(file.path), err))
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", file.name, err)
	}
	s.writtenCount++
	s.addResult(result)
	return nil
}

func (s *directorySync) sendFile(ctx context.Context, file carFile) (result keysweep.DatasetResult, err error) {
	var roots rootList
	keys := func(yield func(multihash.Multihash, error) bool) {
		roots = nil
		for key, err := range keyinput.ReadFile(file.path, keyinput.Options{RootsOnly: s.rootsOnly, OnRoot: roots.addRoot}) {
			if err != nil {
				err = fileError{err}
			}
			if !yield(key, err) {
				return
			}
		}
	}
	var buffered []multihash.Multihash
	for key, err := range keys {
		if buffered = append(buffered, key); err != nil {
			return result, err
		} else if len(buffered) > maxBufferedKeys {
			break
		}
	}
	// A CAR file may have only identity blocks, but a file without any block is probably incomplete.
	options := keysweep.DatasetOptions{Replace: true, Version: file.version, AllowEmpty: len(buffered) > 0}
	if len(buffered) > maxBufferedKeys {
		result, err = s.client.PutDataset(ctx, file.name, keys, options)
	} else {
		result, err = s.client.PutDatasetKeys(ctx, file.name, buffered, options)
	}
	if err == nil && result.Added > 0 && len(roots) > 0 {
		err = s.client.Prioritize(ctx, roots)
	}
	return result, err
}

func (s *directorySync) removeDataset(ctx context.Context, dataset keysweep.Dataset) error {
	result, err := s.client.RemoveDataset(ctx, dataset.Name)
	if err != nil && !errors.Is(err, keysweep.ErrNoDataset) {
		return fmt.Errorf("%s: %w", dataset.Name, err)
	}
	s.progress.addCompleted(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removedCount++
	s.addResult(result)
	return nil
}

// addResult adds result to s.total. The caller holds s.mutex.
func (s *directorySync) addResult(result keysweep.DatasetResult) {
	s.total.Keys += result.Keys
	s.total.Added += result.Added
	s.total.Removed += result.Removed
	s.total.Denied += result.Denied
	s.total.Skipped += result.Skipped
}
