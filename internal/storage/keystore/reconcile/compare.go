package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
)

// comparePartitions merges the listed keys of each partition with its saved ones. isLast tells that the input has ended.
func (p *Plan) comparePartitions(ctx context.Context, isLast bool) error {
	p.progress.startPhase(Comparing)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(getWorkerCount())
	for index := range base.Partition(base.PartitionCount) {
		workers.Go(func() error {
			if err := cmp.Or(ctx.Err(), p.core.CheckOpen()); err != nil {
				return err
			}
			defer p.progress.addShare(1.0 / base.PartitionCount)
			return p.compareAfterSalvage(ctx, index, isLast)
		})
	}
	err := workers.Wait()
	p.hasCompared = true
	return err
}

// compareAfterSalvage repeats the comparison if the partition is salvaged meanwhile, which may lose keys that it has seen.
func (p *Plan) compareAfterSalvage(ctx context.Context, index base.Partition, isLast bool) error {
	input := p.listed[index]
	defer input.Discard()
	for {
		lastSalvage := p.core.GetView().Partitions[index].LastSalvage
		if p.listed[index] = p.newInputSorter(); !p.hasCompared {
			p.comparedSalvages[index] = lastSalvage
		}
		if err := p.catalog.Load(); err != nil {
			return err
		}
		c := comparison{Plan: p, listed: input.Iterate(), output: p.listed[index], renumbered: p.newInputSorter(), keepsFingerprints: !isLast}
		if err := c.comparePartition(ctx, index); err != nil || p.core.GetView().Partitions[index].LastSalvage == lastSalvage {
			return err
		}
		p.listed[index].Discard()
	}
}

// comparison is one merge of a partition's listed and saved keys.
type comparison struct {
	*Plan
	listed *extsort.Iterator
	// output gets the listed keys that need a Put and, once keepsFingerprints is set, the fingerprints of the saved ones.
	// Only a later comparison and the removals need those, so an unchanged partition writes nothing.
	output            *extsort.Sorter
	keepsFingerprints bool
	// renumbered holds the unlisted keys that a Put or a Resend has given a sequence after Plan.start.
	renumbered *extsort.Sorter
	counts     partitionCounts
	// matched is the keys of the current page that are listed.
	matched []int
	value   []byte
}

func (c *comparison) comparePartition(ctx context.Context, index base.Partition) error {
	defer c.listed.Close()
	defer c.renumbered.Discard()
	keyRange := c.config.Layout.GetRange(index)
	err := c.scanRange(keyRange, func(page *catalog.KeyPage) error { return cmp.Or(c.comparePage(page), ctx.Err()) })
	if err == nil {
		err = cmp.Or(c.keepNewKeys(math.MaxUint64), c.output.ReleaseMemory(), c.countResentKeys(index))
	}
	c.partitionCounts[index] = c.counts
	return cmp.Or(err, c.listed.Err())
}

func (c *comparison) comparePage(page *catalog.KeyPage) (err error) {
	c.matched = c.matched[:0]
	for keyIndex, e := range page.Keys.Entries {
		if err == nil && c.listed.Position < e.Position {
			err = c.keepNewKeys(uint64(e.Position))
		}
		if err != nil {
			return err
		}
		key, holders := page.Keys.Key(keyIndex), page.GetHolders(keyIndex)
		if c.consumeListedKey(c.listed, e.Position, key) {
			c.matched = append(c.matched, keyIndex)
			if c.counts.Unchanged++; holders.LacksPlainHold() {
				c.value = append(append(c.value[:0], keyTag), key...)
				c.counts.putCount, err = c.counts.putCount+1, c.output.Add(e.Position, c.value)
			}
			continue
		}
		if !c.keepsFingerprints && !holders.LacksPlainHold() {
			c.keepsFingerprints, c.counts.firstUnlisted = true, new(page.Range.First)
		}
		err = c.countUnlistedKey(e.Position, e.Sequence(), key, holders)
	}
	for index := 0; index < len(c.matched) && c.keepsFingerprints && err == nil; index++ {
		hash := c.computeFingerprint(page.Keys.Key(c.matched[index]))
		err = c.output.Add(page.Keys.Position(c.matched[index]), hash[:])
	}
	return err
}

func (c *comparison) countUnlistedKey(position keyspace.Position, sequence base.Sequence, key []byte, holders catalog.Holders) error {
	switch {
	case holders.IsOrphaned():
		c.counts.countOrphanedKey(holders)
	case holders.LacksPlainHold():
	case sequence <= c.start:
		c.counts.countDroppedHold(holders.HasDataset())
	default:
		hash := c.computeFingerprint(key)
		if holders.HasDataset() {
			hash[0] = heldFingerprintTag
		}
		return c.renumbered.Add(position, hash[:])
	}
	return nil
}

// keepNewKeys consumes the listed values below end. An unmatched fingerprint is that of a key that was deleted since.
func (c *comparison) keepNewKeys(end uint64) (err error) {
	for ; c.listed.IsValid() && uint64(c.listed.Position) < end && err == nil; c.listed.Next() {
		for _, value := range c.listed.Values {
			if value[0] == keyTag {
				c.counts.Added, c.counts.putCount = c.counts.Added+1, c.counts.putCount+1
				err = cmp.Or(err, c.output.Add(c.listed.Position, value))
			}
		}
	}
	return err
}

// countResentKeys counts the keys of renumbered that no Put has named since the plan's start.
func (c *comparison) countResentKeys(index base.Partition) error {
	keys := c.renumbered.Iterate()
	defer keys.Close()
	if !keys.IsValid() {
		return keys.Err()
	}
	provided := c.iterateOverrides(&c.provided, index)
	defer provided.Close()
	for ; keys.IsValid(); keys.Next() {
		for _, value := range keys.Values {
			hash := fingerprint(value)
			if hash[0] = fingerprintTag; !provided.SeekPosition(keys.Position) || !provided.Contains(hash[:]) {
				c.counts.countDroppedHold(value[0] == heldFingerprintTag)
			}
		}
	}
	return cmp.Or(keys.Err(), provided.Err())
}

// consumeListedKey moves listed forward to position, removes key and its fingerprint from its values, and reports whether either was there.
func (p *Plan) consumeListedKey(listed *extsort.Iterator, position keyspace.Position, key []byte) bool {
	if !listed.SeekPosition(position) {
		return false
	}
	valueCount := len(listed.Values)
	if valueCount == 1 && listed.Values[0][0] == keyTag && bytes.Equal(listed.Values[0][1:], key) {
		// This is the case of nearly every key.
		listed.Next()
		return true
	}
	listed.Values = slices.DeleteFunc(listed.Values, func(value []byte) bool {
		if value[0] == keyTag {
			return bytes.Equal(value[1:], key)
		}
		return fingerprint(value) == p.computeFingerprint(key)
	})
	return len(listed.Values) < valueCount
}

// scanRange calls visit with each page of the saved keys of keyRange, which is within one partition.
func (p *Plan) scanRange(keyRange keyspace.Range, visit func(*catalog.KeyPage) error) error {
	var page catalog.KeyPage
	for isRead := false; !isRead; {
		err := cmp.Or(p.core.CheckOpen(), p.catalog.ReadKeyPage(keyRange, &page))
		if err == nil && page.Keys.Len() > 0 {
			p.core.YieldBulk()
			err = visit(&page)
		}
		if err != nil {
			return err
		}
		keyRange.First, isRead = page.Range.Last+1, page.Range.Last == keyRange.Last
	}
	return nil
}
