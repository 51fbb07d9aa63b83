package replica

import (
	"context"
	"crypto/sha256"
	"strings"
)

// listUnpublishedChunks returns the chunks that interrupted uploads have written since the latest snapshot.
// No deletion of them can be under way, because pruning ends at the index of a published snapshot.
func (u *uploader) listUnpublishedChunks(ctx context.Context) (found []chunk, err error) {
	// A snapshot whose list of files is damaged counts too.
	indexes, err := u.listIndexes(ctx, u.history, snapshotObjects, 0)
	if err != nil || len(indexes) == 0 {
		return nil, err
	}
	prefix := u.history.getPrefix(chunkObjects)
	names, err := u.client.listObjectsAfter(ctx, prefix, u.history.getObjectName(chunkObjects, indexes[len(indexes)-1]+1))
	for _, name := range names {
		// The names of earlier builds lack the digest.
		if digest := name[strings.LastIndexByte(name, '-')+1:]; len(digest) == 2*sha256.Size {
			found = append(found, chunk{Name: strings.TrimPrefix(name, prefix), SHA256: digest})
		}
	}
	return found, err
}
