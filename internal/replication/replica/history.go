package replica

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/ownership"
)

const (
	// formatVersion is the version of the objects, which docs/bucket.md describes.
	formatVersion = 1
	// shardFormatVersion is that of a history with a Cluster. Its objects are the same.
	shardFormatVersion = 2
	historyPrefix      = "histories/"
	dataPrefix         = "data/"
	// seedingName exists once a disk with commits has started to seed the bucket.
	seedingName = "seeding"
)

// history is the content of a bucket from one seeding to the next. The one with the highest number is current.
type history struct {
	Format int    `json:"format"`
	Number int    `json:"number"`
	ID     string `json:"id"`
	PeerID string `json:"peer_id"`
	// Cluster is Config.Cluster, and Scope the bits of the keystore's scope.
	Cluster string `json:"cluster,omitempty"`
	Scope   string `json:"scope,omitempty"`
	// SeedVersion is that of ownership.Lease.
	SeedVersion ownership.Version `json:"seed_version"`
	// Replaced is the IDs of the earlier histories, oldest first.
	Replaced []string `json:"replaced,omitempty"`
	// Children repeats those of the log's last entry, once the shard has been split.
	Children []childHistory `json:"children,omitempty"`
}

func (h history) getName() string { return fmt.Sprintf("%s%08d", historyPrefix, h.Number) }

// The kinds of a history's objects. Each name continues with an index of the log.
const (
	logObjects      = "log/"
	fenceObjects    = "fences/"
	snapshotObjects = "snapshots/"
	chunkObjects    = "chunks/"
)

func (h history) getPrefix(objects string) string { return dataPrefix + h.ID + "/" + objects }

func (h history) getObjectName(objects string, index uint64) string {
	return fmt.Sprintf("%s%016x", h.getPrefix(objects), index)
}

// readHistory returns the current history. Its number is 0 in an empty bucket.
func (r *Replica) readHistory(ctx context.Context) (current history, err error) {
	switch err := r.client.getLatestJSON(ctx, historyPrefix, &current); {
	case errors.Is(err, bucket.ErrNotFound):
		return history{}, nil
	case err != nil:
		return current, err
	}
	return current, current.checkUser(r.config.PeerID, r.config.Cluster, r.config.Store.Scope.String())
}

// checkUser returns an error that wraps ErrRefused unless h belongs to the node with those properties.
func (h history) checkUser(peerID, cluster, scope string) error {
	switch {
	case h.Format != formatVersion && h.Format != shardFormatVersion:
		return fmt.Errorf("%w: its format is %d, and this build supports up to %d", ErrRefused, h.Format, shardFormatVersion)
	case h.PeerID != peerID:
		return fmt.Errorf("%w: it belongs to peer %q, and this node is %s; give each identity its own prefix, and its machines the same --identity-file", ErrRefused, h.PeerID, peerID)
	case h.Cluster != cluster && h.Cluster == "":
		return fmt.Errorf("%w: it belongs to a single node, and the cluster has not adopted it", ErrRefused)
	case h.Cluster != cluster:
		return fmt.Errorf("%w: it belongs to the cluster %q, and only a member of that can use it", ErrRefused, h.Cluster)
	case h.Scope != scope:
		return fmt.Errorf("%w: it has the scope %q, and this shard has %q", ErrRefused, h.Scope, scope)
	}
	return nil
}

var errHistoryReplaced = errors.New("the bucket was emptied or reseeded")

// checkHistory returns nil if h is still the current history.
func (r *Replica) checkHistory(ctx context.Context, h history) error {
	current, err := r.readHistory(ctx)
	if err == nil && current.ID != h.ID {
		return errHistoryReplaced
	}
	return err
}

func (r *Replica) writeEntry(ctx context.Context, h history, e entry) error {
	return r.client.createObject(ctx, h.getObjectName(logObjects, e.Index), e.encode())
}

func (r *Replica) readEntry(ctx context.Context, h history, index uint64) (entry, error) {
	content, err := r.client.getObject(ctx, h.getObjectName(logObjects, index))
	if err != nil {
		return entry{}, err
	}
	return decodeEntry(content, index)
}

// listIndexes returns in order the indexes above after that have an object of the kind objects.
func (r *Replica) listIndexes(ctx context.Context, h history, objects string, after uint64) (indexes []uint64, err error) {
	names, err := r.client.listObjectsAfter(ctx, h.getPrefix(objects), h.getObjectName(objects, after))
	for _, name := range names {
		if index, err := strconv.ParseUint(strings.TrimPrefix(name, h.getPrefix(objects)), 16, 64); err == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes, err
}

// hasEntryAfter reports whether the log has any entry above index. Pruning never removes the last entry.
func (r *Replica) hasEntryAfter(ctx context.Context, h history, index uint64) (bool, error) {
	names, err := r.client.listPage(ctx, h.getPrefix(logObjects), h.getObjectName(logObjects, index), 1)
	return len(names) > 0, err
}

// errClaimLost is returned by writeClaim if the log has gone on without the claim.
var errClaimLost = errors.New("another node wrote to the log first")

// writeClaim makes claim the last entry of the log. Its writer has waited for the lease of the entry before.
func (r *Replica) writeClaim(ctx context.Context, h history, claim entry) error {
	// The fence keeps the claim from being pruned.
	err := r.client.createObject(ctx, h.getObjectName(fenceObjects, claim.Index), nil)
	if err == nil {
		err = r.writeEntry(ctx, h, claim)
	}
	if errors.Is(err, bucket.ErrExists) {
		return errClaimLost
	} else if err != nil {
		return err
	}
	// After a pause the index may have been written and pruned meanwhile, in which case the conditional write proves nothing.
	if isVoid, err := r.hasEntryAfter(ctx, h, claim.Index); err != nil || !isVoid {
		return err
	}
	return errClaimLost
}
