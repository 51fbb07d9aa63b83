package bucket

import (
	"context"
	"strings"
)

// WithPrefix returns the objects of store whose names start with prefix, under the rest of their names. It is a Stager if store is.
func WithPrefix(store Bucket, prefix string) Bucket {
	if stager, isStager := store.(Stager); isStager {
		return prefixedStager{prefixed{store, prefix}, stager}
	}
	return prefixed{store, prefix}
}

// ListAll returns in order all names that start with prefix.
func ListAll(ctx context.Context, store Bucket, prefix string) (names []string, err error) {
	for after := ""; ; after = names[len(names)-1] {
		page, err := store.List(ctx, prefix, after, MaxBatchSize)
		if err != nil {
			return nil, err
		}
		if names = append(names, page...); len(page) < MaxBatchSize {
			return names, nil
		}
	}
}

type prefixed struct {
	store  Bucket
	prefix string
}

func (p prefixed) Get(ctx context.Context, name string) ([]byte, error) {
	return p.store.Get(ctx, p.prefix+name)
}

func (p prefixed) Create(ctx context.Context, name string, content []byte) error {
	return p.store.Create(ctx, p.prefix+name, content)
}

func (p prefixed) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	if after != "" {
		after = p.prefix + after
	}
	names, err := p.store.List(ctx, p.prefix+prefix, after, limit)
	for index, name := range names {
		names[index] = strings.TrimPrefix(name, p.prefix)
	}
	return names, err
}

func (p prefixed) Delete(ctx context.Context, names []string) error {
	fullNames := make([]string, len(names))
	for index, name := range names {
		fullNames[index] = p.prefix + name
	}
	return p.store.Delete(ctx, fullNames)
}

// MayBlockDuringUpload implements UploadProber.
func (p prefixed) MayBlockDuringUpload(ctx context.Context) bool {
	return MayBlockDuringUpload(ctx, p.store)
}

type prefixedStager struct {
	prefixed
	stager Stager
}

func (p prefixedStager) CreateStaged(ctx context.Context, name string, content []byte) error {
	return p.stager.CreateStaged(ctx, p.prefix+name, content)
}
