// Package batchserver is a lookup peer's side of the batch protocol,
// /keysweep/batch/1.0.0, with a Pebble store of provider records from which a
// go-libp2p-kad-dht server answers GET_PROVIDERS.
//
// Call Open, then Store.NewServer, then Server.NewDHT instead of dht.New.
package batchserver

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p-kad-dht/amino"
)

// Config configures a Store. Start from DefaultConfig. The quotas apply to each
// Server, and count an expired record until it is collected.
type Config struct {
	// RecordTTL is how long a record is served after it was stored or renewed.
	RecordTTL time.Duration
	// MaxRecords caps the records of all providers.
	MaxRecords int64
	// MaxRecordsPerProvider caps the records of one provider, and so the work of one request.
	MaxRecordsPerProvider int64
	// MaxProviders caps the providers that have records.
	MaxProviders int64
	// FS is the file system. nil is the disk.
	FS vfs.FS
	// Logger receives structured logs. nil discards them.
	Logger *slog.Logger
}

// DefaultConfig returns the IPFS network's TTL, and quotas that fit in about 10 GB of disk.
func DefaultConfig() Config {
	return Config{
		RecordTTL:             amino.DefaultProvideValidity,
		MaxRecords:            100_000_000,
		MaxRecordsPerProvider: 10_000_000,
		MaxProviders:          100_000,
	}
}

// Validate returns an error that names the first invalid field.
func (c Config) Validate() error {
	switch {
	case c.RecordTTL < time.Second:
		return fmt.Errorf("invalid config: RecordTTL is %v, must be at least 1s", c.RecordTTL)
	case c.MaxRecords < 1:
		return fmt.Errorf("invalid config: MaxRecords is %d, must be at least 1", c.MaxRecords)
	case c.MaxRecordsPerProvider < 1:
		return fmt.Errorf("invalid config: MaxRecordsPerProvider is %d, must be at least 1", c.MaxRecordsPerProvider)
	case c.MaxProviders < 1:
		return fmt.Errorf("invalid config: MaxProviders is %d, must be at least 1", c.MaxProviders)
	}
	return nil
}
