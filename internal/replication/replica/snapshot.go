package replica

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// The files that are transferred at once. An upload competes with the owner's commits, but that of a small file is mostly a round trip.
const (
	uploadConcurrency      = 2
	smallUploadConcurrency = 32
	downloadConcurrency    = 8
	maxSmallFileBytes      = 256 << 10
)

// snapshot lists the files of a keystore that has the log at least up to Position.
type snapshot struct {
	Position position `json:"position"`
	// LogStart is the index below which entries may be pruned.
	LogStart    uint64         `json:"log_start"`
	Directories []string       `json:"directories"`
	Files       []snapshotFile `json:"files"`
	// Lineage is that of the keystore. It may be absent.
	Lineage keystore.Lineage `json:"lineage,omitempty"`
}

type snapshotFile struct {
	Path   string  `json:"path"`
	Chunks []chunk `json:"chunks"`
}

type chunk struct {
	// Name starts with the index of the snapshot that uploaded the chunk, so no name is used again after it was pruned. It ends with SHA256.
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
}

func computeDigest(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

// readSnapshots yields the snapshots above the index after, latest first.
func (r *Replica) readSnapshots(ctx context.Context, h history, after uint64) iter.Seq2[snapshot, error] {
	return func(yield func(snapshot, error) bool) {
		indexes, err := r.listIndexes(ctx, h, snapshotObjects, after)
		if err != nil {
			yield(snapshot{}, err)
			return
		}
		for _, index := range slices.Backward(indexes) {
			var found snapshot
			if err := r.client.getListedJSON(ctx, h.getObjectName(snapshotObjects, index), &found); !yield(found, err) {
				return
			}
		}
	}
}

// readSnapshot returns the latest snapshot whose list of files is intact.
func (r *Replica) readSnapshot(ctx context.Context, h history) (snapshot, error) {
	failure := fmt.Errorf("list %s: %w", h.getPrefix(snapshotObjects), bucket.ErrNotFound)
	for found, err := range r.readSnapshots(ctx, h, 0) {
		if failure = err; !errors.Is(err, errDamagedObject) {
			return found, err
		}
	}
	return snapshot{}, failure
}

// uploader writes the snapshots of one open store. Each uploads only the chunks that the previous one and interrupted ones lack.
type uploader struct {
	*Replica
	history  history
	store    *keystore.Store
	previous snapshot
	// tables is the chunks of the store's immutable files in previous, which need not be read again.
	tables map[string][]chunk
	// checkedIndex is the entry up to which the log after previous was seen to be complete.
	checkedIndex uint64
}

// uploadSnapshot writes a snapshot of the store, which has the log up to at.
func (u *uploader) uploadSnapshot(ctx context.Context, at position) (next snapshot, err error) {
	var reusable []snapshotFile
	if u.needsFullSnapshot.Load() {
		// The damage to the bucket may extend to the chunks of interrupted uploads.
		u.tables = nil
	} else if unpublished, err := u.listUnpublishedChunks(ctx); err != nil {
		return next, err
	} else {
		reusable = append([]snapshotFile{{Chunks: unpublished}}, u.previous.Files...)
	}
	exported := u.config.Directory.Child(transferDirectory)
	if err := exported.FS.RemoveAll(exported.Path); err != nil {
		return next, err
	}
	defer func() { err = errors.Join(err, exported.FS.RemoveAll(exported.Path)) }()
	isUploaded := func(name string) bool { return u.tables[name] != nil }
	if err := u.store.Export(ctx, exported.Path, isUploaded); err != nil {
		return next, err
	}
	next = snapshot{Position: at, LogStart: u.previous.Position.Index, Lineage: u.store.GetReplication().Lineage}
	if err := next.addDirectory(exported, "."); err != nil {
		return next, err
	}
	uploaded := map[string]chunk{}
	for _, file := range reusable {
		for _, existing := range file.Chunks {
			uploaded[existing.SHA256] = existing
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(smallUploadConcurrency)
	for index := range next.Files {
		if file := &next.Files[index]; u.tables[file.Path] != nil {
			file.Chunks = u.tables[file.Path]
		} else {
			group.Go(func() error {
				return u.uploadFile(groupCtx, exported, file, fmt.Sprintf("%016x-%d", at.Index, index), uploaded)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return next, err
	}
	// The disk may have damaged a file between its check and its upload.
	if err := keystore.VerifyExport(ctx, exported.FS, exported.Path, isUploaded, u.store.YieldBulk); err != nil {
		return next, err
	}
	if err := u.checkChunks(ctx, next); err != nil {
		return next, err
	}
	return next, u.client.createJSON(ctx, u.history.getObjectName(snapshotObjects, at.Index), next)
}

// checkChunks fails if the bucket has lost a chunk of next.
func (u *uploader) checkChunks(ctx context.Context, next snapshot) error {
	prefix := u.history.getPrefix(chunkObjects)
	names, err := u.client.listObjects(ctx, prefix)
	if err != nil {
		return err
	}
	for _, file := range next.Files {
		for _, part := range file.Chunks {
			if _, exists := slices.BinarySearch(names, prefix+part.Name); !exists {
				u.needsFullSnapshot.Store(true)
				return fmt.Errorf("chunk %s of %s: %w", part.Name, file.Path, bucket.ErrNotFound)
			}
		}
	}
	return nil
}

// setPrevious records that the bucket's latest snapshot is one of this store.
func (u *uploader) setPrevious(latest snapshot) {
	u.needsFullSnapshot.Store(false)
	u.checkedIndex = latest.Position.Index
	u.previous, u.tables = latest, map[string][]chunk{}
	for _, file := range latest.Files {
		if tables.IsTable(path.Base(file.Path)) {
			u.tables[file.Path] = file.Chunks
		}
	}
}

// addDirectory adds the content of the directory name in root, without chunks.
func (s *snapshot) addDirectory(root durable.Directory, name string) error {
	s.Directories = append(s.Directories, name)
	children, err := root.FS.List(root.Join(name))
	slices.Sort(children)
	for _, child := range children {
		child = path.Join(name, child)
		info, statErr := root.FS.Stat(root.Join(child))
		if err = errors.Join(err, statErr); err != nil {
			break
		} else if info.IsDir() {
			err = s.addDirectory(root, child)
		} else {
			s.Files = append(s.Files, snapshotFile{Path: child})
		}
	}
	return err
}

// uploadFile sets file.Chunks, and uploads those whose digest is not in uploaded.
func (u *uploader) uploadFile(ctx context.Context, root durable.Directory, file *snapshotFile, namePrefix string, uploaded map[string]chunk) error {
	source, err := root.FS.Open(root.Join(file.Path))
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	weight := int64(1)
	if info.Size() > maxSmallFileBytes {
		weight = smallUploadConcurrency / uploadConcurrency
	}
	if err := u.uploadSlots.Acquire(ctx, weight); err != nil {
		return err
	}
	defer u.uploadSlots.Release(weight)
	buffer := make([]byte, min(info.Size(), int64(u.config.limits.chunkBytes)))
	for remaining := info.Size(); remaining > 0 && ctx.Err() == nil; remaining -= int64(len(buffer)) {
		u.store.YieldBulk()
		content := buffer[:min(remaining, int64(len(buffer)))]
		if _, err := io.ReadFull(source, content); err != nil {
			return err
		}
		digest := computeDigest(content)
		next, isUploaded := uploaded[digest]
		if !isUploaded {
			next = chunk{Name: fmt.Sprintf("%s-%d-%s", namePrefix, len(file.Chunks), digest), SHA256: digest}
			if err := u.client.createObjectWithin(ctx, u.history.getPrefix(chunkObjects)+next.Name, content, bulkRequestTimeout); err != nil {
				return err
			}
		}
		file.Chunks = append(file.Chunks, next)
	}
	return ctx.Err()
}

// downloadSnapshot replaces target by the synced files of source.
func (f *follower) downloadSnapshot(ctx context.Context, source snapshot, target durable.Directory) error {
	if err := target.FS.RemoveAll(target.Path); err != nil {
		return err
	}
	for _, name := range source.Directories {
		if !fs.ValidPath(name) {
			return fmt.Errorf("snapshot %d has the invalid directory %q", source.Position.Index, name)
		} else if err := target.Child(name).Create(); err != nil {
			return err
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(downloadConcurrency)
	for _, file := range source.Files {
		group.Go(func() error { return f.downloadFile(groupCtx, file, target) })
	}
	err := group.Wait()
	for _, name := range source.Directories {
		err = errors.Join(err, target.Child(name).Sync())
	}
	if err != nil {
		return fmt.Errorf("download snapshot %d: %w", source.Position.Index, err)
	}
	return nil
}

func (f *follower) downloadFile(ctx context.Context, file snapshotFile, root durable.Directory) (err error) {
	if !fs.ValidPath(file.Path) {
		return fmt.Errorf("invalid file name %q", file.Path)
	}
	target, err := root.FS.Create(root.Join(file.Path), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	for _, part := range file.Chunks {
		content, err := f.client.getObjectWithin(ctx, f.history.getPrefix(chunkObjects)+part.Name, bulkRequestTimeout)
		if err == nil && f.config.WaitForDownload != nil {
			err = f.config.WaitForDownload(ctx, len(content))
		}
		if err != nil {
			return err
		} else if computeDigest(content) != part.SHA256 {
			return fmt.Errorf("%w: chunk %s of %s", errDamagedObject, part.Name, file.Path)
		}
		if _, err := target.Write(content); err != nil {
			return err
		}
	}
	return target.Sync()
}
