// Package carsource lists and reads the CAR files of a directory, or of a prefix in object storage.
package carsource

import (
	"context"
	"strings"

	"github.com/keysweep/keysweep/internal/app/keyinput"
)

// File is one version of a file.
type File struct {
	// Path is relative to the source's root, and separated by slashes.
	Path string
	// Version changes when the content does.
	Version string
	size    int64
}

// Source is a tree of files. It is safe for concurrent use.
type Source interface {
	// GetRoot returns the text that precedes a File.Path in the file's absolute path or URL.
	GetRoot() string
	// GetConcurrency returns how many files are worth reading at once.
	GetConcurrency() int
	// ListFiles calls visit for each file whose name keyinput.HasCARExtension, and counts the others. It calls visit with
	// an error for a file or a subdirectory that it cannot examine, and with that one's path if it is known to be a file.
	ListFiles(ctx context.Context, visit func(File, error)) (ignoredCount int, err error)
	// FindFile returns the current version of the file at path. It returns neither a file nor an error only if there is none.
	FindFile(ctx context.Context, path string) (*File, error)
	// ReadKeys returns the keys of file. They end with an error if the file changes meanwhile.
	ReadKeys(ctx context.Context, file File, options keyinput.Options) keyinput.Stream
}

// Open returns the source at location, which is a directory or s3://BUCKET[/PREFIX].
func Open(location string) (Source, error) {
	if path, isBucket := strings.CutPrefix(location, bucketScheme); isBucket {
		return openBucket(path)
	}
	return openDirectory(location)
}
