package carsource

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/keysweep/keysweep/internal/app/keyinput"
)

// directory is a Source. Its value is an absolute path with a trailing separator, which makes a walk follow a link to the directory, and refuse a file.
type directory string

func openDirectory(path string) (Source, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	root := strings.TrimSuffix(absolute, "/") + "/"
	_, err = os.Stat(root)
	return directory(root), err
}

func (d directory) GetRoot() string { return string(d) }

// GetConcurrency lets enough files share each of the node's fsyncs.
func (directory) GetConcurrency() int { return 16 }

func (d directory) ListFiles(ctx context.Context, visit func(File, error)) (ignoredCount int, err error) {
	err = filepath.WalkDir(string(d), func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil && path == string(d):
			return err
		case err != nil:
			// Only root can read the lost+found of a file system.
			if !errors.Is(err, fs.ErrPermission) || entry.Name() != "lost+found" {
				visit(File{}, err)
			}
		case entry.IsDir():
		case keyinput.HasCARExtension(path):
			relative := strings.TrimPrefix(path, string(d))
			if file, err := d.FindFile(ctx, relative); err != nil {
				visit(File{Path: relative}, err)
			} else if file != nil {
				visit(*file, nil)
			}
		default:
			ignoredCount++
		}
		return ctx.Err()
	})
	return ignoredCount, err
}

func (d directory) FindFile(_ context.Context, path string) (*File, error) {
	if !filepath.IsLocal(path) || filepath.Clean(path) != path {
		return nil, nil
	}
	info, err := os.Stat(string(d) + path)
	switch {
	case isPathAbsent(err):
		return nil, checkLinks(string(d) + path)
	case err != nil || info.IsDir():
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s%s is not a regular file", d, path)
	}
	return &File{Path: path, Version: fmt.Sprintf("%d %s", info.Size(), strconv.FormatInt(info.ModTime().UnixNano(), 36))}, nil
}

func (d directory) ReadKeys(_ context.Context, file File, options keyinput.Options) keyinput.Stream {
	return keyinput.ReadFile(string(d)+file.Path, options)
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
