package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// ErrCorrupt is returned by New if a file of the keystore is missing or damaged. New has changed no file. Call Repair, or restore a backup.
var ErrCorrupt = keystore.ErrCorrupt

// Damage is a range of the keyspace in which saved keys may be missing, or removed keys be back. A complete sync heals it.
type Damage struct {
	// Positions is the first and the last 32-bit prefix of the Kademlia IDs, such as "1a2b0000-1a2bffff".
	Positions string `json:"positions"`
	// Cause names the damaged file.
	Cause string `json:"cause"`
}

// SyncStats describes a running sync.
type SyncStats struct {
	StartedAt time.Time `json:"started_at"`
	// Phase is "reading", "comparing", "adding" or "removing".
	Phase string `json:"phase"`
	// PhaseProgress is the finished share of Phase, 0 to 1. It is 0 while reading.
	PhaseProgress float64 `json:"phase_progress"`
	// ListedKeys counts the keys read so far, repeats included.
	ListedKeys int64 `json:"listed_keys"`
}

// RepairOptions configures Repair.
type RepairOptions struct {
	// AcceptLoss clears Stats.Damage without a sync. The keys of lost datasets stay saved, as if they had been provided.
	AcceptLoss bool
}

// RepairResult describes a keystore after Repair.
type RepairResult struct {
	Keys   int64
	Damage []Damage
	// OriginalPath holds the damaged keystore if it was rebuilt, and is empty otherwise.
	OriginalPath string
}

// Repair reads the whole keystore of dataDir, which must not be in use, and makes it
// open again with all its readable keys. It keeps the identity, and a backup stays a backup.
func Repair(ctx context.Context, dataDir string, options RepairOptions) (RepairResult, error) {
	// A daemon that waits for its bucket holds this lock, and not that of the keystore.
	lockPath := filepath.Join(dataDir, "LOCK")
	if _, err := os.Stat(lockPath); err == nil {
		lock, err := vfs.Default.Lock(lockPath)
		if err != nil {
			return RepairResult{}, fmt.Errorf("cannot lock %s, which another process may be using: %w", dataDir, err)
		}
		defer lock.Close()
	}
	if err := markFormatOneBackup(nil, dataDir); err != nil {
		return RepairResult{}, err
	}
	result, err := keystore.Repair(ctx, filepath.Join(dataDir, keystoreDirectory), keystore.Options{}, options.AcceptLoss)
	return RepairResult{Keys: result.Keys, Damage: describeDamage(result.Damage), OriginalPath: result.OriginalPath}, err
}

func describeDamage(entries []keystore.Damage) (damage []Damage) {
	for _, entry := range entries {
		damage = append(damage, Damage{Positions: fmt.Sprintf("%08x-%08x", entry.First, entry.Last), Cause: entry.Cause})
	}
	return damage
}

func buildSyncStats(store *keystore.Store) SyncStats {
	progress, _ := store.Reconciler().GetProgress()
	return SyncStats{StartedAt: progress.StartedAt, Phase: string(progress.Phase), PhaseProgress: progress.PhaseShare, ListedKeys: progress.ListedKeys}
}
