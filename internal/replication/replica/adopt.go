package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// Adopt makes the bucket of the single node peerID a shard of cluster, with the whole keyspace as its scope. It keeps the
// log and the ledger, and can be repeated. No single daemon claims the lease after a shard has. An owner that still runs
// exits within leasesPerHistoryCheck leases, and the shard gets all of its commits. A refusal wraps ErrRefused.
func Adopt(ctx context.Context, objects bucket.Bucket, peerID, cluster string) error {
	if cluster == "" {
		return errors.New("adopt a bucket: cluster is empty")
	}
	r := New(Config{Bucket: objects, PeerID: peerID})
	for {
		current, err := r.readAdoptableHistory(ctx, cluster)
		if err != nil || current.Cluster == cluster {
			return err
		}
		// The history keeps its ID, and so its objects. Its format makes earlier builds refuse it too.
		current.Number, current.Format, current.Cluster = current.Number+1, shardFormatVersion, cluster
		if err := r.client.createJSON(ctx, current.getName(), current); !errors.Is(err, bucket.ErrExists) {
			return err
		}
	}
}

// CheckAdoption returns the error with which Adopt would refuse the bucket now, and changes nothing.
func CheckAdoption(ctx context.Context, objects bucket.Bucket, peerID, cluster string) error {
	_, err := New(Config{Bucket: objects, PeerID: peerID}).readAdoptableHistory(ctx, cluster)
	return err
}

// readAdoptableHistory returns the current history, if cluster can adopt it or has done so.
func (r *Replica) readAdoptableHistory(ctx context.Context, cluster string) (current history, err error) {
	switch err := r.client.getLatestJSON(ctx, historyPrefix, &current); {
	case errors.Is(err, bucket.ErrNotFound):
		return current, fmt.Errorf("%w: no node has used it", ErrRefused)
	case err != nil:
		return current, err
	case current.Cluster == cluster:
		return current, current.checkUser(r.config.PeerID, cluster, "")
	}
	if err := current.checkUser(r.config.PeerID, "", ""); err != nil {
		return current, err
	}
	return current, r.checkAdoptable(ctx, current)
}

// checkAdoptable refuses a history that is known to lack commits of some disk. A shard has no witness that would show that later.
func (r *Replica) checkAdoptable(ctx context.Context, h history) error {
	indexes, err := r.listIndexes(ctx, h, logObjects, 0)
	if err != nil {
		return err
	} else if len(indexes) == 0 {
		return fmt.Errorf("%w: its log is empty; %s", ErrRefused, reseedHint)
	}
	switch last, err := r.readEntry(ctx, h, indexes[len(indexes)-1]); {
	case err != nil:
		return err
	case last.Kind == kindSeal:
		return fmt.Errorf(`%w: it is being reseeded; if that was interrupted, repeat "keysweep reseed"`, ErrRefused)
	case last.StaleVersion != nil:
		return fmt.Errorf(`%w: its node is stale; run "keysweep sync" or "keysweep resume" on that node first`, ErrRefused)
	}
	return nil
}
