package memtable

import (
	"cmp"
	"slices"
)

// MergeRuns copies all entries of sorted runs, which are given oldest first, into a new sorted run.
// It allocates only the result. An entry is copied once more for each older run, so the largest runs should be the oldest.
func MergeRuns(runs ...SortedRun) SortedRun {
	entryCount, dataSize, keySizes := 0, 0, make([]int, 0, usualRunCount)
	for index, run := range runs {
		keySizes = append(keySizes, run.sumKeyLengths())
		entryCount, dataSize = entryCount+run.Len(), dataSize+keySizes[index]
	}
	merged := SortedRun{make([]Entry, entryCount), make([]byte, 0, dataSize)}
	// The runs merged so far fill the end of merged.Entries. The next merge starts before them, and never overtakes its reads.
	start := entryCount
	for index, older := range slices.Backward(runs) {
		newer := merged.Entries[start:]
		start -= older.Len()
		if keySizes[index] == len(older.Data) {
			shift := uint32(len(merged.Data))
			merged.Data = append(merged.Data, older.Data...)
			mergeEntries(merged.Entries[start:], older.Entries, shift, newer, merged.Data)
			continue
		}
		// A slice of a larger run would retain that run's other keys.
		var buffer [64]Entry
		compacted := slices.Grow(buffer[:0], older.Len())
		for _, e := range older.Entries {
			compacted = append(compacted, Entry{e.header, e.Position, uint32(len(merged.Data))})
			merged.Data = append(merged.Data, e.GetKey(older.Data)...)
		}
		mergeEntries(merged.Entries[start:], compacted, 0, newer, merged.Data)
	}
	return merged
}

// mergeEntries merges older, whose offsets in data it raises by shift, with newer, which is the end of target.
func mergeEntries(target, older []Entry, shift uint32, newer []Entry, data []byte) {
	index := 0
	for _, e := range older {
		e.offset += shift
		for len(newer) > 0 && (newer[0].Position < e.Position || newer[0].Position == e.Position && string(newer[0].GetKey(data)) < string(e.GetKey(data))) {
			target[index], newer, index = newer[0], newer[1:], index+1
		}
		target[index], index = e, index+1
	}
}

func (r SortedRun) sumKeyLengths() (size int) {
	for _, e := range r.Entries {
		size += int(e.keyLength())
	}
	return size
}

// ResolveVersions reduces the sorted rows and deletions of r to the live rows. A row is live unless a deletion has its key and
// its sequence. Of several live rows of a key it keeps the newest. With keepsDeletions it also keeps the deletions that match no row.
func (r *SortedRun) ResolveVersions(keepsDeletions bool) {
	entries, keptCount := r.Entries, 0
	for start, end := 0, 0; start < len(entries); start = end {
		for end = start + 1; r.IsSuperseded(end - 1); {
			end++
		}
		if end-start > 1 {
			keptCount += copy(entries[keptCount:], selectLive(entries[start:end], keepsDeletions))
		} else if keepsDeletions || !entries[start].IsDeletion() {
			entries[keptCount], keptCount = entries[start], keptCount+1
		}
	}
	r.Entries = entries[:keptCount]
}

// selectLive is ResolveVersions for the entries of one key, which it overwrites.
func selectLive(entries []Entry, keepsDeletions bool) []Entry {
	// The header orders the entries by sequence, and puts a deletion above its row.
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(b.header, a.header) })
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return a.header == b.header })
	kept, hasLiveRow := entries[:0], false
	for index := 0; index < len(entries); index++ {
		switch e := entries[index]; {
		case index+1 < len(entries) && entries[index+1].Sequence() == e.Sequence():
			index++
		case e.IsDeletion() && keepsDeletions:
			kept = append(kept, e)
		case !e.IsDeletion() && !hasLiveRow:
			kept, hasLiveRow = append(kept, e), true
		}
	}
	return kept
}
