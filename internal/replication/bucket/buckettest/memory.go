// Package buckettest has an in-memory bucket for tests.
package buckettest

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// Memory implements bucket.Bucket. The zero value is empty.
type Memory struct {
	// IgnoresCondition makes Create replace an object, as a store without conditional writes does.
	IgnoresCondition bool

	mutex   sync.Mutex
	objects map[string][]byte
}

// Get implements bucket.Bucket.
func (m *Memory) Get(_ context.Context, name string) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	content, exists := m.objects[name]
	if !exists {
		return nil, bucket.ErrNotFound
	}
	return bytes.Clone(content), nil
}

// Create implements bucket.Bucket.
func (m *Memory) Create(_ context.Context, name string, content []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, exists := m.objects[name]; exists && !m.IgnoresCondition {
		return bucket.ErrExists
	}
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	m.objects[name] = bytes.Clone(content)
	return nil
}

// List implements bucket.Bucket.
func (m *Memory) List(_ context.Context, prefix, after string, limit int) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(m.objects)), func(name string) bool { return !strings.HasPrefix(name, prefix) || name <= after })
	slices.Sort(names)
	return names[:min(limit, len(names))], nil
}

// Delete implements bucket.Bucket.
func (m *Memory) Delete(_ context.Context, names []string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range names {
		delete(m.objects, name)
	}
	return nil
}

// Clone returns a copy of the present content.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{objects: maps.Clone(m.objects)}
}
