package memtable

import (
	"bytes"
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

// MergeSegments orders r by position. Its entries from each index of starts up to the next are in that order already,
// and the largest segments should come first. It returns buffer, which it uses as scratch space, for the next call.
func (r SortedRun) MergeSegments(starts []int, buffer []Entry) []Entry {
	for index := len(starts) - 2; index >= 0; index-- {
		buffer = append(buffer[:0], r.Entries[starts[index]:starts[index+1]]...)
		mergeEntries(r.Entries[starts[index]:], buffer, 0, r.Entries[starts[index+1]:], r.Data)
	}
	return buffer
}

// ResolveVersions turns rows and deletions that are ordered only by position into a sorted run of the live rows. A row
// is live unless a deletion has its key and its sequence. Of several live rows of a key it keeps the newest.
func (r *SortedRun) ResolveVersions() {
	entries, keptCount := r.Entries, 0
	for start, end := 0, 0; start < len(entries); start = end {
		for end = start + 1; end < len(entries) && entries[end].Position == entries[start].Position; {
			end++
		}
		if end-start > 1 {
			keptCount += copy(entries[keptCount:], selectLive(entries[start:end], r.Data))
		} else if !entries[start].IsDeletion() {
			entries[keptCount], keptCount = entries[start], keptCount+1
		}
	}
	r.Entries = entries[:keptCount]
}

// selectLive is ResolveVersions for the entries of one position, which it overwrites.
func selectLive(entries []Entry, data []byte) []Entry {
	// The header orders the entries of a key by sequence, and puts a deletion above its row.
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(bytes.Compare(a.GetKey(data), b.GetKey(data)), cmp.Compare(b.header, a.header))
	})
	live := entries[:0]
	var previous Entry
	for _, e := range entries {
		isRepeat := e.Sequence() == previous.Sequence() && bytes.Equal(e.GetKey(data), previous.GetKey(data))
		hasNewerRow := len(live) > 0 && bytes.Equal(e.GetKey(data), live[len(live)-1].GetKey(data))
		if previous = e; !isRepeat && !hasNewerRow && !e.IsDeletion() {
			live = append(live, e)
		}
	}
	return live
}
