package kubo

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// denialsFile has the denied multihashes, followed by their CRC-32. It is in Kubo's repository and not
// in the data directory, so that it outlasts a restore, a repair or a deletion of that directory.
const denialsFile = pluginName + "-denials"

// stampFile has the result of computeStamp for denialsFile. It reveals a restore from a file backup, which may lack denials.
const stampFile = denialsFile + ".stamp"

// denialCopy is a second copy of the denials, which are the only state that a sync cannot rebuild.
type denialCopy struct {
	directory durable.Directory
	// mutex orders the changes of the denials with those of the file, and guards keys.
	mutex sync.Mutex
	keys  map[string]bool
	// isCurrent tells that keys lacks no confirmed denial. The file has a stamp only then. It is read without the mutex.
	isCurrent atomic.Bool
	// hasSameOrigin and isSuperseded are the results of checkOrigin at the start.
	hasSameOrigin, isSuperseded bool
	// followsRepair tells that the copy is current, and that the start has found the result of a repair.
	followsRepair bool
}

// readDenialCopy reads denialsFile in directory. The copy is current only if the file is intact, has not been restored and is not superseded.
func readDenialCopy(directory durable.Directory) *denialCopy {
	c := &denialCopy{directory: directory, keys: map[string]bool{}}
	content, err := directory.ReadFile(denialsFile)
	if err == nil {
		err = c.decodeKeys(content)
	}
	if err == nil {
		stamp, stampErr := computeStamp(c.directory.Join(denialsFile))
		saved, readErr := directory.ReadFile(stampFile)
		c.hasSameOrigin, c.isSuperseded = c.checkOrigin()
		c.isCurrent.Store(stampErr == nil && readErr == nil && bytes.Equal(saved, stamp) && !c.isSuperseded)
		c.followsRepair = c.isCurrent.Load() && c.isOriginRepaired()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the copy of the denials is ignored", "path", directory.Join(denialsFile), "error", err)
	}
	return c
}

func (c *denialCopy) decodeKeys(content []byte) error {
	size := len(content) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(content[:size]) != binary.BigEndian.Uint32(content[size:]) {
		return errors.New("checksum mismatch")
	}
	for content = content[:size]; len(content) > 0; {
		keySize, key, err := multihash.MHFromBytes(content)
		if err != nil {
			return err
		}
		c.keys[string(key)], content = true, content[keySize:]
	}
	return nil
}

// writeFile stores keys, with a stamp if they are current. On a full disk it removes the file, which would undo allows or pass for current.
func (c *denialCopy) writeFile() error {
	var content []byte
	for key := range c.keys {
		content = append(content, key...)
	}
	// A backup by hard link shares the previous file, which must no longer match its stamp either. The file may not exist.
	_ = os.Chtimes(c.directory.Join(denialsFile), time.Time{}, time.Now().Add(time.Minute))
	// The new file does not match the previous stamp.
	err := c.directory.WriteFile(denialsFile, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
	if err == nil {
		if err := c.writeStamp(); err != nil {
			logger.Warn("the copy of the denials does not count as current until the next change or start", "error", err)
		}
		c.writeOrigin()
		return nil
	}
	logger.Warn("the denials have no second copy until the next change or start", "error", err)
	if err := errors.Join(c.directory.RemoveFile(denialsFile), c.directory.Sync()); err != nil {
		return fmt.Errorf("remove the outdated copy of the denials: %w", err)
	}
	return nil
}

func (c *denialCopy) writeStamp() error {
	if !c.isCurrent.Load() {
		return c.directory.RemoveFile(stampFile)
	}
	stamp, err := computeStamp(c.directory.Join(denialsFile))
	if err != nil {
		return err
	}
	return c.directory.WriteFile(stampFile, stamp)
}

// mergeDenials gives the keystore and the copy each other's denials. It precedes all other calls.
// A keystore that isRepaired instead gets exactly those of the copy, which is current, because it may have lost allows.
// A superseded copy gets exactly those of the keystore, unless damage may have taken some from it.
func (a *blockAnnouncer) mergeDenials(ctx context.Context, isRepaired bool) error {
	c := a.denials
	missing, copiedCount, wasCurrent := maps.Clone(c.keys), len(c.keys), c.isCurrent.Load()
	var revivedKeys []multihash.Multihash
	for denied, err := range a.Denials(ctx) {
		if err != nil {
			return err
		}
		delete(missing, string(denied.Key))
		if isRepaired && !c.keys[string(denied.Key)] {
			revivedKeys = append(revivedKeys, slices.Clone(denied.Key))
		} else {
			c.keys[string(denied.Key)] = true
		}
	}
	for batch := range slices.Chunk(revivedKeys, maxPendingDeletes) {
		if _, err := a.Node.Allow(ctx, batch); err != nil {
			return fmt.Errorf("restore the allows of %s: %w", c.directory.Join(denialsFile), err)
		}
	}
	var missingKeys []multihash.Multihash
	// The listing of the denials has revealed any damage to them.
	wereAllowed := c.isSuperseded && len(a.Stats().Damage) == 0
	for key := range missing {
		if wereAllowed {
			delete(c.keys, key)
		} else {
			missingKeys = append(missingKeys, multihash.Multihash(key))
		}
	}
	for batch := range slices.Chunk(missingKeys, maxPendingDeletes) {
		if _, err := a.Node.Deny(ctx, batch); err != nil {
			return fmt.Errorf("restore the denials of %s: %w", c.directory.Join(denialsFile), err)
		}
	}
	if wasCurrent && len(c.keys) == copiedCount {
		c.writeOrigin()
		return nil
	}
	// A file that was restored, or lacks a denial of the backup, may lack later ones too.
	c.isCurrent.Store(a.Stats().Stale == nil)
	return c.writeFile()
}

// Deny is the announcer's, and updates the copy.
func (a *blockAnnouncer) Deny(ctx context.Context, keys []multihash.Multihash) (result node.DenyResult, err error) {
	a.denials.mutex.Lock()
	defer a.denials.mutex.Unlock()
	if result, err = a.Node.Deny(ctx, keys); err != nil {
		return result, err
	}
	for _, key := range keys {
		a.denials.keys[string(key)] = true
	}
	return result, a.denials.writeFile()
}

// Allow is the announcer's, and updates the copy.
func (a *blockAnnouncer) Allow(ctx context.Context, keys []multihash.Multihash) (result node.AllowResult, err error) {
	a.denials.mutex.Lock()
	defer a.denials.mutex.Unlock()
	if result, err = a.Node.Allow(ctx, keys); err != nil {
		return result, err
	}
	for _, key := range keys {
		delete(a.denials.keys, string(key))
	}
	return result, a.denials.writeFile()
}

// Resume is the announcer's, after which the denials count as current.
func (a *blockAnnouncer) Resume(ctx context.Context, options node.ResumeOptions) (node.ResumeResult, error) {
	result, err := a.Node.Resume(ctx, options)
	if err != nil {
		return result, err
	}
	a.denials.mutex.Lock()
	defer a.denials.mutex.Unlock()
	if a.denials.isCurrent.Swap(true) {
		return result, nil
	}
	return result, a.denials.writeFile()
}

// resumeAfterSync follows a complete sync. It ends the staleness of a node whose denials are current.
func (a *blockAnnouncer) resumeAfterSync(ctx context.Context) error {
	stats, isCurrent := a.Stats(), a.denials.isCurrent.Load()
	// If the sync itself has ended the staleness, Resume only writes the copy.
	if isStale := stats.Stale != nil; !isStale && isCurrent || isStale && (!isCurrent || stats.Datasets > 0) {
		return nil
	}
	_, err := a.Resume(ctx, node.ResumeOptions{})
	return err
}
