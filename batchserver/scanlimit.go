package batchserver

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/libp2p/go-libp2p/core/peer"
)

// A provider may scan its records scanBurst times without a delay, and then once per scanPeriod, or at minScanRate
// records a second if that is more.
const (
	scanBurst   = 32
	scanPeriod  = time.Minute
	minScanRate = 50_000
	// maxScanAccounts bounds the memory of a scanLimiter.
	maxScanAccounts = 1 << 16
)

// scanLimiter is a leaky bucket of scanned records for each owner. The zero value is ready for use.
type scanLimiter struct {
	mutex    sync.Mutex
	accounts *simplelru.LRU[recordOwner, scanAccount]
}

type scanAccount struct {
	// drainedAt is when the bucket is empty.
	drainedAt time.Time
	// recordCount is the owner's highest count since the bucket was empty, so that deleting its records delays no later request.
	recordCount int64
}

func (a scanAccount) getDrainTime(scannedCount int64) time.Duration {
	rate := max(minScanRate, float64(a.recordCount)/scanPeriod.Seconds())
	return time.Duration(float64(scannedCount) / rate * float64(time.Second))
}

// getDelay returns how long the next request of owner has to wait. It may be negative.
func (l *scanLimiter) getDelay(owner recordOwner) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.accounts == nil {
		return 0
	}
	account, found := l.accounts.Get(owner)
	if !found {
		return 0
	}
	return time.Until(account.drainedAt) - account.getDrainTime(scanBurst*account.recordCount)
}

// addScan charges a request that has read scannedCount of the recordCount records of owner.
func (l *scanLimiter) addScan(owner recordOwner, scannedCount, recordCount int64) {
	if scannedCount == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.accounts == nil {
		l.accounts, _ = simplelru.NewLRU[recordOwner, scanAccount](maxScanAccounts, nil) // It fails only for a size below 1.
	}
	account, _ := l.accounts.Get(owner)
	if now := time.Now(); account.drainedAt.Before(now) {
		account = scanAccount{drainedAt: now}
	}
	account.recordCount = max(account.recordCount, recordCount)
	account.drainedAt = account.drainedAt.Add(account.getDrainTime(scannedCount))
	l.accounts.Add(owner, account)
}

// runLimitedTransaction is runTransaction for a request of a peer. It holds no lock while it waits for the provider's scan limit.
func (s *Server) runLimitedTransaction(provider peer.ID, body func(*transaction) error) error {
	// Another stream of the provider may scan during the wait.
	for owner := s.getOwner(provider); ; {
		delay := s.store.scans.getDelay(owner)
		if delay <= 0 {
			break
		}
		select {
		case <-time.After(delay):
		case <-s.store.ctx.Done():
			return ErrClosed
		}
	}
	return s.runTransaction(provider, func(t *transaction) error {
		recordCount := t.state.RecordCount
		defer func() { s.store.scans.addScan(t.owner, t.scannedCount, recordCount) }()
		return body(t)
	})
}
