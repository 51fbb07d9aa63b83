package denylist

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// maxUnguardedLoss is how many rules a list may lose at once even if they are most of it.
const maxUnguardedLoss = 1000

// subscription follows one Source. A new version denies at once, but lifts no denial until it is trusted:
// until it is valid, has been read twice in a row and pollPeriod apart, and has not lost most of the rules.
type subscription struct {
	source Source
	// copies holds the trusted version, so that a restart needs no download.
	copies durable.Directory

	// trusted is nil until a version has been. It is latest if that one has.
	trusted, latest *List
	latestDigest    [sha256.Size]byte
	// untrustedContent and untrustedErr describe latest until it is trusted.
	untrustedContent []byte
	untrustedErr     error
	// changedAt is when latest was first read.
	changedAt time.Time
}

func (s *subscription) getCopyName() string {
	return fmt.Sprintf("%x.deny", sha256.Sum256([]byte(s.source.Location)))
}

func (s *subscription) loadCopy() error {
	content, err := s.copies.ReadFile(s.getCopyName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	list, err := Parse(content)
	if err == nil {
		s.trusted, s.latest, s.latestDigest = list, list, sha256.Sum256(content)
	}
	return err
}

// poll reads the source again. Its error leaves every known rule in effect.
func (s *subscription) poll(ctx context.Context) error {
	content, err := s.source.ReadContent(ctx)
	if err != nil && !errors.Is(err, errNotModified) {
		return err
	}
	if digest := sha256.Sum256(content); err == nil && (s.latest == nil || digest != s.latestDigest) {
		s.latest, s.untrustedErr = Parse(content)
		s.latestDigest, s.untrustedContent, s.changedAt = digest, content, time.Now()
		if s.untrustedErr == nil {
			s.untrustedErr = s.checkLoss()
		}
	} else if s.latest != s.trusted && s.untrustedErr == nil && time.Since(s.changedAt) >= pollPeriod {
		if err := errors.Join(s.copies.Create(), s.copies.WriteFile(s.getCopyName(), s.untrustedContent)); err != nil {
			return err
		}
		s.trusted, s.untrustedContent = s.latest, nil
	}
	if s.untrustedErr != nil {
		return fmt.Errorf("denylist %v: %w", &s.source, s.untrustedErr)
	}
	return nil
}

func (s *subscription) checkLoss() error {
	if s.trusted == nil {
		return nil
	} else if len(bytes.TrimSpace(s.untrustedContent)) == 0 && s.trusted.RuleCount > 0 {
		return errors.New("it is empty; if that is intended, write a comment into it")
	} else if lostCount := s.trusted.RuleCount - s.latest.RuleCount; lostCount > max(s.latest.RuleCount, maxUnguardedLoss) {
		return fmt.Errorf("it has %d rules and had %d; if it is complete, delete the copy %s from the data directory and restart", s.latest.RuleCount, s.trusted.RuleCount, s.getCopyName())
	}
	return nil
}
