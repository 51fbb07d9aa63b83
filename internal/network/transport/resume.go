package transport

import "fmt"

// RedialObserver is a KeySource that is told when its transfer resumes on a new connection. The peer may have restarted meanwhile.
type RedialObserver interface {
	RecordRedial()
}

// ReorderableSource is a KeySource that is cheaper to read in an order of its own.
type ReorderableSource interface {
	// AllowAnyOrder permits that order from the next key on. The keys that follow a key stay the same after a rewind.
	AllowAnyOrder()
}

// ResumableSource is a KeySource for a transfer that may span several connections.
// It reports a read error as ErrLocal.
type ResumableSource struct {
	keys                 KeySource
	onProgress           func()
	origin, acknowledged []byte
}

// NewResumableSource wraps keys, and calls onProgress for each acknowledgement.
func NewResumableSource(keys KeySource, onProgress func()) *ResumableSource {
	return &ResumableSource{keys: keys, onProgress: onProgress}
}

// Resume makes the source start after the last acknowledged key.
func (r *ResumableSource) Resume() { r.origin = r.acknowledged }

// LastAcknowledged returns the last acknowledged key, or nil.
func (r *ResumableSource) LastAcknowledged() []byte { return r.acknowledged }

// ReadKeys implements KeySource.
func (r *ResumableSource) ReadKeys(after []byte, limit int) ([][]byte, error) {
	if after == nil {
		after = r.origin
	}
	keys, err := r.keys.ReadKeys(after, limit)
	if err != nil {
		return nil, fmt.Errorf("%w: read keys: %w", ErrLocal, err)
	}
	return keys, nil
}

// Acknowledge implements KeySource.
func (r *ResumableSource) Acknowledge(last []byte, recordCount int) {
	r.acknowledged = last
	r.onProgress()
	r.keys.Acknowledge(last, recordCount)
}
