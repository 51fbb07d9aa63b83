package reconcile

import (
	"cmp"
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// minUncomparedBytesPerKey is how much input, for each saved key, a sync may keep on disk before it compares that input.
const minUncomparedBytesPerKey = 9

// exactProgressKeys is the count up to which Progress.ListedKeys follows each key, and not each block.
const exactProgressKeys = 100_000

// inputBlock is consecutive keys of the input, on their way to a worker.
type inputBlock struct {
	// values has each key after keyTag. Value i extends from offsets[i] to offsets[i+1].
	values  []byte
	offsets []int
	// positions and byPartition are the worker's scratch space.
	positions   []keyspace.Position
	byPartition [base.PartitionCount][]int
}

var inputBlocks = sync.Pool{New: func() any { return new(inputBlock) }}

func takeInputBlock() *inputBlock {
	block := inputBlocks.Get().(*inputBlock)
	block.values, block.offsets = block.values[:0], append(block.offsets[:0], 0)
	return block
}

func (b *inputBlock) countKeys() int            { return len(b.offsets) - 1 }
func (b *inputBlock) getValue(index int) []byte { return b.values[b.offsets[index]:b.offsets[index+1]] }

// inputReader distributes the input of a plan to its partitions. The caller's goroutine only copies keys. Workers hash, sort and write them.
type inputReader struct {
	*Plan
	workers *errgroup.Group
	// failed is done once a worker has returned an error.
	failed context.Context
	block  *inputBlock
	// locks guard Plan.listed. Unlike mutexes, they let virtual time advance during a wait.
	locks [base.PartitionCount]chan struct{}
}

// readInput fills p.listed, and compares it whenever it exceeds its disk budget.
func (p *Plan) readInput(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	r := &inputReader{Plan: p, block: takeInputBlock()}
	for index := range r.locks {
		r.locks[index] = make(chan struct{}, 1)
	}
	r.startWorkers(ctx)
	err := r.readKeys(ctx, keys)
	if err == nil {
		r.sendBlock()
	}
	return cmp.Or(r.workers.Wait(), err)
}

func (r *inputReader) startWorkers(ctx context.Context) {
	r.workers, r.failed = errgroup.WithContext(ctx)
	r.workers.SetLimit(getWorkerCount())
}

func (r *inputReader) readKeys(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	var listedCount int64
	defer func() { r.progress.listedKeys.Store(listedCount) }()
	blockKeys, remainingBytes := r.config.BatchKeys/2, r.computeInputBudget()
	for key, err := range keys {
		if err != nil || r.failed.Err() != nil || r.core.CheckOpen() != nil {
			return cmp.Or(err, r.failed.Err(), r.core.CheckOpen())
		}
		r.block.values = append(append(r.block.values, keyTag), key...)
		r.block.offsets = append(r.block.offsets, len(r.block.values))
		// An atomic store for each key would be 5% of the sync's CPU time.
		if listedCount++; listedCount < exactProgressKeys {
			r.progress.listedKeys.Store(listedCount)
		}
		if remainingBytes -= int64(1 + len(key)); r.block.countKeys() < blockKeys && remainingBytes >= 0 {
			continue
		}
		r.progress.listedKeys.Store(listedCount)
		r.sendBlock()
		if r.core.YieldBulk(); remainingBytes >= 0 {
			continue
		}
		if err := r.workers.Wait(); err != nil {
			return err
		} else if err := r.comparePartitions(ctx, false); err != nil {
			return err
		}
		remainingBytes = r.computeInputBudget()
		r.progress.startPhase(Reading)
		r.startWorkers(ctx)
	}
	return nil
}

// sendBlock waits for a free worker.
func (r *inputReader) sendBlock() {
	block := r.block
	r.block = takeInputBlock()
	listedCount := r.progress.listedKeys.Load()
	r.workers.Go(func() error {
		defer inputBlocks.Put(block)
		// Different starts keep the workers from queueing behind one that writes a run.
		return r.addBlock(block, int(uint64(listedCount)*0x9e3779b97f4a7c15>>32))
	})
}

// addBlock adds the keys of block that are not denied to the sorters, beginning with that of the partition start.
func (r *inputReader) addBlock(block *inputBlock, start int) error {
	for index := range block.byPartition {
		block.byPartition[index] = block.byPartition[index][:0]
	}
	block.positions = block.positions[:0]
	for keyIndex := range block.countKeys() {
		key := block.getValue(keyIndex)[1:]
		position, err := r.core.LocateKey(key)
		if block.positions = append(block.positions, position); err != nil {
			return err
		} else if r.catalog.IsDenied(position, key) {
			r.deniedCount.Add(1)
			continue
		}
		keyIndexes := &block.byPartition[r.config.Layout.LocatePartition(position)]
		*keyIndexes = append(*keyIndexes, keyIndex)
	}
	for step := range base.PartitionCount {
		if err := r.addPartitionKeys(block, (start+step)%base.PartitionCount); err != nil {
			return err
		}
	}
	return nil
}

func (r *inputReader) addPartitionKeys(block *inputBlock, index int) error {
	if len(block.byPartition[index]) == 0 {
		return nil
	}
	r.locks[index] <- struct{}{}
	defer func() { <-r.locks[index] }()
	for _, keyIndex := range block.byPartition[index] {
		if err := r.listed[index].Add(block.positions[keyIndex], block.getValue(keyIndex)); err != nil {
			return err
		}
	}
	return nil
}

// computeInputBudget returns how many bytes of input to read before the next comparison.
// Each comparison scans all keys, so the budget is as large as the free space allows.
func (p *Plan) computeInputBudget() int64 {
	keyCount := p.core.GetStatus().KeyCount + p.CountKeys().Added
	return max(keyCount*minUncomparedBytesPerKey, int64(p.config.SortBytes), p.core.MeasureUnreservedBytes()/2)
}
