package batchserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// transactionsPerCore is above 1 so that transactions share a sync.
const transactionsPerCore = 4

// ErrClosed is returned after Store.Close.
var ErrClosed = errors.New("record store is closed")

// Store is a database of provider records. Several Servers may share one, each
// with its own records and quotas. It is safe for concurrent use.
type Store struct {
	config    Config
	directory durable.Directory
	lock      io.Closer
	now       func() time.Time
	// database is nil while the disk refuses to reopen it.
	database    *pebbledb.DB
	isReadOnly  bool
	writeFailed chan struct{}
	damageFound chan struct{}

	// ctx ends when Close starts, which interrupts scans.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// closeLock is held for reading during each use of database.
	closeLock sync.RWMutex
	closed    bool

	// ownerLocks serialize the transactions of each recordOwner. GetProviders takes none.
	ownerLocks [1024]sync.Mutex
	lockSeed   maphash.Seed
	// transactionSlots is a semaphore of running transactions. Each pins memtables,
	// which Pebble charges to the block cache, so without a bound a backlog empties the cache.
	transactionSlots chan struct{}
	// partitionUsage maps a partitionID to its *usageCounters.
	partitionUsage sync.Map
	quotaWarning   rate.Sometimes
	scans          scanLimiter
}

// usageCounters include the reservations of transactions in progress.
type usageCounters struct {
	records, providers atomic.Int64
}

// Open creates or opens the store in directory, locks it, and collects expired records until Close.
func Open(directory string, config Config) (*Store, error) {
	store, err := openStore(directory, config, time.Now)
	if err != nil {
		return nil, fmt.Errorf("open record store %s: %w", directory, err)
	}
	store.workers.Go(store.runCollector)
	store.workers.Go(store.runRecovery)
	return store, nil
}

func openStore(directory string, config Config, now func() time.Time) (*Store, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	root := durable.Directory{FS: cmp.Or(config.FS, vfs.Default), Path: directory}
	if err := root.Create(); err != nil {
		return nil, err
	}
	lock, err := root.Lock()
	if err != nil {
		return nil, err
	}
	store := &Store{
		config:           config,
		directory:        root,
		lock:             lock,
		writeFailed:      make(chan struct{}, 1),
		damageFound:      make(chan struct{}, 1),
		now:              now,
		quotaWarning:     rate.Sometimes{Interval: time.Minute},
		lockSeed:         maphash.MakeSeed(),
		transactionSlots: make(chan struct{}, transactionsPerCore*runtime.GOMAXPROCS(0)),
	}
	store.ctx, store.cancel = context.WithCancel(context.Background())
	if err = store.openDatabase(false); err == nil {
		err = store.checkFormatVersion()
	} else if store.openDatabase(true) == nil && store.checkFormatVersion() == nil {
		config.Logger.Error("record store was opened read-only", "directory", directory, "error", err)
		store.reportWriteFailure()
		err = nil
	}
	if err == nil {
		err = store.loadUsage()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// checkFormatVersion writes the version into an empty database, and refuses a database with another or none.
func (s *Store) checkFormatVersion() error {
	found, err := readValue(s.database, []byte{tagVersion}, func(value []byte) error {
		if string(value) != formatVersion {
			return fmt.Errorf("format version is %q, this program reads %q", value, formatVersion)
		}
		return nil
	})
	if found || err != nil {
		return err
	}
	err = s.scanEntries(nil, nil, func(_, _ []byte) (bool, error) {
		return false, errors.New("the database has entries but no format version, so it belongs to another program")
	})
	if err != nil {
		return err
	}
	return s.database.Write(func(context.Context) error {
		return s.database.Set([]byte{tagVersion}, []byte(formatVersion), pebble.Sync)
	})
}

func (s *Store) loadUsage() error {
	for _, usage := range s.partitionUsage.Range {
		usage.(*usageCounters).providers.Store(0)
		usage.(*usageCounters).records.Store(0)
	}
	return s.scanProviders(func(owner recordOwner, state *providerState) error {
		usage := s.getUsageCounters(owner.partition)
		usage.providers.Add(1)
		usage.records.Add(state.RecordCount)
		return nil
	})
}

func (s *Store) getUsageCounters(partition partitionID) *usageCounters {
	usage, _ := s.partitionUsage.LoadOrStore(partition, new(usageCounters))
	return usage.(*usageCounters)
}

// scanProviders calls visit for each provider of each partition.
func (s *Store) scanProviders(visit func(recordOwner, *providerState) error) error {
	return s.scanEntries([]byte{tagProvider}, []byte{tagProvider + 1}, func(databaseKey, value []byte) (bool, error) {
		var state providerState
		if err := state.decodeFrom(value); err != nil {
			return false, err
		}
		owner, _ := splitOwner(databaseKey)
		return true, visit(owner, &state)
	})
}

// scanEntries calls visit for each entry from lower up to upper, until it returns false or an error.
func (s *Store) scanEntries(lower, upper []byte, visit func(databaseKey, value []byte) (bool, error)) error {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	return errors.Join(s.visitEntries(iterator, visit), iterator.Close())
}

// visitEntries is scanEntries within the bounds of iterator.
func (s *Store) visitEntries(iterator *pebble.Iterator, visit func(databaseKey, value []byte) (bool, error)) error {
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if s.ctx.Err() != nil {
			return ErrClosed
		}
		if proceed, err := visit(iterator.Key(), iterator.Value()); !proceed || err != nil {
			return err
		}
	}
	if err := iterator.Error(); pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", errDamagedTable, err)
	}
	return iterator.Error()
}

// runOperation calls operation unless the store is closed, and delays Close until it returns. Calls must not nest.
func (s *Store) runOperation(operation func() error) error {
	s.closeLock.RLock()
	defer s.closeLock.RUnlock()
	if s.closed {
		return ErrClosed
	} else if s.database == nil {
		return errors.New("record store cannot be read until its disk recovers")
	}
	return operation()
}

// Close waits for the requests in progress and closes the database. Later
// requests are refused. Close the DHT first, so that it flushes its stock records.
func (s *Store) Close() error {
	s.cancel()
	s.workers.Wait()
	s.closeLock.Lock()
	defer s.closeLock.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	if s.database == nil {
		return s.lock.Close()
	}
	return errors.Join(s.database.Close(), s.lock.Close())
}
