package tables

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// ingestRound saves or deletes a random share of model with sequence, and returns the next model.
func ingestRound(store *Store, random *rand.Rand, model []base.Row, sequence base.Sequence) ([]base.Row, error) {
	next := slices.Clone(model)
	return next, store.Ingest(0, &Header{FlushedCommit: sequence}, func(writer *Writer) (err error) {
		for index := random.IntN(5); index < len(next); index += 1 + random.IntN(9) {
			next[index].Sequence = sequence * base.Sequence(min(random.IntN(8), 1))
			err = cmp.Or(err, writer.WriteKey(next[index], model[index].Sequence))
		}
		return err
	})
}

func makeModel(rowCount int) []base.Row {
	model := make([]base.Row, rowCount)
	for index := range model {
		model[index] = makeRow(index, 0)
	}
	return model
}

// Random writes fail, and the power is cut before each write. The disk must hold the last flush that succeeded, or one that failed since.
func TestFailedWritesAndPowerLossKeepWholeFlushes(t *testing.T) {
	for seed := range uint64(2) {
		random, memory, query := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), Query{Range: base.Layout{}.GetRange(0), Limit: 100}
		var crashes []*vfs.MemFS
		isFaulty := false
		store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isFaulty || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite {
				return nil
			}
			if crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})); random.IntN(25) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})))
		isFaulty = true
		models, saved, mergeCount := map[base.Sequence][]base.Row{0: makeModel(300)}, base.Sequence(0), 0
		for sequence := base.Sequence(1); sequence <= 30; sequence++ {
			previous := saved
			var err error
			if models[sequence], err = ingestRound(store, random, models[saved], sequence); err == nil {
				saved = sequence
			}
			checkCrashes := func(least base.Sequence) {
				for _, crashed := range crashes {
					restarted := openStore(t, crashed)
					header, err := restarted.ReadHeader(0)
					require.NoError(t, err)
					require.GreaterOrEqual(t, header.FlushedCommit, least, "seed %d", seed)
					requireScanMatches(t, restarted, models[header.FlushedCommit], query)
				}
				crashes = nil
			}
			checkCrashes(previous)
			tableCount := len(store.ListFiles())
			if _ = runDueMerges(t, store); len(store.ListFiles()) < tableCount {
				mergeCount++
			}
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{}))
			checkCrashes(saved)
			requireScanMatches(t, store, models[saved], query)
		}
		require.Positive(t, mergeCount)
		isFaulty = false
	}
}

// Each 16-byte unit of a table is damaged in turn: frames, the header, rows, padding and the index.
func TestSalvageLosesOnlyTheDamagedBlock(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	model, err := ingestRound(store, rand.New(rand.NewPCG(1, 0)), makeModel(3000), 1)
	require.NoError(t, err)
	model = slices.DeleteFunc(model, func(row base.Row) bool { return row.Sequence == 0 })
	files := store.ListFiles()
	intact, err := store.directory.ReadFile(files[0].Name)
	require.NoError(t, err)
	for offset := 0; offset < len(intact); offset += blockAlignment {
		damaged := slices.Clone(intact)
		damaged[offset+offset/blockAlignment%blockAlignment] ^= 1
		require.NoError(t, store.directory.WriteFile(files[0].Name, damaged))
		require.True(t, IsDamage(store.VerifyFile(files[0], func() {})), "offset %d", offset)
		salvage, found := store.NewSalvage(0, files, false), map[string]bool{}
		require.NoError(t, salvage.Scan(func(row base.Row) error { found[string(row.Key)] = true; return nil }))
		require.LessOrEqual(t, len(model)-len(found), smallBlockBytes/(len(model[0].Key)+rowOverheadBytes), "offset %d", offset)
		for _, row := range model {
			if !found[string(row.Key)] && !slices.ContainsFunc(salvage.Gaps, func(gap Gap) bool { return gap.Range.Contains(row.Position) }) {
				t.Fatalf("offset %d: position %d is lost outside the gaps %v", offset, row.Position, salvage.Gaps)
			}
		}
	}
}
