package node

import (
	"context"
	"errors"
	"time"

	"github.com/keysweep/keysweep/internal/replication/replica"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// RoleAnnouncing is ReplicationStats.Role of a shard during AnnounceOffline.
const RoleAnnouncing = "announcing"

// offlineRequest is a call of AnnounceOffline.
type offlineRequest struct {
	ctx    context.Context
	commit uint64
	check  func() error
	result chan error
}

// AnnounceOffline announces the keys of the disk, which ends at commit, without the bucket, until ctx ends or check fails. The shard takes no call, and
// follows the bucket again afterwards. check must fail, without blocking, before any process can confirm a call of the shard. It waits for the end of a term.
func (s *Shard) AnnounceOffline(ctx context.Context, commit uint64, check func() error) error {
	request := &offlineRequest{ctx, commit, check, make(chan error, 1)}
	select {
	case s.offlineRequests <- request:
		return <-request.result
	case <-s.done:
		return ErrClosed
	case <-ctx.Done():
		return nil
	}
}

// acquire is Replica.Acquire that is interrupted for each call of AnnounceOffline.
func (s *Shard) acquire(ctx context.Context) (*replica.Owner, error) {
	for {
		acquireCtx, interrupt := context.WithCancel(ctx)
		received := make(chan *offlineRequest, 1)
		go func() {
			defer close(received)
			select {
			case request := <-s.offlineRequests:
				received <- request
				interrupt()
			case <-acquireCtx.Done():
			}
		}()
		owner, err := s.replica.Acquire(acquireCtx)
		interrupt()
		request := <-received
		if request == nil {
			return owner, err
		} else if owner != nil || errors.Is(err, replica.ErrRefused) {
			request.result <- errors.New("the shard has reached its bucket")
			return owner, err
		}
		request.result <- s.runOffline(ctx, request)
	}
}

func (s *Shard) runOffline(ctx context.Context, request *offlineRequest) (err error) {
	lease, err := s.replica.OpenOffline(keystore.Sequence(request.commit), request.check)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lease.Close()) }()
	options := s.options
	options.Lease = lease
	n, err := Open(s.config, options)
	if err != nil {
		return err
	}
	s.isOffline.Store(true)
	defer s.isOffline.Store(false)
	// The node itself sends nothing once the check fails.
	for err == nil && ctx.Err() == nil && request.ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-request.ctx.Done():
		case <-time.After(s.shardOptions.Lease / 15):
			err = lease.CheckLease()
		}
	}
	return errors.Join(err, n.Close())
}
