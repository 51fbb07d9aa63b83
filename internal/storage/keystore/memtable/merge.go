package memtable

import (
	"cmp"
	"slices"
)

// MergeRuns copies all entries of sorted runs, which are given oldest first, into a new sorted run.
func MergeRuns(runs ...SortedRun) (merged SortedRun) {
	merged.SetMerged(runs...)
	return merged
}

// SetMerged is MergeRuns into r, whose memory it reuses if that is large enough.
func (r *SortedRun) SetMerged(runs ...SortedRun) {
	entryCount, dataSize, keySizes := 0, 0, make([]int, 0, UsualRunCount)
	for index, run := range runs {
		keySizes = append(keySizes, run.sumKeyLengths())
		entryCount, dataSize = entryCount+run.Len(), dataSize+keySizes[index]
	}
	if cap(r.Entries) < entryCount || cap(r.Data) < dataSize {
		*r = SortedRun{make([]Entry, 0, entryCount), make([]byte, 0, dataSize)}
	}
	r.Reset()
	for index, run := range runs {
		// A slice of a larger run would retain that run's other keys.
		if keySizes[index] == len(run.Data) {
			r.AppendRun(run)
		} else {
			r.AppendCompacted(run)
		}
	}
	if len(runs) > 0 {
		r.SortTail(runs[0].Len())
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
		for end = start + 1; end < len(entries) && r.hasEqualKeys(&entries[start], &entries[end]); {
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
