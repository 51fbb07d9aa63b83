package keystore

import "slices"

// maxTerms bounds the checkpoint. The writer of an older commit is unknown.
const maxTerms = 128

// Term is a period in which one process writes all commits.
type Term struct {
	// ID is random.
	ID uint64 `json:"id"`
	// After is the last commit before the term.
	After Sequence `json:"after"`
}

// Lineage lists the terms that wrote a store's commits, oldest first. Two stores in
// which the same term wrote a commit are equal up to that commit.
type Lineage []Term

// AppendTerms returns a copy of l that continues with terms. It drops the terms that wrote no commit.
func (l Lineage) AppendTerms(terms ...Term) Lineage {
	l = slices.Clone(l)
	for _, added := range terms {
		l = append(slices.DeleteFunc(l, func(term Term) bool { return term.After >= added.After }), added)
	}
	return l[max(len(l)-maxTerms, 0):]
}

// FindWriter returns the ID of the term that wrote commit, or 0 if that is unknown.
func (l Lineage) FindWriter(commit Sequence) uint64 {
	for _, term := range slices.Backward(l) {
		if term.After < commit {
			return term.ID
		}
	}
	return 0
}

// FindTerm is FindWriter for the store's lineage, which is empty unless it has been replicated.
func (s *Store) FindTerm(commit uint64) uint64 {
	return s.GetReplication().Lineage.FindWriter(Sequence(commit))
}

// AppendTerms durably extends the store's lineage. It precedes the first commit of terms, and works on a full disk.
func (s *Store) AppendTerms(terms ...Term) error {
	return s.checkpoint.updateReplication(func(next Replication) Replication {
		next.Lineage = next.Lineage.AppendTerms(terms...)
		return next
	})
}
