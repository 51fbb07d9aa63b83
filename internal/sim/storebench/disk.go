package storebench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const diskPageSize = 4096

// DiskOptions configures MeasureDisk.
type DiskOptions struct {
	Readers   int
	ReadBytes int
	Duration  time.Duration
}

// DiskResult describes random reads of the tables.
type DiskResult struct {
	ReadsPerSecond float64 `json:"reads_per_second"`
	CPUSeconds     float64 `json:"cpu_seconds"`
	// ReadBytes counts what the page cache did not hold.
	ReadBytes uint64 `json:"read_bytes"`
}

func listTables(dataDir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dataDir, "keystore", "tables", "*.sst")) // fails only for an invalid pattern
	return paths
}

// MeasureDisk reads random pages of the tables of dataDir while it keeps them out of the page cache. That rate bounds lookups of saved keys.
func MeasureDisk(ctx context.Context, dataDir string, options DiskOptions) (DiskResult, error) {
	if options.Readers < 1 || options.ReadBytes < 1 || options.Duration <= 0 {
		return DiskResult{}, fmt.Errorf("readers (%d), read bytes (%d) and duration (%v) must be positive", options.Readers, options.ReadBytes, options.Duration)
	}
	var files []*os.File
	// firstPages[i] numbers the first page of files[i]. Its last element is the page count.
	firstPages := []int64{0}
	for _, path := range listTables(dataDir) {
		file, err := os.Open(path)
		if err != nil {
			return DiskResult{}, err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return DiskResult{}, err
		}
		evictFile(file)
		firstPages = append(firstPages, firstPages[len(files)]+max(info.Size()-int64(options.ReadBytes), 0)/diskPageSize)
		files = append(files, file)
	}
	pageCount := firstPages[len(files)]
	if pageCount == 0 {
		return DiskResult{}, fmt.Errorf("%s has no table of more than %d bytes", dataDir, options.ReadBytes+diskPageSize)
	}
	reading, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	var readCount atomic.Int64
	var workers errgroup.Group
	workers.Go(func() error { evictTables(reading, dataDir); return ctx.Err() })
	for range options.Readers {
		workers.Go(func() (err error) {
			for buffer := make([]byte, options.ReadBytes); err == nil && reading.Err() == nil; readCount.Add(1) {
				page := rand.Int64N(pageCount)
				next, _ := slices.BinarySearch(firstPages, page+1)
				_, err = files[next-1].ReadAt(buffer, (page-firstPages[next-1])*diskPageSize)
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return DiskResult{}, err
	}
	cost, err := measureCost(os.Getpid(), 0, 0)
	return DiskResult{float64(readCount.Load()) / options.Duration.Seconds(), cost.CPUSeconds, cost.ReadBytes}, err
}
