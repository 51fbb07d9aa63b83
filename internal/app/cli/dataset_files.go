package cli

import (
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
	"syscall"
	"unicode"
	"unicode/utf8"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// carFile is a file with the name and the version of its dataset.
type carFile struct {
	path, name, version string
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

// setRoot sets s.root, and s.prefix unless it is given.
func (s *directorySync) setRoot(directory string) error {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if s.prefix == "" {
		s.prefix = escapeName(strings.TrimSuffix(filepath.ToSlash(absolute), "/") + "/")
	}
	// The trailing separator makes the walk follow a link to the directory, and refuse a file.
	s.root = strings.TrimSuffix(absolute, string(filepath.Separator)) + string(filepath.Separator)
	_, err = os.Stat(s.root)
	return err
}

// listFiles returns the CAR files below s.root, and those of datasets whose file is gone. It notes other files and failures on notes.
func (s *directorySync) listFiles(datasets map[string]node.Dataset, notes io.Writer) (files []*carFile, obsolete []node.Dataset, err error) {
	unmatched, ignoredCount := maps.Clone(datasets), 0
	addFile := func(file *carFile, err error) {
		if err != nil {
			s.failedCount++
			fmt.Fprintln(notes, "error:", escapeName(err.Error()))
		} else if file != nil && keyinput.HasCARExtension(file.path) {
			files = append(files, file)
		}
	}
	err = filepath.WalkDir(s.root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil && path == s.root:
			return err
		case err != nil:
			// Only root can read the lost+found of a file system.
			if !errors.Is(err, fs.ErrPermission) || entry.Name() != "lost+found" {
				addFile(nil, err)
			}
		case entry.IsDir():
		case keyinput.HasCARExtension(path):
			name := s.getDatasetName(path)
			delete(unmatched, name)
			addFile(s.statFile(path, datasets[name]))
		default:
			ignoredCount++
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	} else if ignoredCount > 0 {
		fmt.Fprintf(notes, "note: ignored %s not named *.car or *.car.gz; links to directories are not searched for new files\n", formatCount(ignoredCount, "file"))
	}
	for _, name := range slices.Sorted(maps.Keys(unmatched)) {
		file, err := s.findFile(unmatched[name])
		if addFile(file, err); file == nil && err == nil {
			obsolete = append(obsolete, unmatched[name])
		}
	}
	return files, obsolete, nil
}

func (s *directorySync) getDatasetName(path string) string {
	return s.prefix + escapeName(filepath.ToSlash(strings.TrimPrefix(path, s.root)))
}

// findFile returns the file that has the name of dataset. It returns neither a file nor an error only if there is none.
func (s *directorySync) findFile(dataset node.Dataset) (*carFile, error) {
	relative := strings.TrimPrefix(dataset.Name, s.prefix)
	if unescaped, err := strconv.Unquote(`"` + relative + `"`); err == nil {
		relative = unescaped
	}
	if !filepath.IsLocal(relative) || filepath.Clean(relative) != relative || s.getDatasetName(s.root+relative) != dataset.Name {
		return nil, nil
	}
	return s.statFile(s.root+relative, dataset)
}

// statFile is findFile for a known path.
func (s *directorySync) statFile(path string, dataset node.Dataset) (*carFile, error) {
	info, err := os.Stat(path)
	switch {
	case isPathAbsent(err):
		return nil, checkLinks(path)
	case err != nil || info.IsDir():
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	version := fmt.Sprintf("%d %s", info.Size(), strconv.FormatInt(info.ModTime().UnixNano(), 36))
	if s.rootsOnly {
		version += rootsVersionSuffix
	}
	return &carFile{path: path, name: s.getDatasetName(path), version: version, dataset: dataset, keyCount: dataset.Keys}, nil
}

func isPathAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG)
}

// checkLinks fails if the absent path leads through a link without a target, as to a disk that is not mounted.
func checkLinks(path string) error {
	if _, err := os.Lstat(path); isPathAbsent(err) {
		return checkLinks(filepath.Dir(path))
	}
	_, err := os.Stat(path)
	return err
}

// escapeName returns path in Go's escapes, if a dataset's name cannot hold it or it could be mistaken for an escaped one.
func escapeName(path string) string {
	if utf8.ValidString(path) && !strings.ContainsFunc(path, unicode.IsControl) && !strings.Contains(path, `\`) {
		return path
	}
	quoted := strconv.Quote(path)
	return quoted[1 : len(quoted)-1]
}
