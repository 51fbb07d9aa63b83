package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/keysweep/keysweep/internal/app/carsource"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// carFile is a file with the name of its dataset.
type carFile struct {
	carsource.File
	name string
	// dataset is what the node had before the run, or zero.
	dataset node.Dataset
	// keyCount is how many keys the dataset has after the run, as far as that is known.
	keyCount int64
	// heldKeyCount is the dataset's key count after this run has added the file's saved keys to it, or 0.
	heldKeyCount int64
	hasFailed    bool
	// refusal is the error of the last write, if the node lacked the capacity or the disk space for it.
	refusal error
}

func (s *directorySync) newFile(file carsource.File, dataset node.Dataset) *carFile {
	return &carFile{File: file, name: s.getDatasetName(file.Path), dataset: dataset, keyCount: dataset.Keys}
}

func (s *directorySync) getDatasetName(path string) string { return s.prefix + escapeName(path) }

// getDatasetVersion returns the version of a dataset that has the selected keys of file.
func (s *directorySync) getDatasetVersion(file *carFile) string {
	if s.selection == keyinput.SelectAll {
		return file.Version
	}
	return file.Version + " " + s.selection.String()
}

// narrowsSelection reports whether the run selects fewer blocks than the dataset of file has, which shrinks it on purpose.
func (s *directorySync) narrowsSelection(file *carFile) bool {
	previous := keyinput.SelectAll
	_ = previous.Set(file.dataset.Version[strings.LastIndexByte(file.dataset.Version, ' ')+1:]) // A version of all blocks names no selection.
	return s.selection > previous
}

// listFiles returns the CAR files of the source, and those of datasets whose file is gone. It notes other files and failures on notes.
func (s *directorySync) listFiles(ctx context.Context, datasets map[string]node.Dataset, notes io.Writer) (files []*carFile, obsolete []node.Dataset, err error) {
	unmatched := maps.Clone(datasets)
	reportFailure := func(err error) {
		s.failedCount++
		fmt.Fprintln(notes, "error:", escapeName(err.Error()))
	}
	ignoredCount, err := s.source.ListFiles(ctx, func(file carsource.File, err error) {
		name := s.getDatasetName(file.Path)
		if delete(unmatched, name); err != nil {
			reportFailure(err)
		} else {
			files = append(files, s.newFile(file, datasets[name]))
		}
	})
	if err != nil {
		return nil, nil, err
	} else if ignoredCount > 0 {
		fmt.Fprintf(notes, "note: ignored %s not named *.car or *.piece, with or without .gz, .zst or .bz2; links to directories are not searched for new files\n", formatCount(ignoredCount, "file"))
	}
	// A listing may be cut short or stop at a link, so only a lookup shows that a file is gone.
	err = runConcurrently(ctx, s, slices.Collect(maps.Values(unmatched)), func(ctx context.Context, dataset node.Dataset) error {
		file, err := s.findFile(ctx, dataset)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		switch {
		case err != nil:
			reportFailure(err)
		case file == nil:
			obsolete = append(obsolete, dataset)
		case keyinput.HasCARExtension(file.Path):
			files = append(files, file)
		}
		return nil
	})
	slices.SortFunc(obsolete, func(a, b node.Dataset) int { return strings.Compare(a.Name, b.Name) })
	return files, obsolete, err
}

// findFile returns the file that has the name of dataset. It returns neither a file nor an error only if there is none.
func (s *directorySync) findFile(ctx context.Context, dataset node.Dataset) (*carFile, error) {
	path := strings.TrimPrefix(dataset.Name, s.prefix)
	if unescaped, err := strconv.Unquote(`"` + path + `"`); err == nil {
		path = unescaped
	}
	if s.getDatasetName(path) != dataset.Name {
		return nil, nil
	}
	file, err := s.source.FindFile(ctx, path)
	if file == nil {
		return nil, err
	}
	return s.newFile(*file, dataset), nil
}

// escapeName returns path in Go's escapes, if a dataset's name cannot hold it or it could be mistaken for an escaped one.
func escapeName(path string) string {
	if utf8.ValidString(path) && !strings.ContainsFunc(path, unicode.IsControl) && !strings.Contains(path, `\`) {
		return path
	}
	quoted := strconv.Quote(path)
	return quoted[1 : len(quoted)-1]
}
