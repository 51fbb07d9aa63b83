package bitswapserver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ipfs/boxo/blockstore"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/retrieval/gateway"
)

const (
	// nominalBlockSize stands in for the size of a block that has not been fetched.
	// It exceeds the engine's target message size, so a message has at most one block.
	nominalBlockSize = 256 << 10
	// minRequestCost is the bytes that any gateway request is charged, so that MaxBandwidth also caps the request rate.
	minRequestCost = 8 << 10
	// failureLogPeriod is the shortest time between two warnings about failed fetches.
	failureLogPeriod = time.Minute
)

// gatewayStore is the read-only blockstore of the saved keys.
type gatewayStore struct {
	// Blockstore is nil: the Bitswap server calls only Has, GetSize and Get.
	blockstore.Blockstore
	config  Config
	clients []*gateway.Client
	// preferredIndex is the index in clients of the gateway that last returned a block.
	preferredIndex atomic.Int64
	bandwidth      *rate.Limiter
	failureLog     rate.Sometimes

	failedFetches, hashMismatches atomic.Uint64
}

func newGatewayStore(config Config) (*gatewayStore, error) {
	if len(config.GatewayAddrs) == 0 || config.MaxBandwidth <= 0 {
		return nil, fmt.Errorf("serve Bitswap: GatewayAddrs has %d entries and MaxBandwidth is %d, both must be positive", len(config.GatewayAddrs), config.MaxBandwidth)
	}
	s := &gatewayStore{
		config:     config,
		bandwidth:  rate.NewLimiter(rate.Limit(config.MaxBandwidth), gateway.MaxBlockSize),
		failureLog: rate.Sometimes{Interval: failureLogPeriod},
	}
	for _, addr := range config.GatewayAddrs {
		client, err := gateway.New(addr, max(config.ConnectionsPerGateway, 1))
		if err != nil {
			return nil, fmt.Errorf("serve Bitswap: %w", err)
		}
		s.clients = append(s.clients, client)
	}
	return s, nil
}

func (s *gatewayStore) closeClients() {
	for _, client := range s.clients {
		client.Close()
	}
}

// Has treats a keystore error as absence, because the engine would log it for each want. Stats show disk errors.
func (s *gatewayStore) Has(ctx context.Context, key cid.Cid) (bool, error) {
	isSaved, err := s.config.IsSaved(ctx, key.Hash())
	return isSaved && err == nil, nil
}

func (s *gatewayStore) GetSize(ctx context.Context, key cid.Cid) (int, error) {
	if isSaved, _ := s.Has(ctx, key); !isSaved {
		return 0, ipld.ErrNotFound{Cid: key}
	}
	return nominalBlockSize, nil
}

// Get reports every failure as ipld.ErrNotFound, for which the engine sends DONT_HAVE.
func (s *gatewayStore) Get(ctx context.Context, key cid.Cid) (blocks.Block, error) {
	firstIndex := int(s.preferredIndex.Load())
	for offset := range s.clients {
		// The key may have been removed while its want was queued.
		if isSaved, _ := s.Has(ctx, key); !isSaved {
			break
		}
		index := (firstIndex + offset) % len(s.clients)
		block, err := s.fetchBlock(ctx, s.clients[index], key)
		if err == nil {
			s.preferredIndex.Store(int64(index))
			// The fetch and the wait for bandwidth can take many seconds.
			if isSaved, _ := s.Has(ctx, key); !isSaved {
				break
			}
			return block, nil
		}
		if ctx.Err() == nil {
			s.recordFailure(err)
		}
	}
	return nil, ipld.ErrNotFound{Cid: key}
}

func (s *gatewayStore) fetchBlock(ctx context.Context, client *gateway.Client, key cid.Cid) (blocks.Block, error) {
	if err := s.bandwidth.WaitN(ctx, minRequestCost); err != nil {
		return nil, err
	}
	block, receivedBytes, err := client.FetchBlock(ctx, key)
	return block, errors.Join(err, s.bandwidth.WaitN(ctx, max(receivedBytes-minRequestCost, 0)))
}

func (s *gatewayStore) recordFailure(err error) {
	if errors.Is(err, gateway.ErrHashMismatch) {
		s.hashMismatches.Add(1)
	}
	failureCount := s.failedFetches.Add(1)
	s.failureLog.Do(func() {
		s.config.Logger.Warn("the gateway did not return the block of a saved key", "error", err, "failed_fetches", failureCount)
	})
}
