package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"sync"

	"github.com/ipfs/go-datastore"
	datastoresync "github.com/ipfs/go-datastore/sync"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

const (
	valuesDirectoryName = "values"
	// maxValueCount bounds the disk space that peers can fill. An IPNS record has at most 10 KiB.
	maxValueCount = 1 << 16
)

// valueStore holds a lookup peer's IPNS and public-key records, and so the witnesses of
// nodes. It serves them from memory, and keeps each in a file whose name is its escaped key.
type valueStore struct {
	datastore.Datastore
	directory durable.Directory
	// mutex serializes the writes to directory, and guards valueCount.
	mutex      sync.Mutex
	valueCount int
}

// openValueStore loads the values in directory, which the first Put creates. The DHT discards a damaged record.
func openValueStore(ctx context.Context, directory durable.Directory, logger *slog.Logger) (*valueStore, error) {
	names, err := directory.FS.List(directory.Path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("list value store: %w", err)
	}
	s := &valueStore{Datastore: datastoresync.MutexWrap(datastore.NewMapDatastore()), directory: directory}
	for _, name := range names {
		key, err := url.PathUnescape(name)
		if err != nil || durable.IsTemporary(name) {
			continue
		}
		value, err := directory.ReadFile(name)
		if err != nil {
			logger.Warn("cannot read a stored value", "file", directory.Join(name), "error", err)
			continue
		}
		if err := s.Datastore.Put(ctx, datastore.NewKey(key), value); err != nil {
			return nil, err
		}
		s.valueCount++
	}
	return s, nil
}

// Put returns nil once value is synced. After a write error the store still serves value, until it is opened again.
func (s *valueStore) Put(ctx context.Context, key datastore.Key, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if exists, _ := s.Has(ctx, key); !exists { // A map returns no error.
		if s.valueCount >= maxValueCount {
			return fmt.Errorf("the value store has its maximum of %d values", maxValueCount)
		}
		s.valueCount++
	}
	if err := s.Datastore.Put(ctx, key, value); err != nil {
		return err
	}
	if err := s.directory.Create(); err != nil {
		return err
	}
	return s.directory.WriteFile(url.PathEscape(key.String()), value)
}

func (s *valueStore) Delete(ctx context.Context, key datastore.Key) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if exists, _ := s.Has(ctx, key); exists {
		s.valueCount--
	}
	if err := s.Datastore.Delete(ctx, key); err != nil {
		return err
	}
	return s.directory.RemoveFile(url.PathEscape(key.String()))
}

func (s *valueStore) Batch(context.Context) (datastore.Batch, error) {
	return datastore.NewBasicBatch(s), nil
}
